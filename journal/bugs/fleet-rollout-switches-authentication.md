# A roll-out switched authentication on some nodes only

- **Found by:** Independent test of the operator's tools.
- **Symptom:** `tester-operator/rollout_switches_authentication`: the pending nodes stayed in holdover, with exit
  status 0.
- **Cause:** Only the key's ID was compared, and a missing one counted as the planned one.
- **Fix:** A node is deferred while its mode (off, permissive or enforced) is not the planned one.
- **Test:** In tests/system/test_fleet_commission.py, `test_rollout_does_not_change_the_authentication_mode`.
- **Cost:** The operator changes the mode first, as docs/security.md describes.
