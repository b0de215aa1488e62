# A longer route was judged by the class, not by the link

- **Found by:** Independent test of the fleet tool.
- **Symptom:** `fleet/longer_calibrated_route_is_never_listed`. An unchanged route with a wide survey margin was
  listed as longer.
- **Cause:** The expected bound was the class's prediction.
- **Fix:** It uses the link's declared asymmetry and the recorded margin of its survey.
- **Test:** In tests/system/test_fleet_commission.py, `test_longer_route_of_a_calibrated_link_is_listed` and
  `test_wide_margin_of_a_survey_is_no_longer_route`.
- **Cost:** None.
- **Rejected or wrong:** Keeping the class's predicted slack as a minimum: a generous one hid the longer route again.
- **Review of the script,** by a developer who wrote neither version: the original judges wrongly, and its replacement is at least as strict.
  - The original's range query needs no 5 minutes of samples, and the bound from before the declaration satisfies it. It ended
    after 60 s and failed, both before and after the fix in fleet-unchanged-route-listed-as-longer.md (1 run each).
  - Without any reroute, and with 2 s before its last `commission`, it passed before that fix (2 of 2) and failed after it (1 run).
  - The replacement has the same trigger, timeout and verdict. It first waits for a scrape of the declared link on its short route,
    and never lowers the threshold. It passed after 372 s, as did its control after 345 s. With the class's prediction restored
    in `find_lengthening_ns`, it failed after 372 s (1 run each).
