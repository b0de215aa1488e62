# A source that failed just before a leap second left the old offset valid

- **Found by** the independent test of the clients: `tester-clients/lease_outlasts_utc_report`.
- **Symptom.** After a last pulse at 23:59:58, offset 37 stayed valid in holdover.
- **Cause.** The report counted as current until its source timed out, after midnight.
- **Fix.** A report that is no longer current counts as 10 s older.
- **Test.** `LeapSecondTracker.SourceThatTimesOutJustAfterMidnightMayHaveMissedALeap`.
- **Cost.** A holdover that begins in those 10 s has no valid offset.
