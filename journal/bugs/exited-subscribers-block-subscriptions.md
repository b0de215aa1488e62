# Subscribers that had exited blocked new subscriptions

- **Found by** the independent test of the server: `server/exited_subscribers_block_subscriptions`.
- **Symptom.** After 64 runs of `pmc` had subscribed and exited, a subscription got no response for up to 18 hours.
- **Cause.** A subscriber was removed only at its expiry, and the response was dropped at the limit.
- **Fix.** At the limit, the daemon removes the subscribers whose sockets are gone. If none is, it responds with
  `GENERAL_ERROR`.
- **Test.** `test_only_live_subscribers_count_toward_the_limit`.
- **Cost.** None.
