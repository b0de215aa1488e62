# A standby's recreated interface stops the relay (open)

- **Found by** the independent test of the server fixes: `verify-server/standby_interface_stops_relay`.
- **Symptom.** The relay exits, although its active parent and its radio use other interfaces.
- **Cause.** The daemon [restarts for a recreated interface](recreated-parent-interface-is-lost.md) of any parent.
- **Fix.** Not attempted.
- **Test.** `test_daemon_continues_when_the_interface_of_a_standby_is_recreated`, a strict expected failure.
