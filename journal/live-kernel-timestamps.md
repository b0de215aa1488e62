# Kernel timestamps in the live lab

**Problem.** With `timestamping = "kernel"`, each link gains the real time between the kernel's
transmit and receive timestamps on loopback. On chain-9 each hop then added about 2 µs to the bound,
and the chain stopped locking at the third relay. All figures are `run`, on a shared 32-vCPU EPYC VM
at load averages mostly between 40 and 220.

**Cause.** A node sends a few packets and sleeps, so the kernel's path between the two timestamps
runs with cold caches. The delay floor is then blurred over microseconds, and the estimator widens
its margin for a floor that it has not seen.

**Change.** The device sends an empty datagram to the same peer just before each batch. Both
timestamps of the real packet still come from the kernel. Each pair below was run once.

| Scenario | Metric | Cold | Warmed |
|---|---|---|---|
| Two quiet hops, 40 s, both at once | Median bound | 2,257 ns | 687 ns |
| | Worst error | 557 ns | 103 ns |
| demo | Median bound | 2,791 ns | 788 ns (410 in `hardware` mode) |
| | Worst error | 2,106 ns | 160 ns (140 in `hardware` mode) |
| | Last first lock | 73 s | 22 s |
| chain-9, 2,400 s, seed 1 | The radio's first lock | Never | 928 s |
| | Worst error | | 684 ns |
| | Bound, median and 99th percentile | | 4,419 and 5,383 ns |
| | `locked_ratio` | 0 | 0.859 |
| | Violations | 1 `availability`, 3 `relock` | 6 `relock` |

**chain-9 still failed in this mode**, until the changes in [chain-bound.md](chain-bound.md).
No bound was exceeded, but nine loopback floors put the
radio's bound next to the 5 µs budget, so long bursts end its lock for more than 30 s. With a later
estimator, three seeds that were stopped at 1,450 s had worst errors of 277 to 356 ns and still lost
lock. The scenario declares nothing about loopback, so leaving the locked state is the correct
response. A declared `min_round_trip_ns` that includes loopback might remove the margin; it was not
tried, because that floor depends on the machine.
