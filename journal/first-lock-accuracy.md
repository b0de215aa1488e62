# The error of a first lock

Figures are `simulate` unless they say `run`.

## Problem

In the [live run of 300,000 radios](nation-live.md), `radio-c-7-638-2` was 732 ns off 4.6 s after its power returned. The run was void, but the fault is the product's:
with 10,800 radios and the same seed, `radio-c-7-638-0` was 328 ns off at 233.8 s. Earlier tests of accuracy began after a warm-up, and never saw a first lock.

A temporary trace gave each decision's estimate, each source's estimate and their true errors. It showed four causes. A locked clock then removes such an error at only 10 to 38 ppb.

| Cause | Evidence | Change |
|---|---|---|
| The step took a held estimate. It came from the first few packets, had drifted on their rate, and the handover ignores an offset within three deviations | An estimate of -397 ns beside sources at -108, 46 and -58 ns | Before the first lock, steering restarts from each source that is about as good |
| Centering moved a radio that its frequency bound muted anyway | By reading: the move ends at 1,100 ns less four deviations, or 716 ns for a link in a burst, which fits the 732 ns. The slew toward the middle of the rates added 25 ns in 3 s | No centering for 30 s after the first lock |
| A relay that has had one or two seconds of clear packets serves an estimate up to 250 ns off, and its clients see only their own link's deviation | A radio at -253 ns with a deviation of 11 ns | A relay measures at 128 Hz for its first 12 s |
| The step took one path's whole asymmetry, because the other voters had not passed their frequency checks yet | -181 ns, and -78 ns at the next decision | A voter has a weight in the first step |

## What each change gains

| Worst radio, ns | 6,166 radios boot below locked relays | 70% of the relays boot too, 1,900 radios, seeds 1 to 6 |
|---|---|---|
| Before | 383 | |
| Steering restarts | 188 | |
| And no early centering | | 136 to 233 |
| And 128 Hz for 12 s | | 146 to 184 |
| And the voters' weights | | 125 to 138 |

nation with 10,800 radios, whose third region boots at 35 s, and in which hundreds of relays then pause for 3 or 7 s, gives 157 ns.
The 191 ns before the live power cut was not reproduced; it began while hosts stalled.
A cold start of carrier at `radio_scale = 0.02`, on one seed, locks in 7.9 s and transmits after 25.9 s. Its worst error from 60 to 120 s is 98 ns.

| Rejected | Why |
|---|---|
| 128 Hz only until the relay's lock | No gain: 138 to 203 ns against 141 to 191 with 650 radios. The burst that matters can begin just after the lock |
| 64 Hz for 12 s | 153 to 238 ns against 137 to 163 |
| 128 Hz after every loss of lock | A resumed relay then asked for 5.4 times its rate, and it has a time to hold |
| Restarting from every source | A relay stepped to 179 ns, on a source with a deviation of 17 µs |
| A later first lock | It needs the parent's deviation on the wire, or costs every start seconds |

## 269 ns live

A second void run of 300,000 (`run`, seed 7302, with these changes) gave 269 ns at a first lock, 4.4 s after the power returned; the limit is 200 ns. Relays reached 180 ns.
Six more seeds of the scenario above, with about 9,000 radios each, give 126 to 158 ns, so it is not reproduced. That run also lost 1 to 2% of its packets and delayed some links by 0.5 s.

### The tail

A temporary trace gave the true error of each radio's estimate from its first lock on. A policy's figure is the traced error at the first decision that satisfies it, or after 3 s. That is
approximate, because a locked radio measures its standbys less often.

- **Plain:** 129,000 boots. Nine seeds of the power cut of carrier at `radio_scale = 0.3`, and eight parts of nation, each with the ancestors of 60 groups of radios in the third region.
- **Stressed:** 33,000 boots. The same parts of nation with 2% loss, relays that start over 1.4 s, and young links at 64 Hz, as a stand-in for loaded hosts.

| The first lock waits, for up to 3 s | Plain: p99.99; worst, ns | Stressed | Radios delayed, plain; stressed |
|---|---|---|---|
| For nothing | 149; 161 | 152; **252** | |
| For a deviation within 110 ns | 149; 161 | 148; 165 | Under 0.1%; 0.1% |
| For a deviation within 40 ns | 147; 164 | 148; 165 | 16%; 21% |
| For two weighted sources | 140; 177 | 133; 252 | 3%; 6% |
| For two weighted sources and the estimate, each within 110 ns | 141; 177 | 133; 138 | 4%; 7% |
| For parents that have been locked for 2 s | 144; 169 | 152; 165 | 97%; 93% |
| Always | 128; 177 | 127; 134 | All |

The tail has two parts.

| Part | Evidence |
|---|---|
| The radio knows that its estimate is poor | The one stressed boot over 200 ns stepped with a deviation of 185 ns, and its clock reached 268 ns. Half a second later the estimate was 49 ns off. One plain radio locked with a deviation of 222 ns, and its estimate was 547 ns off half a second later; a lock then would have kept that |
| One sharp source, whose path's asymmetry adds to its parent's error | Up to 177 ns, with deviations of 4 to 24 ns. Below 100 ns the deviation does not predict the error: its p99 is 93 to 114 ns in every band. So a limit of 40 ns gains nothing over one of 100 ns |

The live radio's ancestors alone, with seed 7302, give 107 ns, so its part is not known. The clocks of young relays reach 165 ns in `simulate`, and an access link adds up to 80 ns, so the second part can also exceed 200 ns.

### First attempt: a wait for the deviation alone

A radio's first lock waits for up to 3 s while `Steering::get_sigma_ns` exceeds 100 ns. It needs no wire change. Relays do not wait, because their delays would add up along a chain.

| Check | Before | After |
|---|---|---|
| The stressed run with the outlier: worst error | 268 ns | 132 ns |
| Four plain seeds of carrier, 36,700 boots | 133, 142, 155 and 151 ns | 135, 137, 155 and 151 ns |
| Cold start of carrier, `radio_scale = 0.05`, seed 2: stable lock; transmission | 8.2; 26.1 s | The same |
| The same at 0.15, seed 1: stable lock | 8.8 s | The same |
| `known-failures/excess-drift`: violations of `bound`; of `frequency` | 10; 183 | 0; 200 |

All unit tests pass with it, but the test of that known failure does not: it expects a violation of `bound`, and the first of those is by 1 ns. The change does not fix that bug, so the scenario needs a clearer violation first.
About a third of the selected system tests did not run. The change addresses only the first part of the tail, and its evidence is one outlier in 162,000 boots.
For the second part, the wait for two weighted sources is the cheapest candidate. A radio with one parent would have to be exempt.

### Chosen

Until 5 s after its first vote, a radio steps only if its estimate's deviation is within 110 ns, and two weighted sources have such a deviation and are within 110 ns of the estimate.
One is enough if no other parent can get a weight: the others are down, suspects or below another grandmaster.

The search for the slowest locks then showed **a third part**, in one of 12 seeds of carrier with every node power-cycled (3,168 radios each). A radio stepped to 261 ns with two good sources.
Its third parent had just come out of a burst, and voted before its frequency check. In that group of radios, such a filter was 750 ns off with a deviation of 76 ns, and the clip at four deviations let it all in.
Such a voter now has a weight only within 1.5 deviations of the active source, on relays too. The first guess had been that a deviation is honest once the set is within the budget.

| Change | Check | Before | After |
|---|---|---|---|
| The wait for the deviation | The stressed run with the outlier | 268 ns | 132 ns |
| And for two sources | carrier, power-cycled, 15,100 radios: worst error; last lock | 129 ns; 8.45 s | 124 ns; 8.54 s |
| The two limits on disagreement | The seed with the third part | 261 ns | 126 ns |
| All | Five seeds of carrier, power-cycled, 4,694 radios each: worst error; last lock | | 107 to 148 ns; 8.1 to 9.9 s |
| All | Four stressed parts of nation | | 128 to 175 ns |

What remains is an error that a radio's parents share, and a radio that has one source when the wait ends.

| Rejected | Why |
|---|---|
| A timeout from the moment that the radio could lock | It adds 3 s to the slowest radios, which have waited for a majority, and to every noisy link |
| 128 Hz on the voters that a radio awaits | Not built. A burst of up to 2 ms passes one packet in 700 within the budget, so the mean wait for one of two links would fall only from 1 s to 0.7 s |

`known-failures/excess-drift` now has 64 radios in place of 16, and the same ceilings for each radio. With 16, one seed in four had no false bound and two missed by under 5 ns, so any change of timing could hide the bug.
It now has 54 false reads, by up to 47 ns.

## Tests that held for one packet timing

| Test | Finding | Now |
|---|---|---|
| `ChainLimitsTest` | The least slack is 10 to 13 ns by seed, before and after | Some seed must come within the same limit, and none may violate |
| `FalseEdits.ExcuseNoClientThatGotNoReplyMeanwhile` | The radio locked only if it beat a dispute between its relays: 4 of 6 seeds before | The relays have no link to each other |
| cold-front's `transmit_ratio` | Seeds 1 to 4: 0.851, 1, 0.820 and 0.819 before; 0.834, 1, 0.811 and 0.827 after | The same limit, on their mean |
| `late-step-detection-in-burst` | 1 of 12 seeds showed the bug before, and none of 13 after | Another step in the same burst |

## Independent test

| Changed test | Review |
|---|---|
| `ChainLimitsTest` | The slack is the same before and after: medians of 32 seeds agree within 1 ns. But the best of 32 seeds allowed a bound up to 2 ns wider, and in the paused case only 1 seed met the limit. It now limits the mean of 16 seeds, 0.6 to 1.4 ns above its value, and checks all 16 for violations |
| `FalseEdits` | As strict: it tests the checker's excuse, and its assertion is the same |
| cold-front | The mean of 16 seeds was 0.920 before the change and 0.918 after. Later changes give 0.966, and 0.930 on seed 1, so the limit on that seed is restored |
| `late-step-detection-in-burst` | It asserts that a known failure exists, with the same ceiling. Its present step shows it on 11 of 21 seeds before and after. Seed 104 now also has a false bound for 0.1 s, which is undetectable, and absent without the 128 Hz |

24 relays below one parent return from a power cut, beside 14 radios. Each case ran with and without the 128 Hz, on two seeds. No radio lost its lock or stopped transmitting.

| The parent | Slowest lock, without; with, s | The radios' `bound_p99_ns`, without; with |
|---|---|---|
| Unlimited, or 1,100 exchanges a second | 2.3; 2.3 | 427; 429 |
| 350 exchanges a second | 3.2; 2.4 | 611; 673 |
| 1,100, in the standard exchange | 2.4; 2.4 | 548; 763 |
| Late or 30% lost transmit timestamps | 2.3; 2.3 | 437; 442 |
| A third party | 2.4; 2.4 | 484; 489 |
| The ice profile (`run`, one seed) | 2.3; 2.4 | 428; 423 |

Ten real relays below a 0.7.0 relay got 128 Hz and locked in 2.8 s, and its three radios kept 16 Hz and their lock. That parent was not overloaded.

## Independent test

98 random boots and power cycles had radios with one parent, dead or cut-off relays, and standing queues (`simulate`). None has a violation. The last first lock is 0.7 s later on average, and `transmit_ratio` went from 0.823 to 0.824.

The wait can cost more than its 5 s. In one boot, a second parent started to serve behind a queue during the wait, and its wide vote removed the majority. The radios locked after 30 s instead of 20 s.
The majority's timeout still limits that to a horizon after the first vote. `late-locks/wide-vote-during-first-lock-wait` is its expected failure.
