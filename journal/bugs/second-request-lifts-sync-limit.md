# A second request lifts the limit on Sync (open)

- **Found by** the independent test of the server fixes: `verify-server/second_request_lifts_sync_limit`.
- **Symptom.** After a request for 300 s, a second one shortens Delay_Resp to 1 s. Sync continues past the limit of 60 s
  without any Delay_Req.
- **Cause.** Not traced.
- **Fix.** Not attempted.
- **Test.** None.
