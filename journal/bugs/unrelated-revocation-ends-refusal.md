# An unrelated revocation ended a refusal

**Found by.** Independent test of the fixes to revocation, before their release.

**How it showed.** verify-followups/unrelated_revocation_ends_refusal locked 506 µs off with a bound of 370 µs.

**Cause.** Any revoked checkpoint ended the refusal of a first set, whichever source had contradicted it.

**Fix.** A refused source lists the truechimers that contradicted it. All must be revoked or removed first.

**Test.** `RefusalOutlivesTheRevocationOfASourceThatAgreed` in tests/node/revocation_test.cpp.

**Cost.** A refusal that a silent parent caused needs other evidence, or the removal of that parent.

**Still open.** The list is not stored, so a restart loses it. Removing the contradicting parent (`--remove`) revokes its limits, and so still ends the refusal.
