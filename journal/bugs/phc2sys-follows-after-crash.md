# phc2sys followed the PHC of a dead daemon

- **Found by** the review of the fix for [lost subscribers](management-subscribers-lost-at-restart.md).
- **Symptom.** `phc2sys -a` followed an unsteered PHC until the daemon had restarted, or through a pause of any length.
- **Cause.** phc2sys keeps the last notified state, and only the daemon sent notifications.
- **Fix.** A child process holds the `LISTENING` notifications, and sends them when the daemon dies or is silent for 1.75 s.
- **Tests.** `test_subscriber_is_notified_of_an_exit`, `test_subscriber_is_notified_of_a_pause_and_of_its_end`.
- **Cost.** One process while there are subscribers. If both processes are killed at once, the restart notifies.
- **Rejected.** `ExecStopPost` in the unit misses a pause, and a daemon that runs without systemd.
