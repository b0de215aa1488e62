# The first lock after a PHC reset changed the error by more than 100 ppm

- **Found by** the sweep, and the independent test against outside systems: `specs/relock_after_phc_reset_steps`.
- **Symptom.** With a wide budget and a one-way queue, the error changed by 1 ms in 0.26 s between two successful
  reads.
- **Cause.** Nothing related the first lock of an epoch to the last time of the previous one.
- **Fix.** The page refuses that lock until 100 ppm of the time since the reset covers the sum of both bounds.
- **Test.** `regressions/relock-after-phc-reset` and `regressions/restart-after-phc-reset`.
- **Second fix.** That wait ended after 20 s, so wider bounds still stepped (`regressions/wide-relock-after-phc-reset`). The host
  clock now carries the old time, the wait covers only the distance from it, and after 20 s the lock starts there and slews.
  The bound never rests on that clock. The wait also covers a jump that readers may have seen under a stopped daemon
  (`LockAfterAResetWaitsForAJumpThatReadersMayHaveCovered`).
- **Cost.** At most 0.1 s for a locked node at a budget of 5 µs, and the file `clock.reset` beside the page.
- **Regression.** A grandmaster with a bound of 1 s, whose reference then stepped its PHC, waited for hours. A grandmaster waits
  for at most 2 ms of its old bound, and then steps (`GrandmasterWithAWideBoundLocks20SecondsAfterAReset`).
- **Limit.** The wait covers at most 2 ms of what happened under a stopped daemon. A PHC that kept time and one that drifted to its
  limit leave the same page, and the same PHC after a reset. Covering the second after a day's stop at 1 ppb/s would take 10 hours.
  Readers cannot write to the page, so the daemon cannot learn what they saw. One of three must go: reads under a stopped daemon,
  the lock within 30 s, or the limit on this step.
- **Rejected, by analysis.** Failing every read whose bound has grown by 2 ms ends the step, but also each stopped daemon's holdover:
  within 33 minutes at 1 ppb/s, and 8 minutes at the default of 20 ppb/s. Failing only at a deviation of 2 ms makes the lock continue the
  host clock's time, which is a slew of 14 minutes after a day at 1 ppm. A reader that applies the limit across epochs fails for as long.
- **Expected failure.** `KnownFailureLockAfterAResetStepsByUnobservedDriftOver2Milliseconds`.
- **Failed attempts.** Twice, the state of the wait was only in memory, so a restart ended or prolonged it. A wait without an end
  turned the `slew` violation into a `relock` violation.
