# An unrelated revocation ended a refusal

**Found by.** Independent test of the fixes to revocation, before their release.

**How it showed.** verify-followups/unrelated_revocation_ends_refusal locked 506 µs off with a bound of 370 µs.

**Cause.** Any revoked checkpoint ended the refusal of a first set, whichever source had contradicted it.

**Fix.** A refused source lists the truechimers that contradicted it. All must be revoked first.

**Test.** `RefusalOutlivesTheRevocationOfASourceThatAgreed` in tests/node/revocation_test.cpp.

**Cost.** A refusal that a silent parent caused needs other evidence, or the removal of that parent.

**Two gaps in that fix.** A restart lost the list, and an empty list counted as "all revoked". A removal counted as a revocation, although a correct parent is removed too (`--remove`). Now a restart makes every other source that has answered an opponent, an unknown list ends nothing, and the removal of an opponent clears the stored `is_first_set`. The tests are `SilentOpponentTest.*`. After the removal of a wrong parent, the right one needs `synctreectl adopt`, or an hour.
