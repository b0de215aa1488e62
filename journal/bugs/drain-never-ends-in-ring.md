# `drain` timed out in a ring

- **Found by** the independent check of recorded reads: `tester-record/drain_never_ends_in_ring`.
- **Symptom.** The client's only alternate followed that client, although it had another usable parent.
- **Cause.** A descendant's label never passes the loop rule, and nothing asked the descendant to move.
- **Fix.** A relay that only the loop rule keeps on a draining parent sets the draining flag for its active relay clients. A relay that has left a draining
  parent neither prefers nor weights it for a hold-down, so that the edge can reverse. The loop rule is unchanged.
- **Test.** `RingDrainTest`.
- **Cost.** After `undrain`, a relay returns no sooner than 20 s after it left. A descendant is still listed as `usable`: labels do not tell it from any
  deeper relay. The request stops at a relay of release 0.7.0 without an alternate of its own.
- **Rejected.** Setting the flag for every client: the blocked parent would see its own request on its alternate, and standard clients would get class 165.
- **Later.** The request stopped at a relay with one parent. Forwarding every drain there would have moved the subtree of each such relay at each drain, so the status now marks a
  forwarded one, and a relay without another leased source passes on only that. Tests: `DrainPassesARelayWithOneParent` and `RelayWithOneParentDoesNotPassOnItsParentsOwnDrain`.
