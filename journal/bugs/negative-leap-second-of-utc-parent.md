# A declared UTC offset outlasted a negative leap second

- **Found by** the independent test of the clients and connectors: `t-clients/negative_leap_second_of_utc_parent`.
- **Symptom.** With `tai_offset_s = 37` below a ptp4l that announced 36 without currentUtcOffsetValid, a radio locked 1 s off.
- **Cause.** Every smaller offset that was not valid passed as an outdated default.
- **Fix.** Only 37 passes as a default. Any other possible offset must equal the declaration.
- **Test.** A new case in `DeclaredUtcOffsetThatAnnounceContradictsIsRefusedUntilItIsCorrected`.
- **Cost.** A parent with an older default, such as 36, is refused until it is set to announce the present offset.
  The upgrade steps omitted that until the independent test of this fix (`v-utc/outdated_default_offset_refused`).
- **Limit.** After a leap second that leads back to 37, or one from a default that was already outdated, the Announce is
  that of a parent that had none. Each needs an earlier leap second. The first is open:
  `KnownFailureLeapSecondBackToTheDefaultOffsetIsNotSeen`. Refusing 37 would refuse every ptp4l with its default once the offset is not 37.
