# The phase filter

**Problem.** Estimate phase from one-sided delays whose distribution is unknown and changes, with
oscillator limits that may be tight or 100 times too loose, in under 1 µs an exchange.

**Choice.** A Gaussian over phase, rate, drift and half round trip, updated by moment matching. The
likelihood is Gaussian noise plus a learned mixture of Erlang distributions. It costs 0.5 to 0.7 µs
an exchange at 16 Hz with the polygon and the floor, 2 µs at 1 Hz, and 5.4 KiB a link.

Figures are `simulate`: `estimation_benchmark`, mean RMS error in ns without the constant asymmetry,
on tuning seeds 1 to 100. Each row was measured against the version just before it.

| Change | Effect |
|---|---|
| Pull the filter's round trip toward the learned floor | congested 252 → 53, fifo5 200 → 9, gamma4 448 → 218, chain-relay 42 → 32. crystal 6 → 30 until curvature was allowed for |
| Erlang shapes 2 and 4 beside the exponentials | load/gamma 51 → 38, load/saturated 39 → 28. Nothing on steady gamma links, for which we had built it |
| Memory of the delay model 1,000 → 100 groups | load/gamma 166 → 41, load/saturated 112 → 34. We expected a loss on steady links and found almost none |
| Process noise learned from the correlation of rate corrections | tight-limits 29 → 5, loose-limits 7 → 3, chain-radio 66 → 56 |
| Group size 2, 4, 8 | chain-radio 67, 66, 75. We use 4 |
| Drift time constant 30, 100, 300 s | Within 2 ns on chain-9 links once the noise is learned |

## What failed

- **Trusting the filter alone.** The likelihood and the state are learned together, and can agree on
  a wrong answer. On eight loaded FIFO switches one filter ran 400 µs away, with no outlier. It is now
  corrected by batch fits, the floor and the polygon, and the learned noise has a cap.
- **Restarting from any fit that disagrees.** A window that is mostly burst can have a rate that is
  50 ppm off. That caused false oscillator faults on steady links.
- **Inflating the covariance for a surprising sample.** It let a 30 ppb frequency step leak into the
  round trip.
- **Ignoring samples far above the envelope.** chain-radio 48 → 70. Their absence near the floor is
  information. Ignoring only their curvature changed nothing.

## Results on unseen seeds

`estimation_benchmark --count 1000 --seed 10001`, bursts in both directions except on chain links.

| Link | RMS | Worst of all trials | Median bound |
|---|---|---|---|
| fibre | 1.7 | 13 | 85 |
| access | 2.3 | 19 | 171 |
| access at 1 Hz | 8.2 | 573 | 490 |
| access, nothing declared | 2.3 | 16 | 100,814 |
| access, default oscillator limits | 2.9 | 340 | 676 |
| access, 100 ppm crystal on a temperature ramp | 6.3 | 200 | 479 |
| access, Pareto bursts | 3.3 | 1,582 | 223 |
| chain-9 relay, radio | 26, 46 | 197, 504 | 259, 374 |
| gamma of shape 4 against an idle direction | 188 | 408 | 1,765 |
| 5 priority switches, 12 µs frames, load 0.6 | 105 | 7,741 | 722 |
| 8 FIFO switches, load 0.8 | 1,437 | 17,249 | 9,258 |

The last two rows are the weak spot. When 1% of packets or fewer reach the floor, the filter can stay
microseconds off for minutes. The bound covers it, so the cost is time out of lock.
