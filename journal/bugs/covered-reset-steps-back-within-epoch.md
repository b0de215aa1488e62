# A covered PHC reset steps time back within an epoch (open)

- **Found by** the independent test of the PHC fixes: `verify-phc/covered_reset_steps_back_within_epoch`.
- **Symptom.** With `steer_phc`, a reset of -400 µs makes time decrease by 378 µs. An unsteered one of -80 µs under a
  stopped daemon decreases it too. The bound holds.
- **Cause.** A negative jump joins the bound without a new epoch or a failed read.
- **Fix.** Not attempted.
- **Test.** `BackwardJumpOfASteeredPhcIsAReset`, an expected failure.
