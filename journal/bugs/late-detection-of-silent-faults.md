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
A slow repair still keeps it (step_cover_outlasts_repair; the expected failure `CoverOfAStepOutlastsASlowRepair`). A step during the parent's restart broke no link, so nothing measured it
(verify-evidence/step_during_restart_is_not_covered; `StepDuringARestartOfTheParentIsCovered`). A queue after a break counted as a
step for an hour (queue_becomes_step_cover; `QueueAfterABreakIsNoStep`); the measurement now outlasts the queue.

## What remains

These classes are model-labelled, from one node's log in each schedule of seed 88101.

| Class | Example indices |
|---|---|
| The violation comes from a fault that no packet shows, and the contradiction from another one. The verdict does not relate the two | 210, 226, 260, 553, 954, 1118, 1156 |
| The violation begins before the contradiction, and ends within about 2 s of it | 496, 1102, 1153, 1237, 1374, 1377 |
| The contradiction probably needs the packets of several nodes, as around a cycle of links, and replies do not carry those | 236, 599, 1218, 1333, 1443 |
| The right one of two sources falls silent, which is also how an operator ends a dispute | 1179, 1266, 1379 |
| A route lengthens in one direction, by less than the checkpoint grows in a survey | 913, 1055 |
| An undeclared link has no floor, so its compression cannot be measured | 78, 233 |

The first two alone exceed a tenth. Three of that seed's four `slew` violations (534, 938, 1269) are the jump that undoes a node's
own ramp: it resets the clock, and the checker counts it at the next lock, after the excuse. The largest class of `relock`
is a route that shortens; once it has returned, a node cannot tell it from a queue.

Expected failures: seed 20017 of `test_bound_covers_a_step_that_bursts_hide`, and in scenarios/known-failures/, `excess-drift`,
`compressed-set-before-longer-route` and `both-sides-stay-refused`. The oracle finds `small-grandmaster-frequency-step` undetectable.

## Failed attempts

| Attempt | Result |
|---|---|
| The best exchange as the least width, with a gain that grows to 9 | With the other fixes, 70 to 44. But jitter counted as compression: `relock` rose from 6 to 17 in 1,000 schedules within limits |
| Widening only the compressed source | The checkpoint's false rate cuts it back: excess-drift kept 1,029 false reads |
| Holding the largest compression while the link is unconfirmed | 2 of 71 fixed, for 1% of cold-front's `usable_ratio` |
| Letting two refused sides of a disagreement clear each other | It fixed `both-sides-stay-refused`, but cleared two links that still disagreed. A stricter form fixed nothing |

A wrong guess: seed 20017 looked like a dropped contradiction. Its set shrinks to 29 ns, and rule 1's change does not fix it.
