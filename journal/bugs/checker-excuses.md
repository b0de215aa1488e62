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
| The ramping node, for its whole ramp | Its drift limit is false at every instant, so no finite bound follows from what it was told. It could stop publishing once packets show the ramp; that is open with the other late detections |
| A descendant's `frequency`, `traceability` and `relock` for all of a ramp; its `bound` in `run`, or after an earlier detectable fault | A ramp within the sum of the drift limits gives the packets of a healthy parent and a drifting child. For a faster ramp this is only a limit of the lab: the program judges neither rates nor a second fault, and `run` records no delays. `accuracy` is never excused |
| A faulted node's lock below one grandmaster; holdover for an hour in `recovery` | The node stepped by s, or the grandmaster by −s: the packets are equal. A lock is right in one world, and breaks `accuracy` in the other if s is over the budget. For a smaller s, a lock with a bound that covers both would do better; that is open, as `fault-before-first-lock` |
| No timeout before a first lock while half of the parents are wrong | Exchanging the right and the wrong half gives the same packets, and a first lock cannot be undone without a step |
| No timeout during a needed survey | Before one window has passed, a standing queue and a longer route give the same packets |
| A miss while the oracle's bound is over the budget | A history within the limits fits the packets and lies more than the budget from true time. Only steering away from the best estimate could lock sooner, which is counted as `avoidable_by_centering` |
| A source whose set is wider than the budget and the error confirms nothing | It contains both candidate times |
| A limit that an edit made false, until the correction has reached the node | A false declaration gives the packets of a correct network at another time, and a node learns of a correction only from its parent |

## What an independent review found

The review added one irrelevant event to failing scenarios. Three such events no longer excuse anything: a false edit of a parent that
sent the client no reply, an edit of `local_priority` on a surveyed link, and a route change after the timeout. These excuses are still
wider than their arguments:

| Excuse | Excess |
|---|---|
| A false edit | It excuses an error of any size, even beside a second grandmaster, and for ever if the parent falls silent before its correction |
| The ramping node | It also covers `accuracy`, and a ramp within the declared drift |
| A faulted grandmaster, or a node below one | The host's clock or a receiver could show a large step. The hour of `recovery` applies to unrelated nodes too |
| 10 s after a step | A convention, not an argument |
| Descendants of a ramp | `relock` is suspended beside a healthy grandmaster too. An undecided program leaves the excuse |
| The oracle | It takes the widest limits of a run's edits for the whole run, so it can know less than the node |

These have no argument yet: a replaced page counts as a power cycle; `lock_required = false` holds for all radios of a limited server in a sweep;
any event on a chain makes a short lock stable; a gap in the working path restarts a timeout; and one endless fault disables `recovery` for all nodes.

**Tests.** The `Excuses` and `Relock` tests of tests/checker, and `RampExcusesADescendantOnlyUntilPacketsShowIt`.
