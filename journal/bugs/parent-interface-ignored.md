# `parent.interface` was ignored with a specific address

- **Found by:** an independent test of the serving side.
- **Symptom:** server/parent_interface_ignored: requests left by the preferred route, so the declared limits described
  another path.
- **Cause:** PKTINFO was sent only from a wildcard address or with several interfaces.
- **Fix:** it is sent whenever the destination names an interface. A probe showed that this does nothing for IPv6: with
  a source address, Linux takes the route of the lowest metric whatever the interface. That configuration is refused.
- **Test:** the second port of `TransportTest.MatchesTimestampsBesideSendsOnADeletedInterface`, and the table of errors
  in `daemon_config_test.cpp`.
- **Cost:** such an IPv6 node needs `network.address = "::"`, or `network.interface` alone.
