# Silence after a revocation raised a dispute

**Found by.** Independent check of clients' records, and the sweep.

**How it showed.** tester-record/revocation_raises_false_dispute: a parent fell silent within 15 s of a harmless reload, and its clients stayed `disputed`. One that then lost its checkpoint file refused every source.

**Cause.** The followed set that a parent sends for clients of 0.6.0 counted as a cover of a contradiction.

**Fix.** A followed set that equals the served one gives no cover.

**Test.** `SilenceAfterARevocationIsNoDispute` in tests/node/revocation_test.cpp.

**Cost.** None.
