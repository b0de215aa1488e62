# A system clock that followed the receiver confirmed its wrong second

- **Found by** a field test of 0.7.0, with phc2sys as on OpenShift's grandmasters.
- **Symptom.** After a jump of the receiver, the grandmaster locked again 1 s off, with a bound under 400 ns.
- **Cause.** Any small `maxerror` counted as independent evidence. Behind gpsd, nothing counted the seconds at all.
- **Fix.** The feeder keeps CLOCK_REALTIME minus CLOCK_MONOTONIC_RAW from before the change. A system clock that has since moved by
  0.5 s confirms nothing. gpsd's pulses get the same count, which restarts at each possible leap second. The count now runs on
  CLOCK_MONOTONIC_RAW, because phc2sys slews CLOCK_MONOTONIC by up to 10%.
- **Rejected.** Keeping that difference in the daemon: a restart would lose it, while the feeder still reports the change.
  Detecting phc2sys by its `maxerror` of 0: chronyd on the same PHC, or an NTP server below the grandmaster, has the same effect.
- **Cost.** If NTP steps the system clock only after a receiver has corrected its second, the grandmaster waits for a restart of
  the feeder, or an hour.
- **Tests.** `SystemClockThatFollowsAChangedSecondIsMarked`, `GpsdReports.*`, `test_system_clock_that_moved_confirms_no_changed_second`.
