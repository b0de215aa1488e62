# A default leap second count passed after a negative leap second

- **Found by** the independent test of the clients: `tester-clients/default_count_after_negative_leap`.
- **Symptom.** A cold receiver's 37 was published as valid against `--utc-offset-s 36`.
- **Cause.** A default was assumed never to be ahead.
- **Fix.** Without `--leap-s`, only an offset above 37 may be ahead of the option.
- **Test.** `test_feeder_refuses_a_default_leap_count_after_a_negative_leap_second`.
- **Cost.** An option from before 2017 must be corrected.
