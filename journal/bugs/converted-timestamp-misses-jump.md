# A converted timestamp's bound omitted a covered jump

- **Found by** the independent test of the PHC fixes: `verify-phc/converted_timestamp_misses_jump`.
- **Symptom.** After a reset of -60 µs under a stopped daemon, and its return, a timestamp of age 0.5 s had a bound of 47 µs.
- **Cause.** The conversion used the record from before the jump with the forecast from after it.
- **Fix.** If a later record widens the bound by over 5 µs, the conversion's bound is at least that record's.
- **Test.** `TimestampFromBeforeTheCoveringRecordHasItsBound`.
- **Cost.** Timestamps from up to 1.5 s before any such record get the wider bound, whatever its cause.
