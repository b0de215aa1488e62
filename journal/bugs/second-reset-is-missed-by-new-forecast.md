# A second PHC reset is missed

- **Found by** the independent test of the PHC fixes: `verify-phc/second_reset_is_missed_by_new_forecast`.
- **Symptom.** After an igb reset 1.1 to 1.7 s after the first, a node is locked 22 to 33 µs off with a bound of about 2 µs.
- **Cause.** The monitor rejects a slightly wider measurement before it can improve the rate, so the first forecast's
  wide tolerance stays for 1 to 2 s.
- **Fix and tests.** See [the later entry](slow-phc-reads-keep-a-young-forecast.md).
