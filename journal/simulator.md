# The parallel simulator

**Problem.** `carrier.toml` makes about 600,000 exchanges and 490,000 checker reads for each
simulated second. Ten times real time on 32 cores leaves 3.2 core-seconds for them, about 5 µs an
exchange. The output must not depend on the thread count.

## Windows

| Option | Assessment (calculated, only the last was built) |
|---|---|
| One event queue | One core |
| Lookahead of the smallest link floor, 20 µs | 50,000 barriers a simulated second, 12 exchanges between two |
| 4 ms windows; a packet is stamped at its exact arrival and handed over in a later window | About 250 barriers a simulated second |

Timestamps are taken at the port, so a late hand-over changes no measurement. Its cost is a server
response time of up to two windows. Each host sorts its input by arrival, sender and sequence number,
and every draw is keyed by name and time, so the assignment of hosts to threads has no effect.
`tests/system/test_simulate_command.py` compares all output bytes on 1 and 5 threads.

## Cache misses

The first profile was flat: no function had more than 5.5%, and the leading ones were each the first
to touch an object. A radio has over 20 KB of state and runs 16 times a second, so it has left the
cache by its next tick.

`simulate` of `carrier.toml`, `radio_scale=0.2`, 35 s, one thread. User CPU seconds of three runs,
with the variants of one series running at the same time on a shared, loaded 32-core EPYC VM.
Compare only within a series.

| Series | Variant | CPU seconds |
|---|---|---|
| 1 | First version | 39.1, 43.0, 44.9 |
| 1 | Huge pages alone (`GLIBC_TUNABLES=glibc.malloc.hugetlb=1`) | 36.6, 38.4, 39.4 |
| 2 | No prefetch | 44.4, 44.4, 45.7 |
| 2 | Prefetch the next host's lab and checker state | 39.4, 42.0, 42.2 |
| 2 | Also its node, by following pointers | 33.4, 34.0, 34.9 |
| 3 | None of the four changes below | 41.4, 42.6, 43.4 |
| 3 | Working set alone: listed after a tick, prefetched before the next | 32.4, 34.1, 35.5 |
| 3 | A server reads transmit timestamps at once, alone | 43.1, 44.0, 44.6 |
| 3 | A datagram carries its reply route, which is prefetched, alone | 42.4, 43.5, 44.7 |
| 3 | Prefetch of the receiver's queue, alone | 42.3, 44.1, 44.5 |
| 4 | None of the four | 37.8, 39.1, 45.3 |
| 4 | **All four (kept)** | 22.1, 23.8, 28.9 |
| 4 | All four and huge pages | 19.9, 22.1, 23.0 |

Following pointers spent 12% of the profile in the prefetch functions themselves, on dependent
misses; that led to `WorkingSet`. The three smaller changes show no gain by themselves. Series 3 ran
at a load average near 1,000, so it is weak evidence; they are kept because all four together gained
more than the working set alone. Huge pages gain about 10% but glibc takes the setting only from the
environment, so they are left to the user. Series 3 and 4 also held the checker's pending update
inline, which was not kept.

## Not solved

- **Oversubscription.** The guess was that work stealing makes the barrier cheap on a busy machine.
  It does not: at a load average of 70 to 90, 32 threads got 3.7 cores and ran the first 76 s of the
  full `carrier.toml` at 0.6 times real time. Probably each window waits for a preempted thread that
  holds a shard. On a busy machine, several runs with `--threads 1` use the cores better.
- **Not measured here:** wall time on 32 idle cores, and the time of `radio_scale=10`. Its memory was
  7.98 GB in a run stopped within the first 12 s, against 0.83 GB after 12 s at the usual size.
