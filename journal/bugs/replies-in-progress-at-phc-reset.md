# Replies in progress at a PHC reset carried wrong timestamps

- **Found by** reading the fix for [worker threads](workers-serve-reset-phc.md).
- **Symptom.** A Delay_Resp was off by the size of the reset.
  A long pause of a worker was suspected too, but the server drops requests older than 250 ms, so that test passed before the fix.
- **Cause.** Each thread checked the PHC before its poll, and dropped queued timestamps for a fixed time or not at all.
- **Fix.** The check follows the read of each batch. After a reset, a jump or a new epoch, a thread drops timestamps until it has
  emptied its sockets.
- **Tests.** `test_reset_during_a_poll_gives_no_wrong_timestamp`, `test_worker_that_pauses_through_a_reset_sends_no_old_timestamp`.
- **Cost.** One more check of the oscillator for each batch.
