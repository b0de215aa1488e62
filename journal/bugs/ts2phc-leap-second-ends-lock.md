# A leap second or one late pulse of ts2phc unlocked a grandmaster

- **Found by** the system test of the feeder, and the independent test of the clients: `tester-clients/ts2phc_4_leap_second`,
  `tester-clients/late_ts2phc_revokes_lease`.
- **Symptom.** Every grandmaster left class 6 at a leap second: for 25 s with ts2phc 3.1.1, and 5 s with 4.4. A 150 ms stall
  of ts2phc cost 4 s.
- **Cause.** Both versions reject the pulse after 23:59:59. 4.4 rejects the next too, and 3.1.1 labels it 1 s late and steers
  by it. After a stall, the RMC of the same second seems 950 ms late.
- **Fix.** The feeder counts the seconds of up to two pulses, if the PHC and the log agree and the servo did not use a wrong
  one. With `--step_threshold 0.5`, the servo restarts instead of using it.
- **Tests.** `test_ts2phc_keeps_the_lock_across_a_leap_second`, `test_feeder_counts_the_seconds_of_doubtful_pulses`.
- **Cost.** A lasting wrong second shows one pulse later, and steps the PHC instead of slewing it.
- **Limit.** If a receiver sends only RMC, 3.1.1 uses each second one twice, and can steer by the wrong second. The mock
  receiver did so, and now sends another sentence.
- **Rejected.** Ignoring the pulse in the feeder alone: the servo moves the PHC at its highest frequency for that second.
