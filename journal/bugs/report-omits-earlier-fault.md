# The report showed no fault for a violation

- **Found by:** Independent test of the pages, in a browser.
- **Symptom:** `fault-before-first-lock` had "Faults: none". Reports also had "exchanges 369.274%" and unrounded
  values.
- **Cause:** Only events undone in the last 30 s were listed, and a relock violation comes just after that.
- **Fix:** The page also lists the clock faults of the last hour, or else the last event undone. The exchange ratio is
  a multiple, and parameters have 6 digits.
- **Test:** In tests/system/test_report_page.py,
  `test_page_names_a_step_that_was_undone_long_before_and_rounds_values`.
- **Cost:** None.
