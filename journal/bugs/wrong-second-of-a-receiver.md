# A receiver that was whole seconds off gave a lock

- **Found by** a review of the feeder fixes.
- **Symptom.** With an RMC over 1 s late, or a default leap second count behind NMEA, a node locked whole seconds off.
- **Cause.** Each line of the log is that of a correct receiver, and nothing else was consulted.
- **Fix.** The feeder refuses a second that stays behind after a late RMC. The daemon refuses a pulse that is whole seconds
  from a synchronized system clock.
- **Tests.** `test_synchronized_system_clock_refuses_a_wrong_second`, `test_feeder_counts_the_seconds_of_doubtful_pulses`.
- **Cost.** An NTP service or a `--utc-offset-s` that is whole seconds off prevents a new lock.
- **Rejected.** Checking every pulse: one wrong NTP server would end the lock of every grandmaster.
- **Limit.** Without NTP or a parent, a correct receiver at time T and one that is 2 s ahead at T − 2 s give the same pulses
  and sentences, on hosts whose unsynchronized clocks read the same.
