# The demo ended without warning, and named a deleted log

- **Found by:** Independent test of the pages, in a browser.
- **Symptom:** Killing a relay of the demo.
- **Cause:** The lab ends when a daemon exits unexpectedly, and the demo removed its directory.
- **Fix:** The terminal and the page say so beforehand, and a failed run keeps the lab's output.
- **Test:** In tests/system/test_fleet_live.py, `test_demo_says_that_a_killed_daemon_ends_it_and_keeps_the_log`.
- **Cost:** None.
