# A restart of the feeder accepted a changed second

- **Found by** an independent test of the feeder.
- **Symptom.** ts2phc or the feeder ends while the receiver is whole seconds off. systemd restarts both, ts2phc steps the PHC, and the
  grandmaster is locked 2 s off after 5 s.
- **Cause.** Only the feeder counted the seconds, and its restart was the operator's way to accept a new one. A crash looks the same.
- **Fix.** A grandmaster's daemon runs the same count, from its first lease on. `reset-clock` clears it.
- **Wrong guess.** The count first ended when the node became free-running. The step of a restarted ts2phc does exactly that.
- **Rejected.** Counting from the first pulse: a daemon that restarts during a wrong second would refuse the right one for an hour.
- **Still open.** A restart of both programs, and the adoption after one hour. Without an independent clock, a receiver that has corrected
  itself and one that has failed give the same pulses. No test covers the hour in the daemon.
- **Test.** `test_changed_second_is_refused_after_a_feeder_restart_until_a_reset`.
