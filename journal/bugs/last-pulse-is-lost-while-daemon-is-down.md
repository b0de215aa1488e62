# Holdover missed a wrong pulse while the daemon was stopped

- **Found by** the independent test of the follow-up fixes: `verify-followups/last_pulse_is_lost_while_daemon_is_down`.
- **Symptom.** A last pulse that was 300 ns late left 300 ppb in the clock. The restarted or resumed grandmaster announced
  class 7 with a false bound.
- **Cause.** The feeder dropped a pulse that it could not deliver, although ts2phc had steered by it.
- **Fix.** The feeder keeps the largest such offset and sum in a file. The daemon covers that rate for its whole outage,
  and deletes the file at the next lease. Until it has read its reports, its set covers `max_steering_ppb`.
- **Tests.** `test_holdover_covers_a_wrong_pulse_that_the_daemon_missed`, `GrandmasterLease.HoldoverCoversPulsesThatAStoppedDaemonMissed`.
- **Cost.** The feeder writes to the runtime directory. A holdover resumes its service 50 ms later.
- **Rejected.** Repeating the report from memory: a restart of the feeder loses it, and the daemon serves before it arrives.
