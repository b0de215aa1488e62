# A power cycle or an oscillator reset cleared a lone suspect

**Found by.** Independent simulation, and the design review (case 7).

**How it showed.** scenarios/power-cycle-below-stepped-grandmaster: locked 100 µs off with a bound of 146 ns.

**Cause.** Before a first lock, a lone source is its own majority. Nothing on the disk named a suspect.

**Fix.** The state file keeps refusals, and a majority does not end one. Evidence, `adopt`, the adoption timeout and `reset-clock` work without a checkpoint.

**Test.** tests/node/lasting_evidence_test.cpp; scenarios/regressions/power-cycle-below-stepped-grandmaster.toml.

**Cost.** If the fault was the node's own, or is repaired while the node is off, a node with one grandmaster is free-running for an hour or until `adopt`. A refusal in the last 2 s before a power cut is lost.

**Failed attempts.** Taking the vote from a refused source would let its opponent lock alone, although either may be wrong, so it still votes. With the first version, a relay whose own ramp ended in a reset had no evidence left against its refusal. The rate survives a reset, and now counts.
