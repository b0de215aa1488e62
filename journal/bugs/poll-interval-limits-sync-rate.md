# `poll_interval_ms` limited the Sync rate

- **Found by:** an independent test of the serving side.
- **Symptom:** server/poll_interval_limits_sync_rate: 52 Sync a second under a grant for 128.
- **Cause:** a server's timeouts waited for its next poll, and missed messages are skipped.
- **Fix:** a server also wakes for its schedule, at most every 4 ms. Such polls no longer spread the replies, so the
  reply dither has at least its default range.
- **Test:** `TransportTest.WakesForATimeoutWithinALongPollInterval`.
- **Cost:** more wake-ups with an interval above 4 ms.
