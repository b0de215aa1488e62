# After the removal of a parent, a relay in holdover narrows nothing

**Found by.** Independent test of the fixes to revocation, before their release.

**How it showed.** verify-followups/parent_removal_ignores_holdover_relay: the radio's bound grew to 638 µs beside a relay with 1 µs. The bound stays true.

**Cause.** A removal is a revocation, and a relay without a chain counts as having missed it.

**Fix.** A radio's removal exempts its other parents: their sets rest only on limits that their own chains still declare. A relay's does not. Its remaining parent may have taken time from this relay, through nodes that are down now, and its replies are the same either way.

**Test.** `RelayInHoldoverStillNarrowsAfterTheRemovalOfAnother` in tests/node/revocation_test.cpp.

**Open.** The relay's case is `KnownFailureRelayIgnoresAParentInHoldoverAfterARemoval`. Its clients also discard their calibrations (`KnownFailureRemovalOfAHealthyParentDiscardsTheCalibrationOfAClient`), because nothing says whether the parent was removed for being wrong.
