# The bound of a deep chain

**Problem.** chain-9 violated `relock` during its warm-up on 11 of 1,500 seeds, and on 176 of 200
with `kernel` timestamps. A node locked near the 5 µs budget, and a long burst then kept it above.
Figures are `simulate` unless marked `run`.

One side of a link's interval was 52 ns of timestamp error and asymmetry, about 140 ns of growth since
the last packet near the floor, and half of the floor margin. That half was 1,100 ns at an age of 70 s,
290 ns at 200 s and 50 ns at 1,600 s. Loopback blurs the floor, so with `kernel` it stays above 120 ns.

## Changes

Each row adds one change to the row above. Other work on the estimator came in between, and the seeds
for the warm-up column differ between rows. The other columns are medians over 200 to 600 full runs.

| Change | Warm-up violations | Bound p50 / p99 (ns) | `kernel` violations | `kernel` locked |
|---|---|---|---|---|
| Before | 11 of 1,500 | 2,466 / 3,637 | 176 of 200 | 0.808 |
| Test the tail's shape on every sample | 3 of 1,500 | 2,448 / 3,605 | 197 of 200 | 0.757 |
| Share floor margins along the chain | 1 of 1,500 | 2,229 / 3,376 | 29 of 200 | 0.980 |
| Keep a flat tail's margin, and [limit the filter's confidence](phase-filter.md#overconfidence) | | | 12 of 300 | 0.993 |
| Offer history | 2 of 1,800 | 2,023 / 3,000 | 2 of 600 | 1 |
| [Five confirmations for a checkpoint](link-changes.md), a cost of soundness | 5 of 5,000 | 2,209 / 3,058 (10 runs) | | |
| A first lock needs a rate that fits the rest of the budget | 4 of 5,000 | | 3 of 600 | 1 |
| A slow link is measured for 75 s | 1 of 5,001 | 2,207 / 3,115 | 7 of 1,200 | 1 |

- **Tail shape.** The histogram held the lowest of each group of four, which saturates early. A flat
  density is now recognised after 60 s instead of 200 s. By itself this made `kernel` worse, because
  the finer histogram sees the density rise and fell back to the wide margin. Keeping the earlier
  margin took its half from 188 to 111 ns there. A looser threshold (2.6 for 2.3) gained nothing.
- **Shared margins.** We convolved the distribution of unseen queueing over margin numerically. For
  exponent 4, each further link raises the sum's 10⁻⁶ quantile by 0.337 of its margin at most (two
  equal links), and by 0.29 with nine. Replies carry the chain's largest margin for this.
- **Offer history.** We first estimated its gain at 200 ns and skipped it. A ten-line prototype gave
  500 ns at p99, and 790 ns with `kernel`, because the gain compounds over the hops. Its safeguards
  (no cut below 1 µs or by more than 25%) cost about 110 ns of the median.
- **First lock.** The remaining failures locked at a link age of 35 to 50 s with a rate interval of
  150 ppb. The median first lock of the radio went from 731 s to 517 s with the narrower bound, and
  back to 655 s with both rules. The rate rule also delayed one carrier seed to 64 s, so a bound
  under 30% of the budget is exempt from both: 43 s.

## Result

| chain-9 | Before | After |
|---|---|---|
| Full runs that violate `relock` | 3 of 400 | 1 of 4,500 new seeds: a burst of 50 s just after a first lock |
| Full runs with `locked_ratio` under 0.9999 | 24 of 400 | 78 of 4,500 |
| Worst error, mean over seeds | 292 ns | 297 ns |
| `run` with `kernel`: `locked_ratio` | 0.92 and 0.78 (1,800 s) | 1 on seeds 1 to 3 (2,400 s) |
| The same: bound p99, worst error | 5,715 and 470 ns | 4,043 and 382 ns |

The live runs predate the last three rows of the table above.

With all changes, `./run bench accuracy` (`run`, seeds 1 to 10) had no violation and a `locked_ratio`
of 1. The worst error was 446 ns, against 376 ns before and 1,650 ns for chrony 4.3. With `kernel`,
seeds 1 to 3 gave 367, 547 and 371 ns, always locked.

## What failed

| Option | Result |
|---|---|
| Move the clock toward the interval's midpoint 19 s after a loss of lock ([adopted later](chain-relock.md#steep-queues)) | Before the offer history, `kernel` violations fell from 12 to 6 of 300, and to 2 with 12 s. With it, 2 of 600 either way, and the worst error rose from 1,238 to 2,325 ns |
| 64 polygon vertices instead of 16 | Under 2 ns a link |
| A first lock waits for a rate deviation of 10 ppb | Nothing. The 200 ppb that prompted it was an error in the lab's metric |

## Soundness

| Check | Result |
|---|---|
| 31 steady and load cases of `estimation_benchmark`, 3,000 new seeds each | 4 exceeded, by 1 to 107 ns, on the two links at or beyond the assumed exponent, as [before](delay-floor.md#soundness) |
| Sweep of 10,200 schedules (seeds 500 to 502) | `bound` in 2 before; in none after the shared margins, and in none after the offer history |
| Sweep of 10,200 more (seeds 510 to 512), with the first-lock rules | No violation |
| 253 chains with gamma queues of shape 2 to 6 on every hop and all asymmetries at their limit | No `bound` violation |
| 738 chain-9 runs with one route change, crash or pause | No `bound` violation |
| 509 chain-9 runs with one silent phase or frequency step | `bound` in 9 before and 15 after |

The last row is a real cost. In the cases that we examined, a step of 1 to 2 µs or about 110 ppb took
longer than the excused 10 s to show on these links, and a wider bound had covered it by chance.
In those 1,500 runs `relock` failed in 624 before and 457 after: a chain-9 link needs about 40 s to
learn a floor, so it often cannot re-lock within 30 s of losing one.

## Rooflines

- **chain-9 `locked_ratio`.** In a downstream burst, the declared limits let the radio's lower limit
  fall by about 30 ns/s plus 0.4 ns/s². That uses the 2.8 µs of headroom after about 55 s (calculated).
  Only trusting the upstream delay to stay constant would prevent it, and a route change breaks that.
- **carrier `bound_p99_ns`** (`radio_scale=0.02`, seed 31). It is 1,105 ns, 1,029 ns without any burst,
  and 671 ns without asymmetry. The declared asymmetry, timestamp and grandmaster errors alone are
  758 ns below eight fibre hops. An offer history without its lower limit gained 37 ns. So 900 ns is
  out of reach of a worst-case bound from one path.
