# `--apply` could not install a changed oscillator limit

- **Found by:** Reading of the code.
- **Symptom:** The node stayed pending, and each roll-out ended with its refused reload.
- **Cause:** The command was not told that a change needs a restart. The documented one also replaced the file before
  any check.
- **Fix:** `SYNCTREE_ACTION` is `reload` or `restart`, and a failure names the keys. The documented command uses it,
  after `check-config`.
- **Test:** In tests/system/test_fleet_commission.py, `test_apply_is_told_if_the_change_needs_a_restart`.
- **Cost:** A restarted node holds over until it locks again.
