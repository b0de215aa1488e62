# A ptp4l relay on software timestamps gave a lock 37 s off

- **Found by** reading the code, in the independent test of the clients. ptp4l 3.1.1 reproduces it.
- **Cause.** The relay repeats its grandmaster's PTP timescale and valid UTC offset, but stamps with the system clock.
- **Fix.** The flags cannot tell it from a relay on TAI, so a relay that announces the PTP timescale needs `third_party.tai_offset_s`.
- **Test.** `test_ptp4l_relay_on_software_timestamps_needs_tai_offset_s`.
- **Cost.** Clients of any third-party relay need that key before the upgrade.
