# A replayed Announce hid a third party's reference loss

- **Found by** the independent test of the server: `server/replayed_announce_hides_reference_loss`.
- **Symptom.** With authentication, copies of one class 6 Announce kept a radio locked, 26 µs off with a bound of 3 µs.
- **Cause.** The replay check skipped Announce, and the client accepted a repeated sequenceId.
- **Fix.** The client ignores a duplicate. A signed Announce must advance in timestamp or sequenceId, until a fresh Sync shows
  that the sender's counters restarted.
- **Tests.** `RepeatedAnnounceDoesNotRenewTheLease`, `AnnounceOfAThirdPartyMustAdvanceUnlessItsSyncHasRestarted`.
- **Cost.** After a restart of a signing ptp4l, its Announce counts from its first Follow_Up on.
- **Rejected.** Accepting any sequenceId after a timeout, or after two consecutive ones: a recording passes both.
- **Limit.** ptp4l sends a zero timestamp, so after a wrap of the counter a recorded Announce has the bytes of a new one.
  No receiver can tell these two worlds apart: in one, ptp4l stays at class 6; in the other, it loses its reference, and an
  attacker replaces each Announce with the recorded one of that sequenceId. The signature covers no address, so another
  client's stream serves too.
- **Also rejected.** Believing a stale Announce of a worse class: it does not stop an attacker who drops packets, and one
  recorded message could then end a lock at any time. A signed management query would give a nonce, but G.8275.2 requires no
  parent to answer one.
