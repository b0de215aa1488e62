# The old survey of a stopped parent was declared

- **Found by:** Independent test of the operator's tools.
- **Symptom:** `tester-operator/survey_of_stopped_parent_is_declared`.
- **Cause:** A parent without metrics counted as having no withdrawn limit, and a silent link's lowest round trip as a
  present one.
- **Fix:** A survey needs both ends' limits and a link that answers. A silent link confirms no pending declaration
  either.
- **Test:** In tests/system/test_fleet_commission.py, `test_survey_waits_for_the_metrics_and_replies_of_its_parent`
  and the next.
- **Cost:** Such a link needs another run of `commission`.
