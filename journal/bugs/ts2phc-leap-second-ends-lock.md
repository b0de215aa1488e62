# A leap second or one late pulse of ts2phc unlocked a grandmaster

- **Found by** the system test of the feeder, and the independent test of the clients: `tester-clients/ts2phc_4_leap_second`,
  `tester-clients/late_ts2phc_revokes_lease`.
- **Symptom.** Every grandmaster left class 6 at a leap second: for 25 s with ts2phc 3.1.1, and 5 s with 4.4. A 150 ms stall
  of ts2phc cost 4 s.
- **Cause.** Both versions reject the pulse after 23:59:59. 4.4 rejects the next too, and 3.1.1 labels it 1 s late and steers
  by it. After a stall, the RMC of the same second seems 950 ms late.
- **Fix.** The feeder counts the seconds of up to two pulses, if the PHC and the log agree and the servo did not use a wrong one.
- **Tests.** `test_feeder_counts_the_two_ambiguous_pulses_of_version_4`, `test_feeder_counts_the_seconds_of_doubtful_pulses`.
- **Cost.** A lasting wrong second can show one pulse later.
- **Open.** 3.1.1 really moves the PHC by the wrong pulse, so the feeder must not ignore it. With the table's entry 1 s later,
  it rejects both pulses and the lock holds. `test_ts2phc_keeps_the_lock_across_a_leap_second` shows both cases.
- **Failed attempt.** `--step_threshold 0.5` kept the lock, but caused `late-rmc-steps-phc`.
