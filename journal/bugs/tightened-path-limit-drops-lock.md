# Lowering `max_asymmetry_ns` cost the lock

- **Found by** the independent test of the operator's tools: `operator/tightened_path_limit_drops_lock`.
- **Symptom.** After a reload from 100 µs to 90 µs, the radio was in holdover and its survey started again, although every
  earlier measurement still held.
- **Cause.** A running link had its own list of harmless changes, shorter than the one that a start uses.
- **Fix.** Both use `implies_limits`. That also covers `max_correction_error_ppm`, and a new or lower `max_asymmetry_change_ns`.
- **Test.** `CommissioningTest.TighterAsymmetryLimitKeepsTheSurveyAndTheLock`.
- **Cost.** None.
