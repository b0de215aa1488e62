# A slow ramp after a partition

All figures are `simulate`.

**How it showed.** A partition of 200 s leaves a changeable route with a set of 32 µs. A ramp of 10 ppb/s then gave a false bound for about 30 s, by up to 19 µs. 0.7.0 kept the calibration, and its bound held.

**Cause.** Each limit of the route is renewed by a proof from the edge of the set that this limit supports. Once the true rate is outside the set's rates, one edge moves away from the packets between two proofs.
At a lag of 180 ppb, one gap between unqueued packets exceeded the tolerance of 807 ns. No later packet could renew the limit, because only a renewal moves that edge back. The limit expired and
restarted lower, by 10 µs each horizon, while the opposite one rose by 400 ns a second. So the tracker took the ramp for an endless sequence of reroutes, the set regained its width, and it never emptied.
Assumption 8 excludes that sequence, but nothing checked it.

**Fix.** `RerouteDetector` fits the packets to one route of any asymmetry, within the link's rates. Only a reroute empties that polygon. If one direction empties it three times within a horizon,
two reroutes lie between them, and the link breaks by rule 2. The same direction is required so that a flapping route and a single wrong timestamp break nothing.

**A second cause.** On a verified route, a compressed set raises a limit above the calibration. The margin fell with it, so rule 10 saw no deficit. That was a regression too: 0.7.0 holds if the ramp begins 30 s into the outage.
The margin now counts a limit only up to the calibration. The proofs are unchanged, so a link is still calibrated again after a route flap, which [capping them](../last-wrong-times.md#a-ramp-on-a-changeable-route) had prevented.

Runs with a `bound` violation, of 36: nine ramps from -50 to 20 ppb/s, exponential jitter of 300 and 1,500 ns, and two seeds.

| The ramp begins | 0.7.0 | Before | With the detector | And the margin |
|---|---|---|---|---|
| 10 s before GNSS ends | 1 | 16 | 16 | 0 |
| 30 s after it | 1 | 22 | 18 | 1, by 3 ns at 1 ppb/s, as in 0.7.0 |
| 40 s after a partition of 60 s | 1 | 4 | 0 | Not run |
| 40 s after one of 200 s | 2 | 15 | 0 | Not run |

In the first row the bound is still false by up to 505 ns (0.7.0: 511 ns), until at most 10 s after the packets show the ramp. That is the stated limit of any ramp.

**Not built.** Covering the time of the route's earlier limits would widen the bound by the size of each true reroute. Keeping the detector's own rates across a restart would be faster, but a partly absorbed reroute makes them false.

**Test.** `test_own_ramp_on_a_changeable_route_keeps_the_bound`, `broken-limits/slow-ramp-after-partition`, and two in `calibration_test.cpp`.

**Independent test.** On 98 random changeable routes with queues, ECMP, restarts and longer routes, the same four violate `relock` before and after, and none `bound`. The mean `transmit_ratio` went from 0.8688 to 0.8676.
Of 266 gradual changes of the delays, 24 had a violation before and 23 have one now, each with a broken `max_asymmetry_change_ns`.
One is new: a shift of 10 µs over 2 s in a GNSS outage now counts as a break, and that radio does not lock again in the outage. Before, it did after 25 s.
The shift breaks a declared limit, but the earlier code recovered from it, so it is an open bug: `known-failures/gradual-reroute-in-gnss-outage`.
