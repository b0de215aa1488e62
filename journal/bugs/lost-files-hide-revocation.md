# A parent that lost its files hid a corrected limit

**Found by.** Reading the code.

**How it showed.** A relay restarted with a wider `max_asymmetry_ns` and an empty disk. Its radio kept a false bound until its checkpoint had grown.

**Cause.** The revocation count started at 0 again, which is usually its earlier value.

**Fix.** Without a state file, the count starts at a random value from 128 on. That range is a presumed revocation, which widens the clients' bounds and keeps their calibrations. A return to 0, as after a rollback, revokes nothing; it had discarded calibrations (tester-record/relay_rollback_discards_calibrations, from an independent test).

**Test.** `LossOfAllFilesWithAWiderPathLimit` in tests/node/revocation_test.cpp, and `OnlyAKnownRevocationDiscardsACalibration` in tests/bound/source_bank_test.cpp.

**A regression of that fix.** Independent test (verify-evidence/presumed_revocation_accepts_step and presumed_revocation_steers_into_queue): the first version revoked the checkpoint in full, and a queued set replaced it. A radio slewed 250 µs away with no limit broken. Now the checkpoint is only widened by the parent's radius, and keeps its rate. The tests are `LastingEvidenceTest.ParentWithoutFiles*`.

**Rejected.** A full revocation would cost a subtree its lock in a GNSS outage, with no limit broken. A count that starts at a checksum of the limits did so too after any commissioning, and missed a return to the first limits.

**The radius was too little.** Sweeps found false bounds of 19 and 42 µs (`--seed 260015` index 8811). A presumed count also hid a known revocation that a client had not heard yet, and 1 in 128 equalled the old count. The status item now has a digest of the server's limits and a random process ID. A client revokes in full if the digest changes across a loss of the record. The client compares with the last digest that it heard, so earlier commissioning does not matter. The tests are `LossOfAllFiles*` and `controls/lost-file-hides-unheard-revocation`.

**A presumed revocation disabled the next one.** It marked the source as unused, so a correction before the next use widened nothing: 49 µs off in a sweep. It now has its own flag (`controls/correction-follows-presumed-revocation`).

**Cost.** The last six spare bytes of a signed Sync.

**Still open.** A parent of 0.6.0 sends no count. See also restarted-client-forgets-parent-digest.md.
