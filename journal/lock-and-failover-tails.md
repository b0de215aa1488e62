# The tails of a first lock and of a failover

Figures are `simulate` unless they say `run`. "Before" is 3cbc77d7.

## Why live radios lost their first lock

At full size the last lasting lock began after 18 to 19 s, and `simulate` with the same seed lost no lock. The first guess was a burst just after a
weak frequency check. Starting the simulated nodes 0.6 to 2 s late did not show that.

Three full-size runs (`run`) traced 400 relays and 3,200 radios, through `bench/sweep/list_lock_losses.py`:

| Losses of lock among the traced nodes | 1 | 2 | 3 |
|---|---|---|---|
| Relays | 0 | 0 | 0 |
| Radios, before the grandmaster's crash | 27 | 10 | 4 |
| Radios, about 1.5 s after the crash | 27 | 81 | 13 |
| With a bound over the budget | 0 | 0 | 0 |
| `all_stably_locked_s` | 23.5 (void) | 16.5 | 17.9 |

Every loss was an expired lease, for at most 0.7 s, and the longest of each second was at depth 6 to 8. So both tails have one cause: **a change of grandmaster**.

- The new identity must reach the radio's page, and then a lease that left the grandmaster after that. Live, the identity took about 1 s to depth 8, and
  late ticks shorten the old lease. `simulate` has neither the poll interval nor late ticks, and took 0.68 s.
- A cold start had such changes without any fault. Each first-level relay kept the grandmaster that became usable first, so the tree began on both. Radios then
  moved between the two halves, and the relays returned to their preferred grandmaster after the hold-down, at 22 s.

| Change | Gain |
|---|---|
| A quiet relay has no edge, so it takes its preferred parent without a hold-down | All six first-level relays start on one grandmaster |
| Replies name the new grandmaster at once, not after the page's activation | With the next two rows, the identity reaches radios at depth 8 after 0.40 s in the median, not 0.68 s; relays after 0.30 s, not 0.53 s |
| A page that lags only the grandmaster delays the wait for its lease, and no longer restarts the edge | By reading, 200 ms at 14% of the hops |
| A radio decides at its next tick when a reply names another grandmaster | By reading, up to 125 ms |

The second row removes a rule of [the lease](lease-and-loop-rule.md). It predates the rule that an identity needs a lease from after the edge's start, which already
shows that the edge is on the page. Each child proves its own lease anyway.

The same three runs on daaefed6 (`run`, 42 s each) passed, and no relay shed a request:

| | 1 | 2 | 3 |
|---|---|---|---|
| Traced radios that lost the lock: before the crash; after it | 2; 2 | 0; 2 | 0; 3 |
| Longest loss, s | 0.22 | 0.33 | 0.27 |
| `all_stably_locked_s` | 10.6 | 10.1 | 10.1 |
| `all_transmitting_s` | 27.6 | 27.8 | None; not traced. The crash at 33 s falls into the 10 s that it needs |
| `max_relock_s` | 1.56 | 2.02 | 1.67 |

Rejected: taking a new parent's grandmaster without that proof, which saves a third trip. It holds only by the checker's allowance for a chain that has just broken.

Rejected too: a relay doubles its requests while its parent's lease has not grown for 187 ms (`bench/alternatives/stalled-lease-requests.patch`). The guess was that the two trips dominate.
Without late relays the identity reaches depth 9 after 0.4 to 0.56 s with or without it, because the stall is noticed no sooner than the identity arrives. So it shortens only the second trip.

| Mean loss of lock at the crash, s | Without | With |
|---|---|---|
| `failover-with-late-relays`, 12 seeds | 0.17 | 0.15 |
| Each of the eight relays pauses at random for 20 to 110 ms, about three times a second; 16 seeds | 0.67 | 0.62 |

By reading, most of the rest is [the sum of the relays' pauses](bugs/short-pauses-add-up.md), which the old lease loses and `traceability` needs.

## The first lock's wait

| Wait | Change | Gain |
|---|---|---|
| Every voter had to pass the frequency check and have a lease | A vote needs only a confirmed set within the budget | Power-cycled carrier, seeds 1, 3 and 5: 14.0, 14.2 and 11.6 s became 8.7 to 12.3 s |
| A voter in a burst is narrow only just after a lucky packet | A vote stays counted, and the horizon runs from the first vote | Seeds 1 and 3: 9.5 and 8.9 s |
| The frequency check took up to 50 s on a wide link | A horizon after its vote, a source gets the tolerance of a re-lock | `slow-frequency-check`: over 30 s became 15.2 s |
| Parents that are descendants | Link-only replies name the awaited relay | 15 s became under 4 s beyond the quiet period |

With all changes, seeds 7701 to 7705 and 768 radios lock in 8.7 to 9.5 s and transmit after 27.0 to 28.0 s. At full size, seed 7711 takes 12.4 and 29.0 s.

A burst that lasts from the start still delays a node with one narrow and one wide parent, by up to a horizon. Locking on the narrow one would be faster, and wrong if that one is.

Options for the descendants:

| Option | Result |
|---|---|
| Do not await a parent that is also a client | Siblings are clients too, and have their own parents. It misses grandchildren |
| Do not await deeper parents | Both neighbours of a ring's gateway are deeper, and may bring the other grandmaster's vote. The gateway would lock to a wrong grandmaster that it now refuses |
| Each unlocked relay passes down the lowest identity that blocks it | Chosen. It ends a wait only in a deadlock, and breaks that at one relay. It costs 10 bytes of the link item |

## Reversing a ring

Each relay moved only when its neighbour had a lease, and then waited for its own: one trip along the whole new chain for each hop. A label turns fresh as soon as
the neighbour has moved, so relays now follow that, and all await one lease. A ring of 64 re-locks in 5.8 s; without this change, in 39.4 s.

That figure did not reproduce on cb7493ff. The whole scenario, in which the grandmaster also returns after 200 s, gives 77 to 88 s and 15 to 18 `relock` violations
on each of seeds 552001 to 552005 (0.7.0: 70 s). The 5.8 s covers only the reversal, which is not the cause:

| Seed 552001, the crash at 60 s, four radios | Result |
|---|---|
| The last relay to reverse, `ring-0` | Locked on its neighbour within 8 s, on the checkpoints of the ring |
| The bound through the new chain at 140 s, by hops | 16: 1,596 ns. 32: 3,213 ns. 48: 4,863 ns |
| The violations | They begin 38 s after the crash, at hops 49 to 56 |

So each hop adds 101 ns, and 64 hops need 6.5 µs. The far relays stay locked while their holdover is within the budget, and then have no lasting lock until the grandmaster returns.
A miss counts only where the oracle's slightly narrower bound fits, and its length is the time from there to that return, so 70 and 88 s do not compare two speeds.
No change of selection reaches the goal for this file: it needs 78 ns a hop. `known-failures/long-ring-at-the-budget` shows the same with 14 relays.

## Two parents at the budget

A change to a source within the budget was immediate. If the active one is over by less than a tenth, and the other about as wide, the short hold-down now applies.

| `both-at-the-budget`, budget in ns | 1,380 | 1,420 | 1,450 | 1,500 |
|---|---|---|---|---|
| Parent changes: before; after | 33; 5 | 52; 3 | 23; 3 | 1; 0 |
| `locked_ratio`: before; after | 0.003; 0.001 | 0.030; 0.016 | 0.41; 0.26 | 0.987; 0.980 |

So the oscillation did gain some lock, where the parents have different grandmasters and cannot narrow each other.

## Restarts

The clock page's file now holds the surveys, with their declarations, and a new or clearly higher floor is saved to the state file at once, even without a lock.

Raw samples were not stored then, and [are now](stored-samples.md). Each source's set is already restored, with its rate, and no sample outlives a power cycle or says much after minutes.
The restarts of `bench/sweep/chain_restarts.py` have outages of up to 300 s, and half are power cycles. Still, 2 of 40 on surveyed links take over 30 s
(at most 35 s), and 3 of 100 on commissioned ones (at most 40 s); before the stored surveys, 2 and 2. A prototype ended those with 128 exchanges a second on an unlocked node.

## `relock` misses on the same schedules

0.7.0 wrote 4,000 schedules (`sweep --count 4000 --seed 551001 --save-all`), and `bench/sweep/count_misses.py` ran them on each version.

| Schedules with | 0.7.0 | Before | Before, the first 2,300 by name | After, the same |
|---|---|---|---|---|
| A `relock` miss | 203 | 212 | 118 | 111 |
| An avoidable one | 107 | 104 | 63 | 56 |

The last run was stopped there, with no unsafe schedule. It has the other changes of that hour too, but not yet the calibration that stays on a jittery link.

`bench/sweep/classify_misses.py` on the avoidable ones, before most of these changes:

| Count | The node that causes the wait | In the 18 that were read |
|---|---|---|
| 22 | In holdover, over twice the budget | Mostly a calibration on a changeable route that does not apply. That is new since 0.7.0 |
| 21 | In holdover, within twice the budget | Not read |
| 13 | Its set is within the budget, and its clock is not in the middle | Jitter, slots or a one-way queue |
| 7 | Within the budget, but not for long enough to pass the hysteresis | Jitter |
| 18 | Free-running, over the budget | A queue since the start, or 1 Hz on a slotted link |
| 3 | Free-running with a usable source | Two were the bug below; one waited for a majority |
| 8 | Others | |

**A PHC reset during a revocation left a node free-running for good.** A revoked record's rate spans the whole offset limit. The allowed step grows by 100 ppm,
and that rate's error, which is subtracted, grew faster. Continuing the old time is a holdover, and needs no such margin.

## Steered ladder

It transmits late because each first step loses microseconds by an unknown amount, so the phase's history no longer narrows the rate. An unsteered ladder needs 26.5 s
for 100 ppb. A steered one needs about that after its steps, and a level cannot step before its parent serves. This is by reading, and was not changed.

## Tests whose ceilings held for one packet timing

| Scenario | Before, by seed | After |
|---|---|---|
| `own-step-beyond-offset-limit`, `relock`, 12 seeds | 1 to 3 | 0 to 2 |
| `small-own-ramp-ends-during-pause`, `frequency`, 12 seeds | 4 to 8 | 4 to 8 |
| `late-step-detection-in-burst`, failing seeds of 6 | 4 | 1. The chain test with the same step, seed 5059, now shows that bug |
| chain-9, seed 1134, bursts until 715 s | Unlocked for 19 s | 32 s, an expected failure. Other seeds were not compared |
| `surveys-behind-loaded-switches`, `relock`, 4 seeds | 2 to 5 | 3 to 8. With seed 1, the third relay is locked for 320 s instead of 1 s, so it has more locks to lose |

## Independent tests

| Test | Result |
|---|---|
| 600 rings and meshes of 3 to 9 relays, each with six grandmaster faults and up to six pauses, crashes or partitions within 2.5 s of each | No violation |
| Two of them on real daemons (`run`), half of the nodes on 0.7.0 or 3cbc77d7 | No loop, and no false chain or bound. The relays of 3cbc77d7 count as `early_service`, only because the checker allows one size of link item |
| 150 rings and meshes with one of three grandmasters wrong from boot | Some node locks wrongly in 53 before and 52 after. Few of their relays hear a majority. On 400 more, after the fixes below, 138 and 143, and the mean `locked_ratio` is 0.85 and 0.80. Of three that lost it, two had [an objection](bugs/objection-from-wrong-grandmaster.md). In the third, the lowest awaited relay had the wrong grandmaster |
| A radio on three grandmasters in bursts, one wrong, 796 starts | No wrong lock |
| The link item's 10 bytes, by reading | An identity, a hop count and a zero. No time |
| The Spin models, by reading | The loop model allows any choice among permitted parents, so it covers the ring's reversal. The lease model has no grandmaster identity, as before |

Three defects:

| Defect | Fix | Test |
|---|---|---|
| A vote stayed counted for a source that had been wide beside it, so the two were never compared. 8 of 192 radios locked 20 µs off, and none before | A vote counts only for a source that was narrow at the same instant. The mean first lock in bursts takes 5.27 s instead of 5.24 s, and took 6.11 s before | `selection/votes-narrow-in-turn` |
| A restored page's survey replaced the state file's newer one: a lock 10 µs off, with a bound of 2.7 µs. The page's file holds both the page and the checkpoint, so their ages agree | Beside a state file, the page can only lower a floor. Without one, a restored page is like a snapshot | `broken-limits/restored-page-has-longer-route` |
| A link item of 66 bytes was malformed | The awaited relay is optional | `LinkItem.MayEndBeforeTheAwaitedRelay` |

The ceilings again, after the adaptive rates:

| Scenario | Before | After | Consequence |
|---|---|---|---|
| `own-step-beyond-offset-limit`, mean `relock`, 48 seeds | 1.21 | 1.27 | The median of 35 seeds must meet the old ceiling of 1 |
| `small-own-ramp-ends-during-pause`, 60 seeds: median `frequency`; seeds over 8; seeds with `bound` | 5; 3; 5 | 5; 2; 6 | The median of 13 seeds must not exceed 5 |
| `surveys-behind-loaded-switches`, 12 seeds: mean `relock`; `availability`; `locked_ratio` | 3.7; 1.2; 0 | 5.0; 0.7; 0.28 | None. A node that never locks cannot miss a re-lock |
| `own-step-lowers-floor`, 24 seeds: mean `relock`; `transmit_ratio` | 0.42; 0.66 | 0.63; 0.62 | Not traced |
| `late-step-detection-in-burst`, seeds of 12 with `frequency`; with `relock` | 7; 1 | 1; 6 | The step is detected sooner, but more often with a second dispute. That is `disputes-in-series`, and open |
| chain-9, seeds 1134 and 5059 | Pass | Pass | No longer expected failures |

The short hold-down at the budget, by itself, on 8 seeds of `both-at-the-budget`:

| Budget in ns | 1,340 | 1,370 | 1,395 | 1,420 |
|---|---|---|---|---|
| Parent changes: without; with | 5; 0.3 | 16; 0.6 | 17; 0.1 | 13; 0.6 |
| `transmit_ratio`: without; with | 0.16; 0.07 | 0.82; 0.76 | 0.94; 0.98 | 0.98; 0.99 |
| The same, with it only after the first lock | 0.13 | 0.82 | 0.97 | 0.97 |

A radio in holdover transmits too, so the hold-down costs transmission mainly by a later first lock, and only where the bound is nearly always over the budget.
No variant wins at every budget, so it stays. Raised rates had moved the bound away from the test's one budget, so the test now has three.

## The raised ceilings, restored

A second check (`simulate`) found that three scenarios meet their earlier ceilings on their own seeds again, so those apply, beside the median tests.

| Scenario | Raised ceiling | Count, and restored ceiling | Seeds from 100 on: 3cbc77d7; now |
|---|---|---|---|
| `own-step-beyond-offset-limit`, `relock` | 3 | 1 | Median 1; 1. Over 1 in 10; 12 of 35 |
| `small-own-ramp-ends-during-pause`, `frequency` | 8 | 4 | Median 5; 5. Maximum 5; 31 of 13 seeds. With `bound`: 1; 2 |
| `surveys-behind-loaded-switches`, `relock` | 8 | 4 | Not run |

The median tests judge only one promise, so they do not see those `bound` violations, or the count of 31 (seed 109, not traced).
cold-front's test has its limit of 1,500 ns on the median bound again; the median is 1,147 ns.
