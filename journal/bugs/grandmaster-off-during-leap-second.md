# A grandmaster that was off during a leap second served TAI 1 s off

- **Found by** the independent test of the clients: `clients/grandmaster_off_during_leap_second`.
- **Symptom.** Locked 1 s off with a bound of 7 µs.
- **Cause.** The stored offset had no expiry, and tzdata's was ignored.
- **Fix.** The `.utc` file expires at the next possible leap second. Unless tzdata covers that or a report gives the offset,
  the grandmaster takes no lease and raises `utc_offset_unknown`.
- **Test.** `IsUnknownAfterAnOutageAcrossAPossibleLeapSecond`, `test_unknown_offset_raises_an_alarm_until_it_is_reported`.
- **Cost.** With expired tzdata and no reported offset, an outage across New Year or 1 July needs one command. Files of
  earlier releases have no expiry, and are trusted once.
