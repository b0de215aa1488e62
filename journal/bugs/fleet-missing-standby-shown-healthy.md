# A standby that the node lacked was shown as healthy

- **Found by:** Independent test of the operator's tools.
- **Symptom:** `tester-operator/missing_standby_is_reported_healthy`.
- **Cause:** A snapshot selected only the sources with a bad condition, so an absent one counted as usable.
- **Fix:** The query of the alarms, which `serve` runs in the background, also lists the configured parents. A missing
  one is an `unplanned` incident.
- **Test:** In tests/system/test_fleet_monitoring.py, `test_missing_standby_is_an_incident`.
- **Cost:** That query returns one series for each link.
