# A grandmaster followed a receiver to a wrong second

- **Found by** the independent test of the reference fixes: `verify-reference/step_threshold_locks_to_wrong_second`,
  `refused_second_locks_between_ntp_polls` and `corrected_receiver_stays_refused`.
- **Symptom.** Class 6, 2 s off, after the receiver changed its second, or 500 s after an NTP update. A corrected receiver
  stayed refused after one late RMC.
- **Cause.** A `--step_threshold`, since removed, stepped the PHC to a lasting wrong second, despite `max_frequency`. The check of the
  system clock needed a `maxerror` under 250 ms at each pulse, and could not end the feeder's refusal.
- **Fix.** The feeder marks a changed second, and the daemon decides. It keeps the verdict of the system clock, which counts
  while its `maxerror` is below the difference.
- **Tests.** `test_changed_second_is_refused_until_it_returns`, `test_synchronized_system_clock_refuses_a_wrong_second`.
- **Cost.** Without NTP, a grandmaster whose receiver corrects its second needs a restart of the feeder, or an hour.
- **Remainder.** [A restart below a wrong NTP server](restart-under-wrong-ntp.md).
