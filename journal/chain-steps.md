# Silent steps and restarts on a congested chain

**Problem.** On chain-9, 0.3.0 missed `relock` in 85 of 1,200 runs with [one random
fault](chain-relock.md). With one silent step it missed `relock` in 63 of 300 and exceeded the bound in 2.
A step is 1 µs to 1 ms, or 32 ppb to 10 ppm, at the grandmaster or a relay, and is undone after 100 s.

All figures are `simulate`. Other work landed between the comparisons, so compare only within a row.
A change alters the later jitter draws, so a difference under about 10% is noise.

## Exceeded bounds

In both runs a step raised the upstream floor while a burst hid the downstream one. The history keeps
three samples a second, and the scale-free test needed 12 s or more to call 1.7 µs significant. A weaker
test would not do: a run has thousands of such checks, and each false suspicion widens the whole chain.

So the interval now reaches to the lowest packet of the last 7.5 s without any test. That is usually
inside it already. Longer runs then showed four more cases.

| Case | Change |
|---|---|
| One queued packet of the lowered direction passed for a confirmation, and ended the cover | It takes five |
| The cover stayed through the diagnosis of a longer route: 49 of 400 route changes missed `relock` | It ends when both floors have moved: 24, against 19 without any cover |
| A step of 1.3 ppm looked like wider jitter for 17 s | A fitted slope counts too. At any size that raised the bound's p99 by 275 ns, so only above 3.5 µs |
| A chance slope then cost a healthy chain its lock for a second: mean `locked_ratio` 0.999921 on 60 seeds | The slope counts up to five times the lowest packet's rise: 0.999991. This came after the results below |
| A rise of 2.5 µs was covered but not suspected, so the child adopted it | With a flat tail, a dense rise above 2 µs and the least window margin is a suspicion |

## Missed re-locks after a step

| Cause | Change | Without | With | Runs |
|---|---|---|---|---|
| The two broken links' rate intervals, hundreds of ppb, widened every descendant in the next burst | Carry the held rate, unless the local oscillator is suspect | 125 | 90 | 800 |
| A small step was decided only by the 12 s timeout, which also doubts the floor | A flat tail uses the linear margin | 103 | 93 | 800 |
| A precise offer stayed in a hull with the retracted clock, because its young rate estimate was noisy | Accept it after the suspicion's 15 s | 130 | 126 | 800 |
| The 12 s wait for the upstream relay began after a burst had delayed the proof | Count from the first suspicion | 130 | 110 | 800, two builds |

## Missed re-locks after a restart

| Cause | Change | Without | With | Runs |
|---|---|---|---|---|
| The floor margin of the congested direction widened both ends | Pair its packets with the other direction's floor | 52 | 34 | 600 restarts |
| After an empty disk, the child learned its link again too | Keep the oscillator epoch on the clock page | 51 | 19 | 200 empty disks; includes the row above |
| At the deadline the floor's fit was up to 2.4 s old | Refit three times as often while the margin decides | 125 | 105 | 999 restarts |
| A cut at one end of the held interval was lost in the next burst | Keep a cut of up to a quarter | 65 | 62 | 1,200 |
| A new checkpoint rule reset the confirmations after a gap | Not during a gap | 9 | 1 | 400 pauses and partitions |

- **Pairing was unsound three times.** It extrapolated the other floor into periods in which a burst hid
  it. Of new links with bursts in both directions, 2 of 4,000 excluded the truth, then 2 of 30,000, then
  none; the sweep still found `sweep-8766-8790`. It now needs a dense period of contact. On 30,000
  standby links with route changes, 2 excluded the truth, by 34 and 291 ns, against none before. We traced
  the larger one to a falling floor that the wider margin had covered, and did not repeat that count.
- **The page has no free bytes**, and users can see its own epoch. The oscillator epoch shares the field
  of a refused grandmaster's offset, so a restart during a refusal draws a new one.
- **The saved tail shape was removed** at the same time, because it gave wrong bounds. That raised the
  misses with a kept disk from 8 to 29 of 200.

## Three mechanisms for the rate

`OfferHistory` discarded its narrow rate on a change of grandmaster. That sudden widening looks like a
fault, and the bound grew for about 15 s.

| Narrows the published rate | carrier-failover bound p99 | storm bound p99 | Misses in 600 restarts |
|---|---|---|---|
| The offer history (0.3.0) | 1,192 ns | 3,149 ns | 35 |
| The same, without the held clock's narrowing in holdover | | 3,738 ns | |
| The offer history, above a bound of 1.5 µs | 1,094 ns | | 53 |
| Nothing | 1,094 ns | | 58 |
| **The held clock's checkpoints** | 1,082 ns | 3,124 ns | 35 |

The first two columns are means of 8 seeds at `radio_scale=0.01`. `RateHistory` stays. Without it,
`software-timestamps` had errors of 37 to 44 ms instead of 49 to 65 µs, with either other mechanism.

## What failed

| Option | Result |
|---|---|
| No second retraction when a suspected fault is proved | 93 misses instead of 99, but 8 exceeded bounds instead of 3 |
| 0.6 of the linear margin for a step | 64 misses instead of 90, but a one-way route change passes for a step at 10⁻⁴ a check (calculated) |
| Center after 10 s instead of 18 | 88 against 93 after steps; 105 either way after restarts |
| No hysteresis while centering | 92 against 93 |
| Keep any usable offer that is narrower than the held clock | No change |
| No dispute for an offer that becomes imprecise after a fault | No change |
| A weaker test for two raised floors | 24 against 25 of 400 route changes |
| Pair up to a margin of 60 µs, or replay the whole history | 56 and 59 against 55 of 600 |

## Result

New seeds, from 200001.

| chain-9 | 0.3.0 | 279ad52 |
|---|---|---|
| One step, 1,200 runs: `bound`, `accuracy` | 7, 2 | 0, 0 |
| `relock` | 271 | 150 |
| `traceability` (now all after steps of the grandmaster) | 12 | 10 |
| One fault, 1,200 runs: `relock` | 97 | 70 |
| Of those: kept disk, empty disk, power cycle, route, partition | 13, 44, 28, 12, 0 | 20, 16, 22, 11, 1 |
| No fault, 1,000 runs: violations | 0 | 0 |
| Worst error: mean, maximum | 294, 541 ns | 295, 532 ns |
| Bound p99, mean | 3,023 ns | 3,083 ns |
| Failed runs of 200: steep queues, `kernel` timestamps | 6, 1 | 7, 0 |

## What remains

A missed re-lock took a median of 37 s after a fault and 35 s after a step, and at most 86 and 143 s.
"Clear" is the time without a burst on the affected link in the 30 s before the deadline. It is under 3, 5,
10 and 15 s with probabilities of 1.7%, 4.4%, 21% and 50%.

| Misses | Condition | Limit (calculated) |
|---|---|---|
| 34 of 70 | Restart or partition, under 10 s clear | 160 packets give a floor margin of 7.7 µs. Half of it and a deep parent's 1.5 µs exceed the budget |
| 20 | 10 to 15 s clear | A margin of 4.9 to 7.7 µs leaves about 1 µs or less for the next burst and the descendants |
| 5 | More | Not explained by the margin alone |
| 11 | Route change | A diagnosis pools no samples and can last 40 s. This is a limit of the design |
| 52 of 150 | Step, under 5 s clear on one of the two links | One direction cannot tell a step from a route change, or limit the rate from both sides |
| 57 | Step under 3 µs or 200 ppb | At 10⁻⁶, a step of x µs needs 138 / x clear packets on each link: 8.6 s for 1 µs. The dispute's waits come on top |
| 31, 9 | Larger step, with 5 to 10 s clear, or more | Proof, 3 s of settling and a lock of 10 s must all fit. One more run was not classified |

We could not show that no node can do better. With a known exponential tail, 3 s of clear packets limit
the floor to 2.9 µs, so only about one window in 60 is too short for any node. The other misses are the
cost of assuming exponent 4 for a new floor, and of waiting for the upstream relay. A child whose parent
reports the same fault could also stay locked on its held clock; we did not try that.

Grandmaster steps of about 1 µs or 35 ppb exceeded the first relays' bounds on earlier builds, in 1 of 600
runs, because the held interval contained them by the time that they were proved. We did not fix that cause.
On the final code, 300 grandmaster steps exceeded no bound, and 28 outlasted the excuse for `traceability`.

Without faults, 3 of 150 runs of the final code lost their lock briefly, against 1 for 0.3.0. The lowest
`locked_ratio` was 0.9961 and 0.9962.
