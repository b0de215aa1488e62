# A roll-out kept the survey of a former interface on one link

- **Found by:** Independent test of the fixes to the fleet tool.
- **Symptom:** `verify-fleet/restart_retains_survey_of_old_interface`: that link was `proven` and 3 ms off.
- **Cause:** One link kept its running limits to keep the lock, whatever had suspended its survey.
- **Fix:** No link is retained across a restart of the daemon, or after a change of interface at either end.
- **Test:** In tests/system/test_fleet_commission.py, `test_no_link_retains_the_survey_of_another_interface`.
- **Cost:** A node holds over for one survey if all its parents change their interfaces in one plan.
