# The checker excused failures that a node could avoid (open in part)

Found by a review of eased tests. `--broken-limits --no-operations --seed 910002 --count 600`
(`simulate`) showed what the excuses hid: with the first four rows below, unsafe schedules rose from 79 to 82, and avoidable `relock` misses from 52 to at most 58.

## Removed or narrowed

| Excuse | Now | What it hid |
|---|---|---|
| A faulted relay or radio was excused for its whole step | 10 s from the step and from its undo, as its descendants | A radio with a false bound for 40 s after a small frequency step (index 243); 30 more false frequency bounds in `late-step-detection-in-burst`, whose ceiling rose by that |
| The same for its lock | Only while its parents are not locked to two grandmasters | Eight radios of `suspected-links-outvote` take 31 to 35 s. It is a known failure again, with no safety violation |
| The same for `recovery`, for ever after a phase step without an undo | Removed | Nothing found |
| No `relock` after a power cycle on a surveyed link | Removed. The timeout already waits for a survey that is needed | One schedule of the 600 |
| A relay that first locked after the checkpoint was no independent source | Removed. Two grandmasters are independent at any age of their relays | Nothing found |
| A descendant's `bound` for all of a ramp | In `simulate`, until 10 s after the packets show the ramp | Nothing in the shipped scenarios: `grandmaster-ramp-ends` is provable at 80.75 s and covered at 80.81 s |

A first attempt removed the ramp's excuse altogether. Three shipped scenarios then violated `bound`, `withdrawal-after-slow-ramp` with
packets that fit a history within the limits throughout.

## Kept

| Excuse | Why no node could do better |
|---|---|
| A faulted grandmaster, for its whole fault | It has no input but its reference, which reports the same in both worlds |
| 10 s after a step or its undo | The page is read between packets, so some delay is unavoidable. A one-way burst hides a step of its sign for as long as it lasts, and the carrier's bursts last seconds. The figure is a convention: a large step on an idle link shows within two exchanges |
| The ramping node, until packets show its ramp | Its packets fit a history within the limits until then |
| A descendant's `frequency`, `traceability` and `relock` for all of a ramp; its `bound` in `run`, or after an earlier detectable fault | A ramp within the sum of the drift limits gives the packets of a healthy parent and a drifting child. For a faster ramp this is only a limit of the lab: the program judges neither rates nor a second fault, and `run` records no delays. `accuracy` is never excused |
| A faulted node's lock below one grandmaster; holdover for an hour in `recovery` | The node stepped by s, or the grandmaster by −s: the packets are equal. A lock is right in one world, and breaks `accuracy` in the other if s is over the budget. For a smaller s, a lock with a bound that covers both would do better; that is open, as `fault-before-first-lock` |
| No timeout before a first lock while half of the parents are wrong | Exchanging the right and the wrong half gives the same packets, and a first lock cannot be undone without a step |
| No timeout during a needed survey | Before one window has passed, a standing queue and a longer route give the same packets |
| A miss while the oracle's bound is over the budget | A history within the limits fits the packets and lies more than the budget from true time. Only steering away from the best estimate could lock sooner, which is counted as `avoidable_by_centering` |
| A source whose set is wider than the budget and the error confirms nothing | It contains both candidate times |
| A limit that an edit made false, until the correction has reached the node | A false declaration gives the packets of a correct network at another time, and a node learns of a correction only from its parent |

## What an independent review found

The review added one irrelevant event to failing scenarios. Three such events no longer excuse anything: a false edit of a parent that
sent the client no reply, an edit of `local_priority` on a surveyed link, and a route change after the timeout. It also listed six excuses that were
wider than their arguments, and five without one.

| Excuse | Narrowed | Argument for the rest | Still wider than that |
|---|---|---|---|
| A false edit | `bound` and `accuracy` only until 10 s after packets contradict a false path limit, whether its parent is silent or not | Without a contradiction, a correct network at another time gives the same packets. No size or end follows from the edit: a false phase limit also cuts true rates from the set, so the error grows in holdover | The program judges no other limit, no surveyed or mutual link, no second edit and no timeout |
| The ramping node | None for a ramp within the limits until its undo, and none for `monotonic`. `bound` and `accuracy` only until 10 s after packets show the ramp | As in the table above. `slew` is measured against true time, which the node cannot know | `frequency`, `traceability` and the timeouts, for all of the ramp |
| A faulted grandmaster, or a node below one | The hour of `recovery` applies only at and below the fault | The host's clock shows that the reference stepped, but not whether it left true time or returned to it | A bound that covers both times would do better. A receiver does not count as a second grandmaster |
| 10 s after a step | No | Only for some delay | The figure is a tolerance of the promise. Ending it at the first contradiction would fail every read until a node's next tick |
| Descendants of a ramp | `relock` applies if parents without a ramp are locked to two grandmasters | One against one, a slow ramp of either source gives the same packets. An undecided program proves no better node | One against one, the node's own oscillator could identify a fast ramp |
| The oracle | It ignores edits after the miss | A node cannot tell a widened true limit from a corrected false one, so it must drop what rested on the old one | It ignores narrower limits, and the undo of a wider one |
| A replaced page is a power cycle | No | Two runs that differ only in the records since the last write of the other files leave the same files. The last time is known to within the last bound, which is the step allowed | A node that wrote each record to a second file could do better while that file survives |
| `lock_required = false` in a sweep | Only if two or more radios list a server with room for one | `max_clients` obliges the server to deny all but one, and any may be that one | No check that one of them locks, or that the others use another parent |
| An event makes a short lock stable | Not an edit of a priority, or a lost state or checkpoint file | Any other event can remove packets, add a contradicting source or change a limit, and no node can foresee it | The event may have been too small to end that lock |
| A gap restarts a timeout | A gap under 1 s only suspends it | A longer one can expire a lease, and a restart or survey in it loses measurements | A node keeps its measurements across a partition of a few seconds |
| An endless fault disables `recovery` | Only at and below the fault | While a limit stays false, no bound follows from it | It covers a whole class, and nodes whose other parents outvote the fault |

**What they hid.** In eight shipped scenarios, a node whose own frequency ramps has a false bound 12 to 200 s after packets show the ramp. Six moved from
`regressions/` to `known-failures/`, with a ceiling of 0 for every other promise: `own-ramp-ends-during-pause`, `sweep-1-161`, `sweep-2-6`, `sweep-3-26`,
`sweep-3-1261` and `sweep-3-2221`. `restart-below-endless-ramp` and `retractions-in-a-ring` got a ceiling for `bound`. All eight keep their bound
again, and the six are back in `regressions/` (bound-lags-behind-ramp.md).

**A failed attempt.** The first program for false edits kept the unedited limits of a mutual link. In `--seed 290001 --count 2000`, it reported
index 352, where a relay has the same false asymmetry for both parents and so sees no contradiction. Such a link is now left out. No other schedule was unsafe.

**Where the checker was too strict.** A standby that locked 54 ms after its grandmaster's crash broke a radio's `traceability` (`--seed 260027` index 8634),
although no packet could show the crash yet. It now has the rest of the 2 s, as an active parent has. The 10 s after a contradiction no longer run while the node is paused or down.

**Tests.** The `Excuses`, `Relock`, `Recovery` and `WeightedStandby` tests of tests/checker, `RequiresTheLockOfTheOnlyRadioOfALimitedServer`,
and tests/oracle/detectability_test.cpp.

## Gaps that a second review found

A third reviewer closed three. Each test failed before its change.

| Gap | Now | Test |
|---|---|---|
| A reading that the checker's reader rejects counted as a first lock, but was not checked | It must keep `bound`, `frequency` and `accuracy`. A new reader has no earlier read, so `monotonic` and `slew` do not apply | `Bound.HoldsForARejectedReadingAlthoughItsTimeMayStep`, `FindsAFalseFrequencyBoundInARejectedReading` |
| The first 10 s of a ramp within the limits were excused, and its timeouts below one grandmaster | Only the 10 s from its undo, which is a step | `CoverOnlyTheUndoOfARampWithinTheDeclaredLimits`, `DoNotSuspendTheRelockTimeoutDuringARampWithinTheDeclaredLimits` |
| A ramp during a false edit escaped the programs of both | The edit's program judges it, if it judges that edit at all | `LeaveARampDuringAFalseEditToTheOracle` |

**What they hid.** `resets-cancel-within-a-read` has ten more reads with its known false bound, so its ceiling is 246, not 236, with the same node code.
No other shipped scenario exceeds its ceiling, and `sweep --seed 7710001 --count 2000` has no unsafe schedule.

**Still open.** These are limits of the lab's checks, and have no test.

- An earlier phase step together with a slightly false edit escapes both checks (`simulate`). By reading, so does a false edit before an ancestor's crash.
- A ramp within the limits that never ends still disables `recovery`.
- The argument for `slew` holds only until the ramp is detectable, and an undecided program is no argument.

The known failure `sweep-1-161` was added with the ceiling "bound 9", but had 12 `bound` violations on the merged code. Its ceiling was raised to that.
The cause is b722eca, which requests the rate again after a late grant: without its three lines, the merged code has 9. The radios' link delays a quarter of
its signaling, so the request timing changed. The count was the number of the 15 radios that had one false read in the ramp, and seeds 1 to 6 gave 4 to 14.
Each is 0 since the fix of bound-lags-behind-ramp.md.
