# `raw_requests` served a client that the firewall blocked

- **Found by:** an independent test of the serving side.
- **Symptom:** server/raw_requests_bypass_input_firewall: service for up to 1,000 s.
- **Cause:** the ring takes Delay_Req before netfilter, and those alone kept a grantee alive.
- **Fix:** the filters leave one sequenceId in 17 to the UDP socket, and a server answers at most 119 requests in a row
  from the ring. Short grants were rejected, because ptp4l cannot renew them in time.
- **Test:** `RequestRingDeathTest.TakesOnlyTheRequestsThatFitASlot` and
  `ShortExchange.AnswersRawRequestsOnlyWhileOthersPassTheFirewall`.
- **Cost:** 6% of the requests take the slower path. The capacity was not measured again.
