# How often a survey misses

## Problem

The survey's margin is sized for one evaluation of one rank, at 10⁻⁶. A link evaluates 27 ranks and
five block sizes all day, and some paths do not meet the assumed tail.
[Performance](../docs/performance.md#the-survey) has the measured rates. All figures here come from
`survey-benchmark` or a model of the margin, in virtual time.

## Findings

- The exponent applies to a round trip. Two directions that each thin as x⁴ give x⁸.
- Twenty unqueued packets in each direction are not enough: both directions need one in the same
  block. A crystal allows blocks of only 16 exchanges, and 4% of its first surveys excluded the truth.
- One slow exchange between two fast stretches hid the time without a queue, and raised the floor by
  50 µs. A run now ends there.

## Can the samples show a bad tail?

Not with the statistic tried: the spread of the lowest 32 of 1,600 delays, over that of the next 368.

| Jitter | 1st, 50th and 99th percentile of 20,000 surveys |
|---|---|
| Gamma 4 | 0.21, 0.31, 0.44 |
| x⁴ | 0.31, 0.48, 0.68 |
| Ten saturated switches | 0.34, 0.54, 0.80 |
| Those 973 of them whose margin was too small | 0.28, 0.40, 0.52 |

A survey misses exactly when its lowest delays happen to cluster, and then it looks like a legal tail.

## A larger exponent

| | 4 | 8 |
|---|---|---|
| Floor too high in 8 link-days: gamma 4 | 3 | 0 |
| The same: ten FIFO switches at 90% | 6 | 0 |
| Truth excluded in 8 link-days: ten saturated switches downstream | 7 | 0 |
| carrier-surveyed at 1% of its radios, bound p50 / p99 in ns (`simulate`) | 876 / 1,220 | 1,039 / 1,453 |

With 8, surveyed chain-9 was locked for only 57% of the time, so the exponent stays 4.

Tripling the margin that a longer route must clear did not change the number of misses. They come from
the current survey as it accumulates samples, not from the candidates.

## Three changes that only lower a floor

Link-days of 8 with the truth outside the set, each change on top of the one above:

| Change | Rarely idle, crystal | Ten FIFO switches at 90% (floor too high) | Ten saturated switches downstream |
|---|---|---|---|
| None | 8 | 6 | 7 |
| No block is skipped for its bend, and a margin is at most 2 µs below that for an exponent of 8 | 5 | 0 | 7 |
| A longer route must clear every block's gap less its bias | 0 | 0 | 7 |

With a crystal, the only blocks that held an unqueued packet of both directions were the skipped ones.
The first version of the last row also counted single exchanges. After a link has broken, their bias
rests on a rate limit of 1,000 ppm, and a route that was 16 µs longer was never followed.

## Clusters above the floor

The unexplained `frequency` violation (`simulate`, seed 880001, index 186851) had two parallel routes, 3.9 µs apart, and 0.5% of
unqueued packets. Its survey followed a longer route that did not exist: a few equal gaps give a narrow margin, whichever route
they took. A lower gap then widened the margin and the floor fell, so nothing refuted it. Constraints from the false floor
were committed 27 s later. One of 12,000 other seeds failed too.

A constant queue makes the same cluster. With one of 2 µs that stands 83% of the time, 1.4% of unqueued packets, and 16 links for 300 s:

| Each change on top of the one above | Unsafe runs of 160 |
|---|---|
| 0.5.0 | 52 |
| The lowest rank is 20, not 6; a gap below any earlier floor refutes; one packet commits | 54 |
| A longer route needs four times the exchanges that first showed it | 5 |

The rank costs lock where unqueued packets are rare: avoidable `availability` misses in 4,000 surveyed schedules rose from 40 to 54.

A first survey had [the same fault](bugs/survey-takes-queue-for-floor.md).
