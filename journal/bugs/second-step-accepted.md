# A step soon after a re-lock was accepted

**Found by.** Independent simulation.

**How it showed.** scenarios/second-step-accepted and scenarios/second-step-over-budget. The same happened after any outage.

**Cause.** For a horizon after a re-lock, the checkpoint is still the old, wide one.

**Fix.** While the checkpoint is older than usual, a new set must also agree with the source's last set, aged by a horizon each way.

**Test.** `StepSoonAfterARevertedStepIsRefused`, restored; `StepSoonAfterAnOutageIsRefused`; scenarios/regressions/step-after-reverted-step.toml.

**Cost.** A step of the node's own oscillator in that time is refused too, as it is later.

**Failed attempts.** Using that set whenever it was narrower than the checkpoint failed regressions/withdrawal-after-slow-ramp: a ramp squeezes the set to a false sliver.
