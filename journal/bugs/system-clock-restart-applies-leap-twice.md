# A restart just after a leap second applied it twice

- **Found by** the independent test of the clients: `tester-clients/system_clock_restart_applies_leap_twice`.
- **Symptom.** A `system_clock` grandmaster locked 1 s off, with the offset 39.
- **Cause.** Without an expiry, tracking starts 10 s in the past, before the listed leap second. A newly configured offset had the same effect.
- **Fix.** A leap second that has begun is skipped if the offset is already that of its entry.
- **Test.** `UtcOffset.StartWithTheNewOffsetDoesNotRepeatAListedLeapSecond`.
- **Cost.** None.
