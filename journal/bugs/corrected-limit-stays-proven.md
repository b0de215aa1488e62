# A corrected limit still narrowed the bound

**Found by.** Independent tests of the operator's tools, and the design review.

**How it showed.** Locked and `proven`, up to 1 ms off: operator/withdrawn_limit_stays_proven, operator/withdrawn_reference_error_stays_proven, operator/raised_timestamp_limit_stays_proven, operator/client_keeps_withdrawn_time, operator/restart_keeps_rate_of_old_wander_limit.

**Cause.** Each checkpoint inherits from the last, and a withdrawal discards only 15 s. No file recorded the limits.

**Fix.** Rule 8 of docs/error-bound.md. Both files store the limits, and a count in the status item tells clients. Measured steering errors do not count as a change.

**Test.** tests/node/revocation_test.cpp.

**Cost.** Until a source answers, the bound grows at the offset limit from a checkpoint that is 15 s old. So widening a limit of the only parent unlocks the subtree for that moment. Calibrations against a revoked source are lost. A limit that is changed together with the upgrade from 0.6.0 is not noticed.

**Rejected options.** Publishing the hull of the old checkpoint and the new set would cost a crystal its lock for 15 s at every revocation. The new set alone is true under the new limits.
