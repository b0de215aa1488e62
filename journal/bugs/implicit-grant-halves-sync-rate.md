# An implicit grant halved ptp4l's Sync rate

- **Found by:** an independent test of third-party clients, and the intermittent failure of
  `test_ptp4l_has_unbroken_service_at_every_query_interval` (8 of 16 runs on a loaded machine).
- **Symptom:** clients/implicit_grant_halves_sync_rate: 8 Sync a second for 16 Delay_Req, or 32 with Announce at 8 Hz.
- **Cause:** the count of one Announce period was rounded down to a power of two, and the rate never fell. ptp4l's
  random intervals give under 16 requests in half of all seconds.
- **Fix:** `RequestRateMeter` averages all intervals and rounds to the nearest power of two. It keeps the base rate
  until the count differs from that by three standard deviations. Rounding one period to the nearest power was rejected:
  at 8 Hz a period has two requests.
- **Test:** `ImplicitGrant.HasTheMeanRateOfRandomRequests`. The unchanged system test passed 32 of 32 runs, 16 of them
  at once on two cores beside four busy loops.
- **Cost:** a slower client gets 16 Sync a second for its first seconds; 8 bytes for each client.
- **Failed attempt:** the first version let each implicit renewal reset the meter, so the rate stayed at 16 Hz.
