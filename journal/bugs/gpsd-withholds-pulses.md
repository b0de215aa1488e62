# gpsd 3.22 reports no pulse after a date in the future

- **Found by** the independent test of the reference fixes: the case `wrong_date` of
  `verify-reference/utc_offset_stays_unknown`.
- **Symptom.** After two sentences with the next year, the reference stays lost, and nothing said why. Bounds hold.
- **Cause.** gpsd sends no more PPS reports until it is restarted.
- **Not fixable here.** Its reports are then those of a receiver without a PPS cable, and the feeder has neither the PPS
  device nor the right to restart gpsd. After 50 fixes without a pulse, it now names both remedies.
- **Test.** `test_feeder_names_a_gpsd_that_reports_no_pulses`. `test_gpsd_times_seconds_again_after_a_future_date` is an expected failure.
- **The same at a leap second.** gpsd omits up to two PPS reports, for either sign and for NMEA and UBX. A grandmaster holds
  over for 1 s, and a relay for up to 5.5 s. A later review ran six leap seconds with the harness of `field/leap_second_with_gpsd_feeder`:
  the two omitted pulses were never consecutive, and one grandmaster held over, for 38 ms. `test_gpsd_times_every_second_at_midnight` is the
  expected failure. It shows the omission, because the lease and the next pulse race. No fix was attempted.
