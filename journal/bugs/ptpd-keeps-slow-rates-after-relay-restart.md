# ptpd kept slow rates after a restart of its relay

- **Found by:** an independent test of third-party clients.
- **Symptom:** clients/ptpd_keeps_slow_rates_after_relay_restart: 1 to 4 Sync a second instead of 16.
- **Cause:** a relay denied every request until it locked, and ptpd halves its rate at each denial.
- **Fix:** a server that is not serving answers a standard client with CANCEL. Silence was rejected, because ptp4l 3.1
  may not repeat an unanswered renewal.
- **Test:** `Negotiation.StandardClientGetsNoDenialOfItsRateFromAServerThatIsNotServing`.
- **Cost:** IEEE 1588 expects a denial here.
- **Limit:** a full server still denies, because other clients need that to choose another server, and a denial has no
  field for its cause. After 3.5 s of denials, the real ptpd kept 16 Sync a second, and one Announce in 8 s instead of each
  second; with `log_announce_interval_max=1`, one in 2 s. Granting more than a client requests would overrule every
  client that wants the slower rate.
- **Expected failure:** `test_ptpd_keeps_its_announce_rate_after_a_denial`.
