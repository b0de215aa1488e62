# Late RMC sentences stepped the PHC of a grandmaster

- **Found by** the independent test of the reference fixes: `verify-reference/late_rmc_steps_phc`.
- **Symptom.** After 3 s of late sentences, or a stall of ts2phc, the time stepped by whole seconds. Bounds held.
- **Cause.** An attempt at `ts2phc-leap-second-ends-lock` gave ts2phc a step threshold.
- **Fix.** That is undone. ts2phc has no setting that ignores an offset without ever stepping by it.
- **Test.** With the threshold, the strict expected failure of `test_ts2phc_keeps_the_lock_across_a_leap_second` passes.
- **Rejected.** A threshold only with `--leap-s 1`: that flag can stay for months.
