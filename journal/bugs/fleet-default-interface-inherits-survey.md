# The default interface was declared the survey of another

- **Found by:** Independent test of the operator's tools.
- **Symptom:** `tester-operator/default_interface_inherits_survey`.
- **Cause:** The running interface was compared only if the inventory's cell was not empty.
- **Fix:** It is compared with the planned one, default included. A plan without an interface needed
  [another fix](fleet-removed-interface-inherits-survey.md).
- **Rejected:** Comparing it always. A bound node of such a plan was then never commissioned.
- **Test:** In tests/system/test_fleet_commission.py,
  `test_survey_of_another_interface_is_not_declared_for_the_default_one`.
- **Cost:** None.
