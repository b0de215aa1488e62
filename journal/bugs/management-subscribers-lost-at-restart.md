# A restart lost the subscribers of the management socket

- **Found by** the independent test against outside systems: `specs/phc2sys_follows_after_restart`.
- **Symptom.** For up to 60 s after a restart, `phc2sys -a` followed a PHC that was 37 s off, or missed a lock. The
  second made `test_system_clock_and_timestamps_stay_within_their_bounds` fail now and then.
- **Cause.** phc2sys keeps the last notified port state and subscribes again once a minute. The subscribers were only in
  memory, and none was notified at the exit.
- **Fix.** The daemon notifies `LISTENING` at its exit. It writes each subscription to a file before it responds, and a
  new process notifies every stored subscriber of its state.
- **Tests.** `test_subscriber_is_notified_of_an_exit` and `test_subscription_outlasts_a_restart`.
- **Cost.** One small file, written once a minute for each phc2sys. A crash has [its own fix](phc2sys-follows-after-crash.md).
- **Rejected.** A notification at the exit alone misses a crash, and leaves phc2sys idle for up to 60 s after each restart.
