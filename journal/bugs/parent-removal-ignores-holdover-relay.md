# After the removal of a parent, a relay in holdover narrows nothing

**Found by.** Independent test of the fixes to revocation, before their release.

**How it showed.** verify-followups/parent_removal_ignores_holdover_relay: the radio's bound grew to 638 µs beside a relay with 1 µs. The bound stays true.

**Cause.** A removal is a revocation, and a relay without a chain counts as having missed it.

**Fix.** None yet. Exempting removals is unsound: the remaining relay's time may have come through the removed one.

**Test.** `KnownFailureParentRemovalIgnoresARelayInHoldover` in tests/node/revocation_test.cpp, which also shows the recovery.
