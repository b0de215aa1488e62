# Replies to a global IPv6 address left on the wrong interface

- **Found by** reading [the fix for `parent.interface`](parent-interface-ignored.md). A unit test reproduced it.
- **Symptom.** With routes to a client on two configured interfaces, every reply took the one with the lower metric.
- **Cause.** Linux enforces the interface of IPV6_PKTINFO only for a packet without a source address.
- **Fix.** A reply omits its source address if the kernel selects that address on the request's interface, and another one on the
  preferred route. `SourceAddressCache` asks the kernel, and asks again after 1 to 10 s.
- **Test.** `TransportDeathTest.Ipv6ReplyLeavesOnItsInterfaceAlthoughAnotherRouteIsPreferred`.
- **Cost.** With `extra_interfaces`, one lookup for each such packet, and two route queries for each refresh.
- **Rejected.** Always omitting the address: clients ignore another source, and a client without a route on that interface
  would get nothing. Changing the socket's device needs CAP_NET_RAW, and loses the other interfaces' packets meanwhile.
- **Open.** Replies from an address that the kernel does not select on that interface, such as one on loopback, still follow
  the routing table. That would need a socket for each interface.
- **Failed attempt.** The first test passed without the fix: its preferred router was unreachable, so the kernel left that route.
