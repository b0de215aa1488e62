# Left moved the slider to a later time

- **Found by:** Independent test of the pages, in a browser.
- **Symptom:** After 15 s at a past moment, Left showed a later one.
- **Cause:** The focused slider kept its offset while the present advanced.
- **Fix:** Each refresh sets it from the chosen time.
- **Test:** In tests/system/test_fleet_page.py, `test_left_arrow_moves_the_slider_to_an_earlier_time_after_a_wait`.
- **Cost:** None.
