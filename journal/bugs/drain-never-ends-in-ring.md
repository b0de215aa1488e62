# `drain` timed out in a ring

- **Found by** the independent check of recorded reads: `tester-record/drain_never_ends_in_ring`.
- **Symptom.** The client's only alternate followed that client, although it had another usable parent.
- **Cause.** A descendant's label never passes the loop rule, and nothing asked the descendant to move.
- **Fix.** A relay that only the loop rule keeps on a draining parent sets the draining flag for its active relay clients. A relay that has left a draining
  parent neither prefers nor weights it for a hold-down, so that the edge can reverse. The loop rule is unchanged.
- **Test.** `RingDrainTest`.
- **Cost.** After `undrain`, a relay returns no sooner than 20 s after it left. A descendant is still listed as `usable`: labels do not tell it from any
  deeper relay. The request stops at a relay without an alternate of its own, and at one of release 0.6.0.
- **Rejected.** Setting the flag for every client: the blocked parent would see its own request on its alternate, and standard clients would get class 165.
- **Open.** `drain_stops_at_single_parent_relay`, with the expected failure `KnownFailureDrainStopsAtARelayWithOneParent`. Not attempted: a relay cannot tell a forwarded
  flag from its parent's own, so forwarding without an alternate would move the subtree of every single-parent relay at each drain. A fix needs another flag in the status.
