# A damaged key name in the state file was read as a default

- **Found by** an independent test of the daemon: `damaged_evidence_key_is_accepted`.
- **Symptom.** A relay rebooted with a corrected `max_asymmetry_ns`, and with one bit flipped in the key `limits`. Nothing was revoked,
  and its radio stayed locked 1.94 ms off with a bound of 80 µs.
- **Cause.** To make `limit_summary` optional, all keys of a source had become optional, which was a regression. The keys within `limits`
  and the four optional keys of a route had the same fault.
- **Fix.** A source, its limits and a route must have each key that every writer wrote. A missing optional key beside an unknown one is damage too.
  The daemon then logs `state_file_ignored`.
- **Rejected.** Refusing every unknown key would refuse the files of a later release after a rollback.
- **Tests.** `StateFile.RejectsEveryDamagedKeyOfASourceOrRoute` and `StateFile.AcceptsAnAddedKeyOfASourceButNoMissingOne`.
- **Cost.** None for a file of any release.
- **Not covered.** The file has no checksum, so a damaged digit passes, and a damaged optional key of the top level reads as absent.
