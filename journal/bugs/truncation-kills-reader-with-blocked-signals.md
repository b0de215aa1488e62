# A truncated page killed a thread that blocks signals

- **Found by** the independent test of clients and outputs: `clients/truncation_kills_reader_with_blocked_signals`.
- **Symptom.** The application died of SIGBUS.
- **Cause.** The kernel runs no handler for a fault whose signal is blocked.
- **Fix.** Each call unblocks SIGBUS while it reads the page.
- **Test.** `test_truncation_does_not_kill_a_thread_that_blocks_signals`.
- **Cost.** One system call for each read, and two in such a thread. With the new checksums, `synctree_read`
  takes 369 to 406 ns instead of 81 to 94 ns, in three alternating runs of `reader_benchmark`.
- **Later.** [The mirror](../page-mirror.md) avoids that cost while the daemon runs.
- **Rejected.** A sealed memfd cannot shrink, but has no path that outlives the daemon. Caching the mask for each
  thread misses a read from a signal handler.
