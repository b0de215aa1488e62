# The wait before a re-lock omits a cleared adjustment

- **Found by** the independent test of the PHC fixes: `verify-phc/relock_ignores_covered_error`.
- **Symptom.** i40e clears a steered PHC's adjustment under a stopped daemon. Reads fail as after a reset, and the next lock
  changes the error at 150 ppm. 0.6.0 passes.
- **Cause.** Neither the forecast nor the lost clock's bound includes the error of the clearing.
- **Fix and tests.** See [the later entry](cleared-adjustment-counts-as-reset.md).
