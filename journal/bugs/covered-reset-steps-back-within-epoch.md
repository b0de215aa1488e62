# A covered PHC reset stepped time back within an epoch

- **Found by** the independent test of the PHC fixes: `verify-phc/covered_reset_steps_back_within_epoch`.
- **Symptom.** With `steer_phc`, a reset of -400 µs makes time decrease by 378 µs. An unsteered one of -80 µs under a
  stopped daemon decreases it too. The bound holds.
- **Cause.** A negative jump joins the bound without a new epoch or a failed read.
- **Fix.** A steered PHC that moves faster than any adjustment explains is reset. Under a stopped daemon, each open reader
  compares a read with its last one, and fails until 50 ppm covers a step. A reader without such a read repeats its own
  for as long as the PHC lags the forecast, so it cannot precede another process's earlier read.
- **Tests.** `BackwardJumpOfASteeredPhcIsAReset`, `StoppedDaemonTest`, `JumpGuardTest`, `regressions/phc-step-under-stopped-daemon`.
- **Cost.** Under a stopped daemon, a reader's first read can take up to 250 ms, or fail for the length of a longer lag.
- **Failed attempts.** With a limit of 10 ms, drift alone failed new readers after 135 s (`verify-phc/drift_fails_new_readers`). A jump
  that undid a drift showed no lag (`verify-phc/second_reader_steps_back_after_drift`), so the wait includes [unseen drift](undone-drift-decreases-time.md).
- **Rejected.** Calling each backward deviation a reset: half of all healthy hosts would lose a stopped daemon's holdover.
  Publishing the later of the PHC and the forecast: the frequency bound would rest on the host's crystal.
