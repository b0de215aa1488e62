# A subscription was confirmed and never notified

- **Found by** a field test with the subscription that OpenShift's monitor sends.
- **Cause.** Only the flag of the port state was read.
- **Fix.** `NOTIFY_PARENT_DATA_SET` and `NOTIFY_TIME_SYNC` are notified whenever their data set changes, and by the watchdog when the daemon dies.
  Any other flag gets an error status.
- **Test.** `test_subscriber_is_notified_of_each_clock_class`, `SubscribesOnlyToSupportedEventsAndOnlyWithTheRightSize`.
