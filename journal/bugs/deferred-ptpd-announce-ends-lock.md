# An Announce that ptpd deferred ended the lock

- **Found by** one failure of `test_ptpd_without_utc_data_needs_a_declared_timescale` in a full test run.
- **Symptom.** A radio below a healthy ptpd entered holdover twice within a second. Its log implies 3 s between two Announce
  messages, where the period is 2 s and the lease 2.75 s.
- **Cause.** ptpd 2.3.1 waits in `select` without a timeout, so it overlooks a timer signal that arrives just before the call.
  The Announce leaves at the next message or timer, up to 1 s later. Captures of 24 runs of 32 s had three late Announce
  messages, two of them sent just after a Delay_Resp. The lock ends if nothing wakes ptpd within 0.75 s.
- **Fix.** In the last 0.5 s of a third party's Announce lease, the client repeats its grant requests, as it does for missing
  replies. The lease is unchanged.
- **Test.** `ThirdPartyNegotiation.ServerDefersAnnounceUntilItReceivesAMessage`.
- **Cost.** A few Signaling messages for each late Announce.
- **Wrong guess.** The replay rules for Announce. The captures show consecutive sequenceIds.
- **Rejected.** A longer lease would hide a reference loss for longer. A third party may police an extra Delay_Req.
