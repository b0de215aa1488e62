# Late RMC sentences stepped the PHC of a grandmaster

- **Found by** the independent test of the reference fixes: `verify-reference/late_rmc_steps_phc`.
- **Symptom.** After 3 s of late sentences, the time stepped back by 1 s. Bounds held.
- **Cause.** The fix of `ts2phc-leap-second-ends-lock` gave ts2phc a step threshold at all times.
- **Fix.** The unit sets it only with `--leap-s 1`.
- **Test.** `test_unit_lets_ts2phc_step_only_for_a_leap_second`.
- **Cost.** The step remains possible while that flag is set. ts2phc has no setting that ignores an offset without ever
  stepping by it.
