# Worker threads served the timestamps of a reset PHC

- **Found by** the design review, and the independent check of recorded reads: `record/workers_serve_reset_phc`.
- **Symptom.** After a reset during a pause, radios got timestamps that were 37 s off under the old epoch, and
  disputed the relay for 15 s.
- **Cause.** Only the node's thread checked the oscillator before it polled.
- **Fix.** Each worker makes a reader's check before it polls, and drops event messages and timestamps while that
  shows a reset or a jump.
- **Test.** `test_workers_send_no_timestamp_of_a_reset_phc`.
- **Cost.** One more clock read for each poll of a worker. On any thread, the batch in progress at the instant of a
  reset is still answered.
- **Wrong guess.** The first test paused the whole process, and passed without the fix. It now blocks only the node's
  thread.
