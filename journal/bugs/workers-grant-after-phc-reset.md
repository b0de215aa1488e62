# Worker threads granted service after a PHC reset

- **Found by** the independent check of recorded reads: `tester-record/worker_serves_after_paused_reset`.
- **Symptom.** After a reset during a pause, workers sent grants, Sync and Announce from the old snapshot.
- **Cause.** A worker checked the oscillator only for timestamps.
- **Fix.** It also checks before each general message and each timeout.
- **Test.** `test_workers_send_no_grant_or_announce_after_a_phc_reset`.
- **Cost.** One clock read for each of those. A request that arrives before the node's thread has handled a jump is dropped.
