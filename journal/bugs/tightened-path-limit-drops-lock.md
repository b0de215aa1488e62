# Lowering `max_asymmetry_ns` costs the lock (open)

- **Found by** the independent test of the operator's tools: `operator/tightened_path_limit_drops_lock`.
- **Symptom.** After a reload from 100 µs to 90 µs, the radio is in holdover and its survey starts again, although every
  earlier measurement still holds.
- **Cause.** A running link accepts no change of `max_asymmetry_ns`, so the reload replaces it.
- **Fix.** Not attempted.
- **Test.** `CommissioningTest.KnownFailureTighterAsymmetryLimitDiscardsTheSurvey`.
