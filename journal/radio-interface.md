# The interface for radio software

## Problem

A frame scheduler written against `synctree_read` alone had to derive timestamps, deadlines and
warnings from single readings, and nothing bounded the system clock. Clock page 1 and the ABI had to stay.

## Options

| Question | Choice | Rejected, by analysis |
|---|---|---|
| The record for a past timestamp | The one in force then | The newest: a slew of 90 ppm, extrapolated back by 1 s, adds 90 µs to the bound |
| A steered PHC's timestamp that is older than the log's 0.4 s | One padding byte of each segment limits the adjustments of the previous 1.5 s | A longer log: a new page format. The slew limit alone: 120 µs at 1 s |
| A software timestamp | The caller declares the system clock's rate limit, and the reader detects steps | A fixed limit: the kernel allows 10% |
| The descriptor | inotify for the daemon's changes, and a timer for the page's own ageing | The control socket: it is silent while the daemon is paused. A 10 ms timer: 100 wake-ups a second |
| The system clock's bound | Measured in each call | Stored on the page: another program can step that clock between two updates. `PTP_SYS_OFFSET_PRECISE`: it states no error |

## The system clock through a failover

`tests/system/test_system_clock.py` (`run`, one run each on a loaded host) covers a failover, 15 s
without a grandmaster, and the re-lock. No call failed in those 36 s, and no error exceeded its bound.

| Measured | Calls | Worst error | Median bound |
|---|---|---|---|
| CLOCK_REALTIME under chronyd | 3,470 | 47 ns | 253 ns |
| CLOCK_REALTIME under phc2sys, which does not steer in holdover | 3,451 | 596 ns | 278 ns |
| Timestamps up to 1 s old | 10,410 | 13 ns | 159 ns |
| The same with `steer_phc` | 10,353 | 13 ns | 166 ns |

## Cost of a read

`reader_benchmark`, 11 alternating runs on a loaded 32-core VM: the median and range, in ns of CPU.

| Version | Software timestamps | With the PHC's reset check |
|---|---|---|
| 0.4.0, which misses resets under 2 s and suspends | 46 (41 to 58) | 55 (42 to 69) |
| Five precise host clock reads | 63 (57 to 89) | 215 (199 to 226) |
| Two precise and two coarse reads, if the host was never suspended | 81 (58 to 97) | 137 (111 to 161) |
| **Also no zeroing of the whole sample with `rep stos`** | 67 (55 to 86) | 127 (105 to 145) |

The first column's last three rows differ by noise: another series gave 83 and 77 for the first two.
Inlining every callee gained nothing. One precise read would not do, because a preemption between it
and the PHC's can hide a jump.

## What failed

The step detector first took the larger of two coarse offsets, on the guess that a timer tick can only
lower one. The benchmark met a false step within a second. It now repeats until no tick intervenes.
