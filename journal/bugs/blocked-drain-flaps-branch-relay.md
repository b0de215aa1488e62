# A blocked drain made a branch relay flap

- **Found by** the independent test of the server and fleet fixes: `blocked_drain_flaps_branch_relay`.
- **Symptom.** A client of the blocked relay changed its parent twice every 20 s. It kept its lock.
- **Cause.** A regression of drain-never-ends-in-ring.md: as a standby it lost the forwarded flag, and returned after the hold-down.
- **Fix.** The server keeps the flag for a client that has had it, until it stops forwarding.
- **Test.** `BlockedDrainTest.BranchRelayChangesItsParentOnceAndReturnsAfterTheDrain`.
- **Cost.** One flag for each client. The wire format is unchanged.
- **Rejected.** A longer hold-down only slows the flapping. A new status flag would not reach 0.6.0 clients.
