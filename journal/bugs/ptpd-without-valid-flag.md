# A radio locked 37 s off below ptpd

- **Found by** the independent test of the clients: `clients/ptpd_without_valid_flag_locks_37_s_off`.
- **Symptom.** With `utc_offset=37` or `time_traceable=y` alone, the radio was locked and proven, 37 s off.
- **Cause.** ptpTimescale was believed with a possible offset or timeTraceable. ptpd adds the offset only if it is valid.
- **Fix.** TAI needs currentUtcOffsetValid, or a declared `tai_offset_s`. A parent that later clears the flag stays usable
  while its Announce messages continue.
- **Tests.** `AmbiguousTimescaleNeedsADeclaration`, `LockSurvivesTheExpiryOfTheParentsLeapSecondData`.
- **Cost.** ptp4l and ptp4u send those same flags for TAI by default, so they need `tai_offset_s = 0`.
