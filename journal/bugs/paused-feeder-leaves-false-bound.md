# A wrong pulse counted only from its late report

- **Found by** the independent test of the reference fixes: `verify-reference/paused_feeder_leaves_false_bound`.
- **Symptom.** After a 20 s pause of the feeder, the holdover stayed 36 µs off with a bound of 19 µs.
- **Cause.** The frequency that the pulse left was covered from the time of the report.
- **Fix.** It is covered from the pulse's timestamp.
- **Test.** `GrandmasterLease.HoldoverCoversAWrongPulseThatIsReportedLate`.
- **Limit.** Until that report, a paused feeder and a lost receiver give the daemon the same inputs.
