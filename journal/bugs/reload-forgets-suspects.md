# A reload forgot suspects

**Found by.** Independent tests of the operator's tools.

**How it showed.** operator/reload_drops_suspect, operator/reload_revives_refused_grandmaster, operator/reload_lets_refused_relays_outvote, operator/reload_ends_first_lock_dispute.

**Cause.** An edited parent became a new source with an empty record. Before a first lock, its opponent was then the only voter.

**Fix.** A new source takes over the record of its address, and the refusal of a removed parent waits for its return. An outvoted source that is left alone waits for a horizon.

**Test.** tests/node/lasting_evidence_test.cpp; `BriefSilenceDoesNotDecideAFirstLock` in tests/bound/source_bank_test.cpp.

**Cost.** A first lock comes 15 s later after one of two disagreeing parents is stopped.
