# Following a reroute

A surveyed link was unlocked for 23 s after its route lengthened, and for 31 s after it returned. Figures are `transmit_ratio` from `simulate`,
the worst of five seeds: eight radios, a window of 30 s, and a route that is 150 µs longer for 150 s.

| Version | `transmit_ratio` |
|---|---|
| 0.7.0 | 0.825 |
| A candidate and the survey's rate after 3% of a window away from the floor; the earlier floor is kept for a return | 0.981 |
| The same, but the rate rises only once a candidate lies above the floor (chosen) | 0.976 |

The second version sent 24% more packets on links behind five loaded switches, whose jitter alone keeps them from the floor for a second.

- The extra candidate ends at the next round trip near the floor. So bursts cannot fill the list, and it completes only after a whole window without one, as a periodic candidate would.
- A block of 256 exchanges can have its gap from before the reroute. That reset the timer up to 16 s late, so such a block no longer counts.
- The earlier floor applies under the condition of a stored one: the lowest new gap is within its range.

`survey-benchmark --count 10 --duration-s 86400` had no miss of the floor or the set for any of its 11 tails. That is 10 link-days for each, a tenth of the earlier measurement.
