# `check-config` accepted a wander limit that allows no lock

- **Found by:** Independent test of the fixes.
- **Symptom:** A radio with `max_wander_ppb` of 50,000 or 100,000 passed with a warning, and never locked.
- **Cause:** The check counted the wander once, for the age of a page record. The bound grows at twice the limit, and
  from the last exchange.
- **Fix:** It counts twice the limit, for one exchange period more (error) or two (warning). In `simulate` on an ideal
  link at 16 Hz, 10,000 ppb locks with a peak of 4,812 ns, and 20,000 never does. The warning begins near 10,000, and
  the error near 32,000: a faster exchange with a third party might still lock below that.
- **Test:** In tests/system/test_synctreectl.py, `test_check_config_counts_the_growth_between_updates`.
- **Cost:** None.
