# A floor from high ranks

**Rejected.** The code is `bench/alternatives/high-rank-survey.patch`.

## Problem

`commission` declares a median of 81 ns less than the true round trip, and half of that adds to the bound at each hop. About 44 ns is the
lowest gap, which follows the timestamp noise to its extreme. The other 37 ns is the least margin: 3.4 times the timestamp resolution.

## What was built

A histogram of the single round trips within the timestamp errors of the lowest one. With x(k) the k-th lowest and a tail exponent a,
(x(k) / x(4k))^a is at most Beta(k, 3k). The floor is the highest extrapolation for k from 32 to 1,024 that no gap refutes. A model with a = 4 had given 35 to 41 ns
on carrier's links, and no floor too high.

## Measurements

`survey-benchmark --count 4 --duration-s 900 --rate-hz 32 --timestamps noisy|biased`, in virtual time. Each cell has the median slack in ns
with the lab's noise, and then with errors that are a constant bias at their limit. A negative slack is a floor that is too high, on all four links.

| Jitter in each direction | Lowest ranks (kept) | a = 4 | a = 6 | a = 8 |
|---|---|---|---|---|
| None | 80; 37 | 45; 22 | ; 22 | 49; 23 |
| Two FIFO switches at 45% | 78; 37 | 49; 26 | ; 28 | 68; 31 |
| Exponential, 1 µs | 84; 37 | 84; 37 | ; 37 | 84; 37 |
| Gamma 4, scale 5 ns | 67; 32 | 28; 8 | ; 12 | 56; 16 |
| x⁴ up to 60 ns | 51; 24 | **-5; -17** | ; 4 | 40; 19 |
| Ten saturated switches with frames of 10 ns | 25; **-4** | **-27; -37** | ; **-22** | 10; **-10** |

- **a = 4 is unsound.** Two directions that each thin out as x⁴ give a round trip with x⁸. The model had drawn x⁴ only for the round trip.
  With biased timestamps, the set excluded the truth for 0.1% of the time, by up to 6 ns. The lowest ranks survive such links because their quantile leaves room; a rank of 1,024 leaves none.
- **a = 8 gains nothing on carrier.** `./run bench fleet slack 7` gave a median of 81 ns with it, as without: fibre 76, access 85, microwave 101. Bursts,
  16 Hz and the standbys' low rates leave too few unqueued round trips. It was also up to 4 ns too high for x⁴ at scales of 28 to 41 ns, where no gap capped it, because the bins smooth the tail.
- **The limit.** Normal noise looks like an arbitrarily thin tail, so no statistic tells it from real jitter of the same size. For a sigma of 9 ns, the least slack is about
  2 √a sigma with unlimited samples: 36 ns for a = 4 and 51 ns for a = 8.

So `commission` still declares 81 ns, and the [capped survey](capped-survey.md) takes back the larger term.

The last row is a miss of the present survey too: at a scale below the timestamp resolution, its test for a thin tail sees nothing. The floor was up to 15 ns too high, and the set never excluded the truth.
