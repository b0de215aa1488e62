# ptpd kept slow rates after a restart of its relay

- **Found by:** an independent test of third-party clients.
- **Symptom:** clients/ptpd_keeps_slow_rates_after_relay_restart: 1 to 4 Sync a second instead of 16.
- **Cause:** a relay denied every request until it locked, and ptpd halves its rate at each denial.
- **Fix:** a server that is not serving answers a standard client with CANCEL. Silence was rejected, because ptp4l 3.1
  may not repeat an unanswered renewal.
- **Test:** `Negotiation.StandardClientGetsNoDenialOfItsRateFromAServerThatIsNotServing`.
- **Cost:** IEEE 1588 expects a denial here. A full server still denies, and ptpd then slows down.
