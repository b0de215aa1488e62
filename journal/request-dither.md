# Dithered requests

## The problem

A slotted link passes packets without a wait only in the open part of its frame. The request period of 62.5 ms is
a multiple of 0.125, 0.5 and 2.5 ms, and visits two phases of a 5 ms frame. Its phase then moves by the frequency
difference alone, a few microseconds a second, so a link can miss its slot for many minutes.

## Options

`simulate scenarios/slotted-links.toml`, seeds 1 to 10: frames of 0.125 to 5 ms, open for 2%, at 16 Hz.

| Dither | `locked_ratio` | Worst `bound_p99_ns` |
|---|---|---|
| Replies only, by up to 6 ms | 0.76 to 0.89 | 47,167 |
| Requests only, by up to a quarter of a period | 0.86 to 0.97 | 40,575 |
| Both, which ships | 1 | 674 |

Requests alone fail because they reach the server bunched at the start of the upstream slot, so prompt replies
share one phase too. With both, the worst error is 153 ns and the last radio locks after 25 s. The standard
exchange, and surveyed links that are open for 10%, also have a ratio of 1 (4 seeds each). `run` with 12 radios for
150 s gave a ratio of 1, 123 ns and a p99 bound of 728 ns.

The node's whole tick is dithered, around a fixed grid. A timer for each request would double a radio's wake-ups.
Independent random intervals, as ptp4l draws, would leave gaps of two periods, which age the lease at every hop.
Neither was built.

A third-party server paces its own Sync, so its downstream phase is beyond the client's control.

## Frames as long as the period

The independent generator drew a frame of 15.625 ms, the period at the acquisition rate of 64 Hz. The two dithers
cover 10 ms of it. With the slot in the rest, no packet of a 20 s window was undelayed, the survey raised the floor by
2 ms, and the bound was false. 7 to 14 of 32 radios never locked (`regressions/frame-equals-request-period`, 6 seeds).

The grid now takes a random step of up to 5% of a period at each tick, which keeps intervals within IEEE 1588's 30%.
Its spread is one period after 1,200 ticks. The first fix left out the server's periodic Sync. Once the sweep drew
frames of 10 and 15.625 ms, it found that omission 12 times, all in the standard exchange. Both schedules now walk.
