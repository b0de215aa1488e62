# An unbound node was declared the survey of its former interface

- **Found by:** Independent test of the fixes to the fleet tool.
- **Symptom:** `verify-fleet/removed_interface_inherits_survey`: locked and `proven`, 3.0 ms off with a bound of 0.67
  ms.
- **Cause:** A plan without an interface accepted a survey of any, except that of a suspended survey, and declared it in
  an unbound configuration.
- **Fix:** The running interface is always compared with the planned one. The state lists the addresses for which an
  inventory has named an interface. At the others, `commission` plans the running one, so the configuration binds the
  interface of its surveys.
- **Rejected:** Only comparing always: a node that was bound outside the plan, as in the lab, is then never
  commissioned. Only remembering the withdrawn interfaces: such a node would still be unbound with its survey.
- **Test:** In tests/system/test_fleet_commission.py, `test_removed_interface_has_no_first_survey_declared` and
  `test_survey_of_an_unplanned_interface_is_declared_only_with_that_interface`.
- **Cost:** `plan` also parses the stored inventory.
