# A restart or a jump forgot a refuted floor

**Found by.** The design review (case 8).

**How it showed.** By reading: under a queue, a new link trusted the refuted `min_round_trip_ns` again, and a jump ended the cover.

**Cause.** The refutation and the voting restrictions existed only in the link and the source.

**Fix.** They are in the source's record. Until the next survey ends, a link that has lost its two sets covers its whole set.

**Test.** `RefutedFloorTest` in tests/node/lasting_evidence_test.cpp.

**Cost.** A restart no longer ends `floor_lowered`. A changed key or `reset-clock` does.
