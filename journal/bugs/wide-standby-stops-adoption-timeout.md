# A wide standby made a refusal permanent

**Found by.** Independent check of clients' records.

**How it showed.** tester-record/wide_standby_makes_refusal_permanent and receiver_stays_refused_after_outage: a node refused its only precise source, and never locked again.

**Cause.** Any current truechimer stopped the adoption timeout, even one too wide to lock the node or to judge the suspect.

**Fix.** Only a truechimer that is usable, or that contradicts the suspect, stops it.

**Test.** `WideStandbyDoesNotStopTheAdoptionTimeout` in tests/node/lasting_evidence_test.cpp.

**Cost.** The wait is an hour, or until `adopt`. After a long outage, a repaired receiver gives the same pulses as a still wrong one beside a drifting oscillator, so it cannot be shorter.
