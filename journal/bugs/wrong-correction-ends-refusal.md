# A wrong correction ended a refusal

**Found by.** Review of the fix for verify-evidence/small_step_ends_inherited_refusal.

**How it showed.** After a long dispute or a reboot, a grandmaster that went from +3 µs to +1 µs, or to −1 s, was accepted with a narrow bound.

**Cause.** Any step back of at least half of the gap counted as the repair. Only the checkpoint could object, and it had grown or was lost.

**Fix.** The refused set less its measured offset is what a repaired source must give. A new set that misses it, at once or as it narrows, is refused with the remaining offset, so a later true repair is still recognized.

**Test.** `RefusalOutlivesAPartialReturn`, `RefusalOutlivesAStepPastTrueTime` and `RefusalOutlivesWrongCorrectionsAfterAPowerCycle` in tests/node/lasting_evidence_test.cpp.

**Cost.** None in 1,500 broken-limits schedules. A frequency fault keeps adding to the offset, so its end looks like an overshoot; a rate that moves toward the checkpoint's therefore still ends the refusal, and only the checkpoint judges the new time. Any change of rate had done so, which accepted a source in the middle of its slew back (`RefusalLastsUntilTheEndOfASlewBack`).

The end of a slew that led away from true time, or past it, is no repair (verify-evidence/ended_slew_ends_refusal; `RefusalOutlivesTheEndOfASlew*`). After a power cycle there is no such rate, so no change of rate counts (verify-evidence/rate_change_ends_inherited_refusal; `RefusalOutlivesAChangeOfRateAfterAPowerCycle`). A frequency fault that ends then needs `adopt`, or an hour.

**Failed attempt.** Trusting the measured offset over a narrower checkpoint refused a repaired source for good, after a frequency fault of 0.2 s (seed 88101, index 107).
