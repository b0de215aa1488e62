# `plan` omitted the growth between lease renewals

- **Found by:** Independent test of the operator's tools.
- **Symptom:** `tester-operator/plan_omits_growth_between_renewals`: with `reference renew` every second, a
  grandmaster's bound peaked at 2,341 ns, and 40 ns was predicted.
- **Cause:** An earlier fix made the bound grow by `max_steering_ppb` between renewals. A plan could neither show nor
  declare that.
- **Fix:** A class can declare `max_steering_ppb`, which is a premise of calibrations. `plan` reports the growth of
  each grandmaster, and the radios that it puts over budget. `bound_ns`, which the script reads, stays the prediction
  for a feeder: one configuration serves both kinds of renewal, so no single figure is right.
- **Rejected:** Adding the growth to every bound. Plans with a feeder would be 2 µs too wide, and get false findings.
- **Test:** In tests/system/test_fleet_plan.py,
  `test_plan_reports_the_growth_between_renewals_and_declares_its_limit`.
- **Cost:** None.
