# The capped survey

## Problem

`commission` subtracts 160 ppm of each round trip for cooling, and half of that adds to the bound at every hop. On cold-front, that left the radio never usable.
Packets limit a floor only from above, so no proof can take the allowance back.

## Options

| Option | Result |
|---|---|
| Keep the whole survey, as on a route that can change | A queue that outlasts the window raises the floor by its whole delay |
| A [floor from high ranks](high-rank-survey.md) | It addresses only the other 81 ns, and is unsound or gains nothing |
| **Cap the survey at the commissioned round trip** | Chosen. The bound can be false only if the link has cooled and the survey fails, and then by half of the cooling |

On cold-front with 81 ns and 160 ppm of slack at 16 and 32 Hz (`simulate`, seeds 1 and 2), the median bound is 1,640 ns with the cap and 1,635 with the whole survey. So the cap costs nothing.

On carrier at 1% of its radios, as `synctree-fleet plan` writes its scenario with `timestamp_noise_ns = 4` (`simulate`, seed 9101, 200 to 300 s), the bound is 840 ns at the median and
1,187 at p99, against 1,024 and 1,446 without the cap. A whole hour takes about 80 CPU minutes and was not run. On three of its deepest chains without their standbys,
the p99 is 1,407 ns from 200 s, and 1,371 ns after an hour. The goal of 950 ns needs under 50 ns of slack, which [no sound survey gave](high-rank-survey.md).

## Decisions

- The key is the allowance, not the cap. A lower `min_round_trip_ns` then lowers the cap too.
- No result rests on the key, so adding, changing or removing it revokes nothing and restarts no link.
- The cap is inside the survey, not on its result. A cap on the result would still follow a long queue as a longer route, refute that at the queue's end and restart the link's set.
- At its cap, a survey asks for no higher rate.
- The estimator and the fleet treat a capped link as one without a window, because it cannot show a longer route.
- The fleet caps from the radio upward, and stops when the predicted bound fits. A cap near the root would make the most radios `surveyed`.
  The prediction is of the peak, so on carrier at 1% of its radios it selects all 400 relays and 441 of 525 radios.
- `commission` decides and stores the selection. If `plan` did, one edited row could change the configurations of a whole chain.

## Miss rate

`survey-benchmark --count 4 --duration-s 10800 --timestamps biased --cooling-ns 160`, in virtual time: 20 kinds of jitter, with asymmetry and timestamp errors at their limits.

| The link cools by its whole allowance, with | Links of 80 whose set excluded the truth | Worst excess | Highest share of the time |
|---|---|---|---|
| No queue | 0 | | |
| A queue of six windows in each hour | 53 | 79 ns | 14% |

A link that has not cooled cannot miss. A quarter of the sweep's surveyed schedules have caps: half on links that have cooled by the allowance, and half with queues of up to six windows
on links that warm and cool back to the cap. `sweep --count 600 --seed 3801 --links surveyed` had no unsafe schedule.

## What stops a faster surveyed start

On chain-9 (`simulate`, three seeds), all nine surveys end at 121 s, one second after the least possible time. The radio locks at 148 to 155 s.
A floor applies only to later samples, so each link then waits for the end of a burst, and narrows its rate from there. Earlier samples cannot be used: the route may have lengthened within the window.

## Independent test

`simulate`, one radio, with the asymmetry and the grandmaster's error at their limits. 200 schedules had restarts with every disk state, partitions and lowered floors, on links that cooled
by up to their allowance or had queues of up to six windows. None had a violation.

## Fewer caps

With every link capped, seeds 773001 and 773002 give a p99 of 1,169 ns from 200 to 300 s, and a worst error of 106 ns (`simulate`, 1% of the radios).
Without caps it is 1,446 ns, and only 0.15% of the time is over 1,500 ns. So capping only the radios that really miss 1,500 ns would leave the p99 near 1,400 ns, against a target of 1,200.
That target needs nearly the whole gain of the deepest chains, and their relays are the ancestors of most radios. The selection by the predicted peak therefore stays.

## Mutants

`mutation_test` kills `survey_cap`, `survey_cap_reload` and `survey_cap_longer_route`, each by a `CappedSurveyTest`. They were not tried in the sweep.
