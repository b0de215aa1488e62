# A replayed or foreign CANCEL evicted a standard client

- **Found by:** an independent test of the serving side.
- **Symptom:** server/replayed_cancel_evicts_standard_client and server/cancel_from_other_port. Unit tests confirmed a
  lead too: between relays that list each other, the CANCEL of one role ended the grants of the other.
- **Cause:** only a synctree client's sequenceId was checked, every ephemeral port was mapped to the server's own before
  the comparison, and both roles handled every Signaling message.
- **Fix:** a CANCEL needs the true source port of the last request, and must not precede it. ptp4l restarts its
  sequenceId, and a request can be replayed too, so the replay guard also remembers the signature of each third party's
  CANCEL. targetPortIdentity separates the roles of a synctree relay.
- **Test:** `ClientIdentity.CancelOfAStandardClientNeedsItsPortAndACurrentSequenceId`,
  `CancelFromTheServerOfARelayLeavesTheGrantsOfThatRelay`, `ReplayProtection.AcceptsACancelOfAThirdPartyOnce` and
  `GrantClientTest.IgnoresTheCancelThatItsServerSendsAsAClient`.
- **Cost:** a restarted client's identical CANCEL is dropped, and its grant becomes idle instead. The signatures do not
  outlast the process.
- **Failed attempt:** the first version compared with the last Signaling message, not the last request, so it ignored
  one of two reordered CANCEL messages. `ThirdPartyNegotiation.ServerAnswersOnlyTheFirstTlv` caught that.
