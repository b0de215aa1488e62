# A late NMEA sentence put a grandmaster 1 s off

- **Found by** the independent test of the feeders: `field/ts2phc_late_nmea`, and a lead on the wrong edge with
  `extts_polarity both`.
- **Symptom.** Class 6, 1 s off, with RMC 600 ms after the pulse.
- **Cause.** ts2phc before 4.4 rounds the NMEA time to the nearest second. It also chooses between two edges by that time.
- **Fix.** The feeder computes the delay from the log and refuses one above 495 ms. It refuses an edge unless the skipped one
  follows within 450 ms.
- **Test.** `test_feeder_refuses_a_doubtful_pulse_of_ts2phc`.
- **Cost.** The log does not show the version, so 4.4 has the same limit. The mock receiver of the tests sent RMC just before
  its pulse, which is a delay of 1 s, and now sends it after.
