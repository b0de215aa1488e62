# A withdrawn limit on a ring's uplink makes the nodes below hold over

Open. Test: `test_ring_relay_withdraws_the_limit_of_its_uplink_without_a_holdover`.

`apply` changes a relay's links one at a time, and counts a peer with the condition `loop_rule` as its alternate.
After a crash of the uplink, the lease covers the time until the loop rule admits that peer. A withdrawn limit
revokes the time at once, so the relay has no bound meanwhile, and neither has a radio whose parents both follow it.

On 10 daemons in two rings (`run`), `max_correction_error_ppm = 300` on every link made the relay hold over for 86 ms,
and all 4 radios, the traced one for 136 ms. A ring of three relays lost 1 lock in one run and none in another.

| Option | Result |
|---|---|
| Wait until the peer is `usable` | It stays `loop_rule` while the uplink works, so a correction would only be delayed |
| Move the relay to its peer before the reload | Needs a way to ask a daemon for that. Not built |

The test records the order of the steps. It does not run daemons.
