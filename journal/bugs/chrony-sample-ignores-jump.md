# A sample for chronyd ignored a possible PHC jump

- **Found by:** Independent test of the clients (`chrony_sample_ignores_phc_jump`).
- **Symptom:** After a steered PHC jumped by 300 µs under a paused daemon, one or two samples were that far off, with a
  budget of 50 µs.
- **Cause:** The output took the record's bound without the page sample's `jump_error_ns`.
- **Fix:** It covers the jump, as `libsynctree` does.
- **Test:** `ChronySample.IsWithheldIfAPossibleJumpExceedsTheBudget`.
- **Cost:** None.
