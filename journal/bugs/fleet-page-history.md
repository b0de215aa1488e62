# The history hid gaps and changed its past

- **Found by:** Independent test of the pages, in a browser.
- **Symptom:** A line crossed a time without data, one peak read 10, 3 and 12, and a focused chart stopped.
- **Cause:** Points were instant samples at steps that moved with the present, and a redraw would have lost the focus.
- **Fix:** Each point is the peak of a fixed step, a step without a scrape interrupts the line, and a new chart takes
  over the focus and cursor.
- **Test:** In tests/system/test_fleet_page.py, `test_history_has_a_gap_without_scrapes_and_updates_while_focused`.
- **Cost:** The chart uses two new series, so it starts at the upgrade.
