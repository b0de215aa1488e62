# A 0.6.0 state file matched any configuration until the upgraded node locked

- **Found by** an independent test of the operator's tools, with `legacy_state_file_outlives_upgrade.py`.
- **Symptom.** A radio was upgraded while its parent was unreachable, and then restarted with a corrected `floor_window_s`.
  The old survey returned: 4 ms off with a bound of 0.12 ms, in 491 of 491 reads.
- **Cause.** The file got its declarations only at a periodic save, which needs a lock.
- **Fix.** A legacy file is outdated from the start, so the first poll replaces it. That includes one without measurements,
  which records no limits either.
- **Test.** `SaveScheduleTest.LegacyFileGetsItsDeclarationsWithoutALock`.
- **Cost.** If that save fails, `state_file_outdated` is raised; see [upgrade-on-full-disk-deletes-state-file.md](upgrade-on-full-disk-deletes-state-file.md).
