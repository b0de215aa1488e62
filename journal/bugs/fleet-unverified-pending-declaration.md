# A pending declaration was applied without a check

- **Found by:** Independent test of the fleet tool.
- **Symptom:** `fleet/pending_declaration_is_false` installed 7.4 ms on a path of 4.2 ms.
  `fleet/pending_calibration_applied_without_receiver` cost the lock.
- **Cause:** The conditions were tested only when the record was made.
- **Fix:** Each run compares a record with the link's present round trips, and each reload is selected from metrics
  that are fetched again during a long roll-out.
- **Test:** In tests/system/test_fleet_commission.py, `test_pending_declaration_is_verified_before_it_is_applied` and
  `test_pending_calibration_waits_for_the_receiver`.
- **Cost:** A link that is down stays pending.
