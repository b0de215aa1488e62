# A converted timestamp's bound omits a covered jump (open)

- **Found by** the independent test of the PHC fixes: `verify-phc/converted_timestamp_misses_jump`.
- **Symptom.** After a reset of 60 µs under a stopped daemon, a 0.5 s old timestamp converts with a bound of 47 µs.
- **Cause.** The reader rewinds to the record from before the jump, with the new forecast's jump error of 0.
- **Fix.** Not attempted.
- **Test.** None.
