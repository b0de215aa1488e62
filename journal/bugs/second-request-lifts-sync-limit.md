# A second request lifts the limit on Sync

- **Found by** the independent test of the server fixes: `verify-server/second_request_lifts_sync_limit`.
- **Symptom.** After a request for 300 s, a second one shortens Delay_Resp to 1 s. Sync continues past the limit of 60 s
  without any Delay_Req.
- **Cause.** `limit_one_way_sync` limited only a Sync grant that the same message requested.
- **Fix.** It limits the stored Sync grant after every negotiation, including a CANCEL and a denied change.
- **Test.** `GrantLimits.EndingDelayRespEarlyRestoresTheLimitOnSync`.
- **Cost.** A recently admitted standard client that ends Delay_Resp but keeps Sync is not told of the shorter grant.
  After 60 s or more, it gets no Sync until it renews.
