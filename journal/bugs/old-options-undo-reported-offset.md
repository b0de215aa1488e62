# The feeder's old options replaced the offset that the operator had reported

- **Found by** the independent test of the clients: `tester-clients/old_options_undo_reported_offset`.
- **Symptom.** After `reference renew --utc-offset-s 38`, the next pulse with `37 --leap-s 1` gave class 6, 1 s off.
- **Cause.** Only a node that had counted the leap second recognized the old options. One report without the flag also made
  that flag announce another leap second.
- **Fix.** A flagged report that leads to the present offset gives no lease. The flag of an outdated report announces
  nothing.
- **Tests.** `UtcOffset.OldOptionsDoNotUndoAReportedOffset`, `OldOptionsAnnounceNoSecondLeapAfterAnotherReport`.
- **Cost.** Such a node needs its `FEED_OPTIONS` corrected.
- **Rejected.** Ignoring the report: it may correct an offset that was raised too early.
