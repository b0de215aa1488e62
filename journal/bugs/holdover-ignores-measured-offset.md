# Holdover ignored the offset that ended the lease

- **Found by** the independent test of the feeders: `field/holdover_ignores_measured_offset`.
- **Symptom.** After one pulse that was 200 µs late, class 7 and a bound of 300 ns with an error of 200 µs.
- **Cause.** A large offset counted as a lost fix, and its value was discarded.
- **Fix.** An offset that the holdover set does not contain widens it by that offset. That covers a right pulse, and steering
  by a wrong one. The feeder also passes the offsets of pulses that it refuses.
- **Test.** `GrandmasterLease.HoldoverCoversAMeasuredOffset`.
- **Cost.** After one wrong pulse the grandmaster can be at class 160 until its next lease.
