# A parent was lost when its interface was created again

- **Found by:** an independent test of the operator's procedures.
- **Symptom:** operator/recreated_parent_interface_is_lost: holdover for good, with no log line.
- **Cause:** only the interfaces of `[network]` were monitored.
- **Fix:** those of the parents are too, from the start and after each reload.
- **Test:** `test_daemon_exits_when_the_interface_of_a_parent_is_created_again`.
- **Cost:** the daemon restarts, as for any other configured interface.
