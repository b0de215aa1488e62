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
- **Failed attempts.** Twice, the state of the wait was only in memory, so a restart ended or prolonged it. A wait without an end
  turned the `slew` violation into a `relock` violation.
