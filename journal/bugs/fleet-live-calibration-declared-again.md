# A discarded calibration was recorded again from the running node

- **Found by:** Independent test of the fixes.
- **Symptom:** `verify-links/commission_redeclares_discarded_calibration`: after a grandmaster's `max_error_ns` was
  raised, the second `commission --apply` declared the old result.
- **Cause:** The first fix checked only the limits in force. A link keeps its best calibration until it restarts.
- **Fix:** `plan` marks the links below a loosened limit. `--apply` reloads each once without
  `max_asymmetry_change_ns`, while its node follows the receiver, and only a scrape of that clears the mark.
- **Test:** In tests/system/test_fleet_commission.py,
  `test_link_calibrates_from_the_start_after_a_limit_above_it_is_withdrawn`.
- **Cost:** Two more runs of `commission`. The link has no calibration between them.
