# ptpd steps by 37 s when the UTC offset becomes invalid (a limit)

- **Found by** the independent test of the clients: `ptpd_client_jumps_when_offset_is_not_valid`.
- **Symptom.** Below a locked server, the offset that ptpd measures goes from 0 to -37 s.
- **Cause.** By default, ptpd subtracts currentUtcOffset only with currentUtcOffsetValid.
- **Limit.** ptpd, and a client that relies on that flag, send the same requests. Setting the flag would give the second a false UTC
  after a missed leap second. Ending the service would cost every standard client its phase, which is still right.
  `ptpengine:always_respect_utc_offset=y` prevents the step.
- **Test.** `test_ptpd_keeps_utc_when_the_offset_becomes_invalid` passes with that setting, and is an expected failure without it.
