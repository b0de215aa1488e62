# The documented recovery from a restored `.utc` file failed after the first start

- **Found by** an independent test of the state file, with `configured_offset_does_not_clear_restored_utc_file.py`.
- **Symptom.** After one start on a restored file, configuring its offset left `utc_offset_unknown` raised at every start.
- **Cause.** That start stores the offset as unknown, and configuring the stored value keeps the flag. The manual said only "or configure it".
- **Fix.** The manual now says to configure it before the first start, or else to delete the file too.
  The code is unchanged: the same flag marks an offset that may have missed a leap second. So the script, which deletes nothing, still gets no lock.
- **Test.** `test_restored_offset_locks_once_it_is_configured` follows both documented procedures.
- **Cost.** None.
