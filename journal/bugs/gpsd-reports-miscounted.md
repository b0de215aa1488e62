# The feeder miscounted gpsd's reports

- **Found by** the independent test of the feeders: `field/gpsd_mode_unknown`, `field/gpsd_duplicate_pps`.
- **Symptom.** A TPV of mode 0 prevented a lock. A pulse reported for two devices gave class 6 after two offsets.
- **Cause.** Mode 0, unknown, counted as no fix. Reports were counted, not pulses.
- **Fix.** Mode 0 is ignored, and so is a pulse within 0.5 s of the last.
- **Test.** `test_gpsd_pulses_count_once_despite_unknown_modes`.
- **Cost.** None.
