# A third-party client's recorded Signaling could evict it

- **Found by** reading [the fix for CANCEL](unmatched-cancel-evicts-client.md). Unit tests reproduced it.
- **Symptom.** A recorded signed CANCEL that the process had not seen ended the grants. A recorded request from another UDP
  port redirected the client's messages there.
- **Cause.** A signature was taken for proof that the client had sent the message now.
- **Fix.** Such a CANCEL waits until the client's Delay_Req have stopped, and a client that may not know of it is told. Such a
  request cannot move a client from the standard ports unless it is idle.
- **Tests.** `RecordedCancelDoesNotEvictAClientThatKeepsSendingRequests`, `SignedCancelEndsTheGrantsOfASilentClientAndNotifiesIt`,
  `RequestOverridesAnEarlierSignedCancel`, `RecordedRequestFromAnotherPortMovesOnlyAnIdleClient`.
- **Cost.** A true CANCEL frees its slot 2 s later. If a Delay_Req follows it, the grant becomes idle instead.
- **Rejected.** Storing the signatures on disk: a CANCEL that was dropped on its way, or sent to another server, is not among them.
- **Limit.** A recorded request is still granted. A restarted ptp4l sends the same bytes from the same address, and must be served.
