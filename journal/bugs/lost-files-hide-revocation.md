# A parent that lost its files hid a corrected limit

**Found by.** Reading the code.

**How it showed.** A relay restarted with a wider `max_asymmetry_ns` and an empty disk. Its radio kept a false bound until its checkpoint had grown.

**Cause.** The revocation count started at 0 again, which is usually its earlier value.

**Fix.** Without a state file, the count starts at a random value from 128 on. That range is a presumed revocation, which widens the clients' bounds and keeps their calibrations. A return to 0, as after a rollback, revokes nothing; it had discarded calibrations (tester-record/relay_rollback_discards_calibrations, from an independent test).

**Test.** `LossOfAllFilesWithAWiderPathLimit` in tests/node/revocation_test.cpp, and `OnlyAKnownRevocationDiscardsACalibration` in tests/bound/source_bank_test.cpp.

**A regression of that fix.** Independent test (verify-evidence/presumed_revocation_accepts_step and presumed_revocation_steers_into_queue): the first version revoked the checkpoint in full, and a queued set replaced it. A radio slewed 250 µs away with no limit broken. Now the checkpoint is only widened by the parent's radius, and keeps its rate. The tests are `LastingEvidenceTest.ParentWithoutFiles*`.

**Rejected.** A full revocation would cost a subtree its lock in a GNSS outage, with no limit broken. A count that starts at a checksum of the limits did so too after any commissioning, and missed a return to the first limits.

**Still open.** Calibrations, rates and cut-off standbys that rest on the corrected limit, equal counts (1 in 128), and a parent of 0.6.0, which sends no count.
