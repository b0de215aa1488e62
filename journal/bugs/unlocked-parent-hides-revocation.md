# A parent that gave no time hid its revocation

**Found by.** Independent test of the operator's procedures.

**How it showed.** tester-operator/unlocked_parent_hides_revocation: a relay's corrected limit put it over budget, and its radio stayed
locked and `proven` 1 ms off, with a bound of 0.3 ms. In ring_returns_revoked_time, a ring peer gave the revoked time back.

**Cause.** A client read the revocation count only from a reply that it could use. A restarted parent sent no count before its lock.

**Fix.** The client reads the count of every reply. Before its lock, a parent sends the count and its radius in each denial (item 7
of docs/protocol.md). Only the answer to the newest request counts, so a late duplicate revokes nothing.

**Test.** `RestartedParentRevokesBeforeItLocks` and `ParentWithARejectedClockClassRevokes` in tests/node/revocation_test.cpp.

**Rejected.** Serving before the lock breaks `early_service`. A presumed revocation in a denial would widen the clients' sets by the
radius of an unsurveyed link, with no limit broken. So a parent that has lost its files revokes only at its lock.

**Cost.** 20 bytes in such a denial. A client learns of it at its next request, within 1 s, or 4 s from a standby.
