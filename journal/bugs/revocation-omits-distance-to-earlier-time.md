# A client's bound missed its relay's corrected offset

- **Found by** the control case of rebooted-correction-is-refused.md, in the test network. Two runs of real daemons did not show it.
- **Symptom.** A relay restarted with `delay_asymmetry_ns` corrected by 1 ms. Its client was 1 ms off with a false bound while the relay
  slewed for 10 s. So was a client that rejects holdover classes, if it missed the first replies after a reload.
- **Cause.** A denial, and a reply that gives no time, revoked by the radius of the relay's present set. That set is narrow again
  after one exchange, and the client has no next set that would show how far it has moved.
- **Fix.** A denial adds the relay's revoked error. For a relay's reply, the client measures the distance on its link, and takes 256 s
  if the link has no set yet.
- **Tests.** `ClientFollowsARestartedRelay` and `ClientThatRejectsHoldoverCovers*` in tests/node/revocation_test.cpp.
- **Cost.** Until a source gives a new set, those clients' bounds are wider by the relay's revoked error: a round trip for a path limit.
