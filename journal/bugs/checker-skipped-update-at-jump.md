# The simulator did not check the update that covers a jump

- **Found by** the independent test of the PHC fixes.
- **Symptom.** A step at that update could pass unseen.
- **Cause.** Readers widen the earlier record's bound by the jump. The checker did not know that, so that side of the update was skipped.
- **Fix.** The checker gets the jump, and checks both sides as a reader sees them.
- **Test.** `regressions/phc-step-under-stopped-daemon` has such an update.
- **Cost.** None.
