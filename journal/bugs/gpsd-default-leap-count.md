# `--utc-offset-s` overrode the count from which the receiver derived UTC

- **Found by** the independent test of the feeders: `field/gpsd_default_leap_count`.
- **Symptom.** After a cold start, nodes locked 2 s off.
- **Cause.** The feeder replaced the receiver's offset, and kept its UTC.
- **Fix.** The receiver's offset is used. One that contradicts the option, except by the next leap second, is a loss of the
  reference.
- **Test.** `test_feeder_refuses_a_receiver_with_a_default_leap_count`.
- **Cost.** No lock until the almanac arrives, within 12.5 minutes.
- **Rejected.** Using the count without a check: TAI is right, but the announced UTC is wrong.
