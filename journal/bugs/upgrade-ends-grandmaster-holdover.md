# An upgrade from 0.6.0 ended a grandmaster's holdover

- **Found by** the independent test of the PHC fixes: `verify-phc/upgrade_ends_grandmaster_holdover`.
- **Symptom.** The grandmaster and its tree had a bound of 256 s until the reference returned.
- **Cause.** Its old state file has only default values, so it counted as lost, and its time as revoked.
- **Fix.** A state that was read from such a file is marked.
- **Test.** `test_upgraded_grandmaster_keeps_its_holdover_bound`.
- **Cost.** None.
