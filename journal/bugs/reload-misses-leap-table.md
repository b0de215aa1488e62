# A reload could miss a new leap table for a minute

A test wrote the table and reloaded within 0.13 s of the daemon's start, and timed out once (`run`). The daemon reads the table on another thread, and takes the result at its next poll, up to 0.1 s later.
A reload in that time started no read, so the result from before the edit stood until the next read, a minute later. Such a reload now causes one more read.
