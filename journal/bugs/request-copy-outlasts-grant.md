# A copy of a Delay_Req that outlasted its grant gave a wrong timestamp

- **Found by** reading [the fix for duplicates](duplicate-request-shortens-delay.md). A unit test reproduced it.
- **Symptom.** The client paired its receive time of the first reply with the transmit time of a second, lost one.
- **Cause.** The server recognizes a copy by its history of requests. A new grant starts without one. The test showed that
  a very late Signaling message or Delay_Req erases it too.
- **Fix.** Each history has a generation, which every reply carries. A client pairs timestamps only within one generation.
- **Test.** `DuplicatedRequest.ClientNeverPairsTheTransmitTimeOfALostSecondReply`.
- **Cost.** A new item takes 14 bytes of the padding. Both ends must be newer than 0.6.0.
- **Rejected.** Discarding exchanges at each grant: the grant can be lost too. Not stamping a new grantee's first replies:
  no count is enough for every delay, and a slow standby would wait.
- **Failed attempt.** A test on whole nodes passed without the fix: their lock and bound survived one wrong sample. The first
  version lengthened the reply item, which broke a checker that expects its exact size.
