# A purge failed if the state directory was a mount point

- **Found by** the independent test of the packages: `packages/purge_fails_on_state_mount`.
- **Symptom.** `apt purge` exited with 100 at each attempt.
- **Cause.** postrm removed the directory itself under `set -e`.
- **Fix.** It empties the directory, and tolerates the failure to remove it.
- **Test.** `test_purge_empties_a_mounted_state_directory_and_removes_every_unit_link`.
- **Cost.** None.
