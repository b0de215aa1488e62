# A duplicated Delay_Req shortened a measured delay

- **Found by:** an independent test of the serving side.
- **Symptom:** server/duplicate_request_shortens_delay (locked and proven, 571 µs off with a bound of 485 µs),
  server/duplicate_request_unlocks_radios_on_igb and server/late_duplicate_on_slow_link.
- **Cause:** both copies were answered and the first reply was stamped, which is sound only if that reply arrives first.
  The pacer let the unstamped one overtake it. After 2 s, a copy counted as a restarted client's and was stamped again.
- **Fix:** `RequestWindow` drops a copy on arrival. A copy over 2 s late gets an unstamped reply, which its sender no
  longer accepts. A jump of the Signaling sequenceId, not a timeout, shows a restart. One queue for stamped and
  unstamped packets was rejected, because the network can reorder the two replies too.
- **Test:** `ShortExchange.AnswersADuplicatedRequestOnce` and `StampsALateDuplicateOnlyAfterTheClientHasRestarted`. They
  replace a test that required the second reply.
- **Cost:** a request that 32 later ones have overtaken gets no reply.
- **The client:** a server of 0.6.0, or one that has lost the grant in between, still answers both copies. A client that
  receives two different replies therefore uses no transmit time for them
  (`ParentSession.UsesNoTransmitTimeOfARequestWithTwoDifferentReplies`). [A generation](request-copy-outlasts-grant.md) covers the loss of the second.
