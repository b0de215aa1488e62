# A standby's recreated interface stopped the relay

- **Found by** the independent test of the server fixes: `verify-server/standby_interface_stops_relay`.
- **Symptom.** The relay exits, although its active parent and its radio use other interfaces.
- **Cause.** The daemon [restarts for a recreated interface](recreated-parent-interface-is-lost.md) of any parent.
- **Fix.** The daemon gives the new index to the parent's session, which keeps its measurements. An interface of
  `extra_interfaces` had the same effect, and gets the same fix. Only `network.interface` still needs a restart.
- **Tests.** `test_daemon_continues_when_the_interface_of_a_standby_is_recreated`,
  `test_parent_is_used_again_after_its_interface_is_recreated`.
- **Cost.** None.
- **Rejected.** A plain reload: it would count the parent as removed, and fail while another parent's interface is absent.
