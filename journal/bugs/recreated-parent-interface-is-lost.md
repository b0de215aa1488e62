# A parent was lost when its interface was created again

- **Found by:** an independent test of the operator's procedures.
- **Symptom:** operator/recreated_parent_interface_is_lost: holdover for good, with no log line.
- **Cause:** only the interfaces of `[network]` were monitored.
- **Fix:** those of the parents are too, from the start and after each reload.
- **Test:** `test_parent_is_used_again_after_its_interface_is_recreated`.
- **Cost:** none. The first fix [restarted the daemon](standby-interface-stops-relay.md).
