# Overflow moves on

Twelve relays in a ring have 40 slots each, and each radio lists two neighbours. When one relay failed at 90% load, 28 of 432 radios stayed
unlocked beside free slots. The neighbour drained its radios, but those without a standby grant asked the next relay as standbys, which it may deny
without draining. All figures are `simulate`.

A complete assignment needs each of nine relays to pass radios to the next. So a request must travel nine hops, and the free slots must travel back,
each hop with the acquisition of a new link, which takes about 1.2 s.

| Version | At 90% load, seed 7701 |
|---|---|
| Before | 28 radios never lock |
| A radio on a draining parent asks the others as an active client; new clients are not drained; both for 60 s at most | 11 never lock |
| An overflow distance gives the moves a direction | All lock, in 31.4 s |
| A forwarded overflow ends after 1.25 s instead of 2 s, and the hold-down refuses only the next server's radios | 24.3 s; 12.9 to 29.0 s on five other seeds |
| A server without standbys counts a denial at once, and a forwarded overflow flags all radios within 0.5 s instead of 2 s | 23.9 s; 7.7 to 27.8 s on seven other seeds |

The last three rows have the failure at 50 s instead of 150 s. At 80% load, the fourth took 7.8 to 10.8 s on five seeds.

- The failed relay has two neighbours, so two waves run towards each other. Without a direction, slots moved either way, and the exemption of new clients then
  blocked the way back. Two full servers could also keep each other draining, hence the 60 s.
- The direction could be inferred from which overflow began first, with no change on the wire. The ramp of the flag blurs that order. Not built.
- With distances, the first run lost 10 s while the satisfied wave retreated, at 2 s a hop and a hold-down of 3 s. We first blamed the 10 s for which a moving radio may hold two slots.
- A ring of full servers counts the distance up to 31, where it ends.

Every radio of a draining server is asked to move, even if one slot is missing, so a radio changes its parent up to seven times. It stays locked through them.
Flagging only as many radios as are denied would cause fewer changes, but some of those have no other parent, so it needs a slower search. Not built.

## Independent test

Eight to twelve relays with 20 slots each, at 90 to 98% load after the failures (`simulate`, one or two seeds each). Every radio locked again:

| Network | Longest re-lock, s |
|---|---|
| Ring; with 5% or 10% loss; in the standard exchange | 10.4; 11.1; 8.3 |
| Ring with two failures, 5 s apart | 8.0 |
| Mesh with two or three parents; with 5% loss; also with two failures | 7.8; 6.7; 4.2 |
| Mesh in which one relay returns and another fails | 8.8 |
| Ring that is limited by `max_exchange_rate_hz`, so that all radios are at 2 Hz | 25.2 |

When both neighbours of one relay failed, exactly the 12 radios for which no assignment exists stayed unlocked.
