# Faults on the daemon's own host

0.4.0 stopped serving time when standard error was a full pipe, and died of SIGBUS when its clock
page was truncated. Of the first 38 test cases for this kind of fault, 34 failed on it (`run`). The
options below were compared by reading, unless a figure is given.

## Log

| Option | Verdict |
|---|---|
| `O_NONBLOCK` on standard error | The flag is shared with the parent's shell, and does nothing for a file on a stalled disk |
| `poll` before each write | Races with other writers of the pipe, and has the same gap for files |
| spdlog's asynchronous logger | Its destructor joins the blocked thread, so SIGTERM would still hang |
| A detached thread and a queue of 256 lines | Chosen. It costs one thread, and removes the dependency on spdlog |

A reload also read its files on the event loop, so it moved to a thread with a timeout.

## Metrics

prometheus-cpp's server gives each connection one of four threads, so idle connections delay a
scrape, and Debian's build refused IPv6 addresses. More threads only move the limit. The control
socket already closed its least recently active connection, so both now use that server, and
prometheus-cpp only formats the text. HTTP keep-alive and compression are lost.

The first test for this passed on 0.4.0, because it checked the last idle connection, which was still
open when the delayed scrape ended. It now checks the last 20.

## Clock page

| Option | Verdict |
|---|---|
| A sealed memfd | It cannot be truncated, but it ends with the daemon, and the page must outlive that |
| Rewrite the damaged file in place | A reader could combine restored and damaged bytes |
| Publish a private copy as a new file at the same address, and retire the old one | Chosen. Readers already handle a retired page |

Only a signal handler lets a process survive the truncation of a mapped file, so the library installs
one, which passes on every other SIGBUS. `pread` instead of a mapping would cost a system call for
each read. A reader cannot detect an overwrite that spares the magic number; the daemon detects it
at its next update, within about 0.13 s.

## Kernel reference

The kernel adds 500 us a second to `maxerror`, so honouring `max_error_ns` limits this source to
millisecond bounds. Ageing the last update by the declared oscillator limits would be tighter, but an
update cannot always be told from the kernel's own increment. `STA_UNSYNC` cannot simply be ignored
for chronyd's sake: some ntpd versions start with it and a `maxerror` of 16 us. They also set
`STA_PLL`, which chronyd does not leave set.
