# A durable state file

## Problem

0.3.0 wrote the state file and renamed it on the event loop, without `fsync`. That was chosen when the
file held only a frequency. It now holds the delay floors, which are the only evidence of
[a queue at start-up](start-up-queues.md), and a site's power cut is when such a queue is likely.

With a power cut 1 s after the first save (`run`, ext4, once each), 0.3.0 had no file afterwards. The
present daemon had the complete file.

## Options

| Option | Verdict |
|---|---|
| `fsync` on the event loop | Not built. A flush that outlasts the 1.75 s lease would end the lock of every node below |
| A permanent writer thread with a queue | Not built. It needs a mutex, a condition and a shutdown path, for one write an hour |
| **One `std::async` thread for each save** | Chosen. It flushes the file, renames it and flushes the directory. While a save is in progress the next one is postponed, so a stalled disk holds one thread |

The write and the rename left the event loop with the flush; they could already block.

## Checks (`run`)

- With `fsync` delayed by 8 s through strace, the daemon stays locked and answers `status`. After SIGTERM
  it finishes the save. This is a system test.
- 400 relays on 2 vCPUs shared one disk, capped at 50 operations a second. All had saved 10 s after the
  last start, and none entered holdover in 100 s. The duration of each flush was not measured.
