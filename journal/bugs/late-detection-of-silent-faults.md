# A silent fault that the packets prove is noticed late or never (partly fixed)

**Found by.** Independent simulation and the sweeps: scenarios/late-step-detection, scenarios/late-step-detection-in-burst
and scenarios/excess-drift.

**How it showed.** On 0.6.0, 675 of 16,000 schedules of `sweep --broken-limits --seed 550002` have a detectable `bound` violation.

## Causes and fixes

Seed 88101 has 70 such schedules in 1,500 (`simulate`, `--no-operations`). Each change was measured alone on 69 of them;
the other lasts hours. Rules are those of docs/error-bound.md.

| What the node did not use | Fix | Schedules fixed |
|---|---|---|
| A fault pushes one edge of a set toward the other. The bound is narrowest when it is false | Rule 10 | About 5. excess-drift falls from 2,996 false reads to 48 |
| A one-way reroute shows at once, but the checkpoint outgrew it during the survey | Rule 9's refusal | 5 |
| A step that empties the link but lies within the checkpoint was forgotten | Rule 9's cover | 3 |
| A queue ended a disagreement, and a lost lease ended the cover of a first set | Rules 4 and 7 | 3, measured together |
| The one dropped contradiction can be the last packet before a queue | Rule 1 | Not measured alone |

On a new seed, 88201, with 2,000 schedules, before and after all five:

| Schedules that violate | Before | After |
|---|---|---|
| `bound`; detectable | 228; 100 | 201; 72 |
| `accuracy`; detectable | 71; 27 | 66; 22 |
| `recovery`, all detectable | 3 | 2 |
| `relock` | 156 | 166 |
| `slew` | 5 | 6 |

The target, a tenth of the detectable violations, is missed.

**Test.** In tests/bound/source_bank_test.cpp: `StepThatOnlyCompressesTheSetIsCovered`, `CoverOfASuspectHoldsBetweenTheBreaksOfARamp`,
`OneWayShorteningIsRefusedAlthoughTheCheckpointGrowsDuringTheSurvey`, `DisagreementEndsOnEvidenceAndNotOnAQueue`,
`FirstSetOfARelayInHoldoverStaysCovered` and `DroppedContradictionCountsIfAQueueHidesItsDirection`. In
tests/node/lasting_evidence_test.cpp: `StepWithinTheCheckpointIsCoveredForAnHour`.

**Cost.** The `relock` row. Within limits, the median bound of demo, metro and cold-front rises by at most 1%.

An independent test found gaps in rule 9. A later fault discarded the cover (second_fault_discards_step_cover; `CoverOfAStepOutlivesABriefFault`).
A slow repair keeps it (step_cover_outlasts_repair), as it must: `CoverOfAStepOutlastsASlowRepair` and `CoverOfAStepOutlastsADriftThatResemblesARepair` are two worlds with the same packets. A step during the parent's restart broke no link, so nothing measured it
(verify-evidence/step_during_restart_is_not_covered; `StepDuringARestartOfTheParentIsCovered`). A queue after a break counted as a
step for an hour (queue_becomes_step_cover; `QueueAfterABreakIsNoStep`); the measurement now outlasts the queue.

## A second pass

The scenarios are in scenarios/broken-limits/, and each violated its promises before. Indices are of seed 88101; 617, 1305 and 1414 were regressions.

| Cause | Fix | Test |
|---|---|---|
| The node's own step lowered a surveyed floor. That link lost its vote, and a wrong ring peer was adopted (617) | Only a refuted floor costs the vote | own-step-lowers-floor |
| The node used its parent's suspect, which was the node itself (1414) | Rule 6 needs a lease | own-step-in-cut-off-ring |
| Only the link's set counted as compressed (1305) | The source's set counts too | ramp-compresses-source-set |
| Rule 10 kept the least width from before the survey, when the floor is 0, so it did nothing on surveyed links (633) | Without a floor, the set's width stands for it | false-offset-on-surveyed-link |
| The set that judges a cover assumed the offset limit that the fault had broken (1240: locked 84 µs off) | It assumes none | own-step-beyond-offset-limit |
| A compressed set regained its width, and kept a false rate | Rule 10's cover | compressed-set-before-longer-route; seed 20017 of `test_bound_covers_a_step_that_bursts_hide` |
| Rule 10's widening hid a disagreement, and the two sets were intersected again (1242) | Rule 4 compares before widening | `SetsThatWereDisjointAreNotIntersected` |
| A parent withdrew the time that disagreed, and both sides were refused | A withdrawal ends the disagreement | disagreeing-parent-withdraws |
| A refusal ended only with a new checkpoint, which needs a truechimer | Two more kinds of evidence | corrected-max-offset, corrected-standby-asymmetry |

On seed 88201, `bound` fell from 201 to 189 schedules, detectable `bound` from 75 to 64, and `recovery` from 2 to 1. Detectable `accuracy`
stayed at 22, and `relock` went from 160 to 162. The later figures include other fixes of the same day. The target is still missed.
Of 800 schedules within limits (seed 77001), none is unsafe.

## What remains

These classes are model-labelled, from one node's log in each schedule of seed 88101.

| Class | Example indices |
|---|---|
| The violation comes from a fault that no packet shows, and the contradiction from another one. The verdict does not relate the two | 210, 226, 260, 553, 954, 1118, 1156 |
| The violation begins before the contradiction, and ends within about 2 s of it | 496, 1102, 1153, 1237, 1374, 1377 |
| The contradiction probably needs the packets of several nodes, as around a cycle of links, and replies do not carry those | 236, 599, 1218, 1333, 1443 |
| The right one of two sources falls silent, which is also how an operator ends a dispute | 1179, 1266, 1379 |
| A route lengthens in one direction, by less than the checkpoint grows in a survey | 913, 1055 |
| An undeclared link has no floor, so its compression cannot be measured | 78 |
| Links with one false asymmetry outvote a correct receiver. A spoofed receiver gives the same inputs | 1199, 1372 |
| A young checkpoint is too wide to refuse a grandmaster's frequency step | 544 |
| A relay on a wider link follows the same faulty grandmaster, and seems to clear it | 804, 979 |

The first two alone exceed a tenth. Three of that seed's four `slew` violations (534, 938, 1269) are the jump that undoes a node's
own ramp: it resets the clock, and the checker counts it at the next lock, after the excuse. The largest class of `relock`
is a route that shortens; once it has returned, a node cannot tell it from a queue. On `--basic-keys --seed 660003 --first-index 8000`,
100 of 1,000 schedules violated `relock` before the second pass, and about 60 of them have such a route. A true `min_round_trip_ns` gives no lock there either.
The last `recovery` violation of seed 88201 (1116) is a missing lock with a true bound: its link has no calibration when its receiver is lost.

The expected failures are `excess-drift` and `late-step-detection-in-burst` in scenarios/known-failures/. The oracle finds `small-grandmaster-frequency-step` undetectable.

## Failed attempts

| Attempt | Result |
|---|---|
| The best exchange as the least width, with a gain that grows to 9 | With the other fixes, 70 to 44. But jitter counted as compression: `relock` rose from 6 to 17 in 1,000 schedules within limits |
| Widening only the compressed source | The checkpoint's false rate cuts it back: excess-drift kept 1,029 false reads |
| Holding the largest compression while the link is unconfirmed | 2 of 71 fixed, for 1% of cold-front's `usable_ratio` |
| Letting two refused sides of a disagreement clear each other | It fixed disagreeing-parent-withdraws, but cleared two links that still disagreed. A stricter form fixed nothing |
| Clearing a suspect later while its rates leave the checkpoint's | It fixed 544 and 979, but 1269 gained a lock 5 µs off |
| Rule 10's cover on the link's recent set, in place of rule 3's cover | excess-drift rose from 48 to 62 false reads, and two scenarios lost locks |
