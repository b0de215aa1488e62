# An upgrade after a rollback ended a grandmaster's holdover

- **Listed** in the known issues after [the fix for the first upgrade](upgrade-ends-grandmaster-holdover.md).
- **Symptom.** A bound of 256 s until the reference returned.
- **Cause.** A 0.6.0 grandmaster updates the page but not the checkpoint file, which therefore counted as a restored copy.
- **Fix.** A grandmaster ignores that file's age if a release up to 0.6.0 wrote the page last.
- **Test.** `test_grandmaster_keeps_its_holdover_bound_through_a_second_upgrade`.
- **Cost.** As at the first upgrade, a limit that was corrected under 0.6.0 is not revoked.
