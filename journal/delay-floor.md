# Learning the delay floor

**Problem.** With only `max_asymmetry_ns` declared, the bound needs a lower limit on a floor that may
not have been seen. The limit must hold on 90,000 links at once, and nine acquisitions run in series.

**Choice.** A margin from the spread of the lowest order statistics, as in `docs/error-bound.md`. It
has no scale, so a burst needs no special case: its spread is wide, and so is its margin. Windows of
70 slots are fitted one by one, because the oscillators do not stay linear, and their lowest round
trips are pooled.

Figures are `simulate`. A trial is one link of `estimation_benchmark`, with asymmetry up to its limit.

| Step | Result |
|---|---|
| One pool for each direction | **Unsound**: bounds exceeded by 0.6 and 8 µs, each in 300 trials. A window with one direction in a burst has many sharp round trips that share one error. Two opposite bursts filled both pools |
| Pool only a window's coarser direction | Those failures gone |
| Rate weighted toward the sharper direction, also for the floor | One bad rate lowered a floor by 5 µs for good. The floor now uses the rate that maximises the round trip |
| Exponent 4 everywhere | Sound, but chain-9's median bound was 2,887 ns, and 6 of 40 seeds broke the re-lock promise: a relay locked at 4.9 µs and lost lock in every burst |
| A first lock waits longer near the budget | 4 of 150 seeds |
| Exponent 2 where the lowest residuals look flat | **Unsound** on 8 FIFO switches: a filter above the floor fills the first bin |
| The same, tested only beyond half of the margin | Median bound 2,363 ns, 0 of 150 seeds |
| Count a window's tied minima once | A fitted rate makes two delays equal, and four such windows passed for a sharp floor. Gamma 3 against exponential: 2 of 600 trials → 3 of 4,000. Costs 7 ns a hop |
| Polygon of 20 vertices instead of 10 | Bound p99 in a 100 s burst 5,980 → 4,332 ns; 16 vertices give 4,560 |

## Soundness

On the final code, 31 steady and load-step cases of 1,000 unseen seeds each gave no exceeded bound, no
false fault and no false route change. A run of 4,000 seeds each, shortly before, had four trials in
which the truth left the link's interval:

| Link | Trials | Excess | Median bound |
|---|---|---|---|
| Gamma of shape 8 against an idle direction | 1 of 4,000 | 146 ns | 2,117 ns |
| Gamma of shape 3 against exponential, 40 minutes | 3 of 4,000 | 189 ns | 5,081 ns |

The nominal 10⁻⁶ is for one evaluation of one direction. These links are at or beyond the assumed
exponent, and are evaluated hundreds of times.

## A longer wait before a marginal first lock

chain-9 still violates `relock` during its warm-up on about 1 seed in 150: a young chain's bound is
near the budget, and a run of long bursts keeps it above for more than 30 s. Raising the longest
first-lock wait from 50 to 75 s gave 2 failures against 3 on seeds 1001 to 1500 (`simulate`,
1,300 s), and moved the slowest first lock from 931 to 1,022 s. The wait stays at 50 s.
