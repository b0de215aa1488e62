# Holdover ignored the frequency that the last pulse left

- **Found by** the independent test of the reference fixes: `verify-reference/last_pulse_leaves_frequency_error`.
- **Symptom.** After a last pulse that was 300 ns late: class 7, a bound of 439 ns and an error of 8.6 µs.
- **Cause.** A refused offset widened the phase once. ts2phc corrects by frequency, and keeps that frequency if no pulse follows.
- **Fix.** Until the next lease, the holdover rate is wider by the last refused offset per second, or by the signed sum of them
  if that is larger. The page records this as wander, so a restart keeps it.
- **Test.** `GrandmasterLease.HoldoverCoversTheFrequencyThatTheLastPulseLeaves`.
- **Cost.** Such an outage leaves class 7 within seconds. A restart that lowers `max_wander_ppb` in holdover keeps the old limit until the next lease.
- **Rejected.** Serving wider limits, because each change restarts the clients' links. A sum of magnitudes, because it does not
  shrink while the servo converges.
