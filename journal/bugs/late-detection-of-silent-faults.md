# A silent fault that the packets prove is noticed late or never (open)

- **Found by** independent simulation and the sweeps: `scenarios/late-step-detection`, `scenarios/late-step-detection-in-burst`
  and `scenarios/excess-drift`.
- **Symptom.** The oracle detects a step 30 s before the first relay does. In a burst, a node is locked 4,255 ns off with a bound
  of 1,220 ns. On 0.6.0, 675 of 16,000 schedules of `sweep --broken-limits --seed 550002` have a detectable `bound` violation.
- **Cause.** Not traced.
- **Fix.** Not attempted, except for [jumps of the node's own PHC](small-phc-reset-is-missed.md).
- **Test.** Expected failures: seed 20017 of `test_bound_covers_a_step_that_bursts_hide`, and in scenarios/known-failures/,
  `late-step-detection-in-burst`, `excess-drift` and `small-grandmaster-frequency-step`.
