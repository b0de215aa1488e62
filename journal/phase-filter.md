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

## Overconfidence

On 1 chain-9 link in 250, a young filter was 0.4 to 3 µs off while its standard deviation was under
100 ns. The delay model explained the gap as a gamma-shaped queue, and a false diagnosis then widened
the bound for 10 to 30 s. The weak spot above has the same cause. A sample far below the envelope
leaves only the Gaussian's tail, whose variance is tiny, so the filter became more confident the more
wrong it was.

Absolute error in ns of 1,200 chain-9 relay links, 99th / 99.9th percentile, each option by itself:

| Option | Age about 60 to 120 s | 120 to 240 s | 240 to 580 s |
|---|---|---|---|
| Before | 968 / 2,434 | 234 / 609 | 112 / 173 |
| Initial deviation 4 times larger | 502 / 2,004 | 134 / 408 | 98 / 148 |
| No noise adaptation until the rate has settled | 800 / 2,402 | 163 / 565 | 87 / 129 |
| Delay model memory of 300 groups | 815 / 2,154 | 222 / 734 | 101 / 153 |
| Inflate the covariance beyond 2 deviations | 179 / 315 | 91 / 139 | 86 / 126 |
| No variance reduction beyond 1.5 deviations | 148 / 252 | 91 / 139 | 96 / 141 |
| One sample removes at most 80% of the variance | 178 / 491 | 93 / 214 | 101 / 152 |
| At most 60% | 129 / 220 | 86 / 127 | 90 / 134 |
| **At most 60%, and no early adaptation** | **129 / 226** | **84 / 124** | **79 / 114** |

False diagnoses fell from 16 to 0 in 4,000 links. A limit of 30% doubles a crystal's error.
`estimation_benchmark`, seeds 1 to 100, RMS / worst in ns:

| Link | Before | After |
|---|---|---|
| 5 priority switches | 210 / 15,635 | 17 / 250 |
| 5 FIFO switches | 36 / 8,748 | 9 / 49 |
| 8 FIFO switches | 1,720 / 17,593 | 1,126 / 3,581 |
| congested | 66 / 2,145 | 38 / 301 |
| uniform | 33 / 374 | 19 / 137 |
| chain-9 radio | 48 / 417 | 48 / 419 |
| crystal | 5.9 / 98 | 5.8 / 92 |
| access at 1 Hz | 6.7 / 163 | 7.0 / 291 |

**Standing queues.** A correction of the round trip also inflated the phase's variance. In a two-way
standing queue of 0.5 to 2 ms, that discarded a phase known from the earlier route, and a radio four
hops down was 10,021 ns off. The variance now at most doubles, unless one direction is much coarser:
897 ns. Without that exception it was 583 ns, but gamma against an idle direction lost 16%.

## No further gain on chain-9

With a settled filter, we varied the delay model's memory (70 to 2,000) and least weight, the random
walk's share, the drift time (30 to 150 s), the adaptation gain and the floor corrections. None gained
more than 3% of RMS on either chain-9 link.

The lag behind one relay's wobble enters its two links with opposite signs, so we expected slower
filters between relays to help the radio. They did not: the mean worst error of 60 seeds rose from
303 ns to 307, 321 and 349 ns as the process noise was biased down.

The worst errors come from the radio's own link. On 12 seeds with high peaks, it gave 172 to 581 ns of
peaks of 318 to 568 ns, at times spread over the whole run. Nine more settings, on 500 such links, moved
its mean worst error of 188 ns by at most 2%.

A filter that is given the true delay distribution reaches 184 ns against 187 ns (1,000 links), so the
learned model costs almost nothing. Lowering the process noise more slowly than it is raised gave 218
to 333 ns. A clock that follows the estimate in 6 s instead of 16 s took chain-9's mean worst error from
299 to 288 ns (90 seeds), but its worst frequency error from 38 to 52 ppb, over a radio's limit.

## Rate overshoot

On chain-9 seed 956, the radio's filter lagged by about 500 ns for 45 s, in which few downstream
packets came near the floor. One sample 274 ns below the envelope then moved the rate by 20 ppb. The
overshoot caused outliers in the other direction, and the diagnosis held the wrong rate for 15 s.

| Option | Seed 956, worst error | `fault/frequency-small`, bound exceeded in 100 trials |
|---|---|---|
| Before | 1,021 ns | 13 |
| Inflate the phase variance beyond 3 or 4 deviations | Under 600 ns | 69 and 64 |
| **Correct the rate and the drift by at most 4 deviations' worth** | 587 ns | 13 |

Inflation failed for the same reason as before: it hides a small frequency step. The limit changed
the RMS error of seven other cases by under 0.3%. The lag itself remains.
