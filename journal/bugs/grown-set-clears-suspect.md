# A restarted set cleared a suspect, and a repaired source stayed one

**Found by.** Independent tests of the core, and the design review.

**How it showed.** operator/restart_clears_suspect_reference locked 390 µs off. core/repaired_grandmaster_stays_suspect and core/route_change_leaves_parent_suspect lost a healthy source.

**Cause.** A refusal ended exactly when the polygon restarted. That happens without a repair, and a repair during an outage does not cause it.

**Fix.** A refusal records the measured offset, and ends only on evidence against it (docs/error-bound.md, "The end of a refusal"). Covers are limited by all pulses since a suspicion, because one pulse has no rate.

**Test.** tests/bound/source_bank_test.cpp; tests/node/lasting_evidence_test.cpp.

**Cost.** Measured together with the other fixes of that day, against 0.6.0 (`simulate`, 1,500 schedules each). `--broken-limits --seed 77001`: 201 unsafe against 203, and 117 with an avoidable `relock` miss against 118. Within limits, `--seed 77002`: none unsafe, and 29 failures in both.

**Failed attempts.** Judging the direction of a second step by the first new set failed, because a broken link's first set is tens of microseconds wide. Exclusion of the refused set alone was too little: a set refused after two exchanges grows at 1,000 ppm. The measured offset does not grow.
