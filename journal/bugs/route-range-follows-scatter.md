# A loaded link verified the wrong route, and not the right one (partly open)

Found by an independent test of [an earlier fix](load-hides-reroute.md): `verify-gnss/sweep_reroutes`, seeds 306, 391, 63 and 9, behind four
switches at 60% load in a GNSS outage. After a reroute that added 300 ns to the round trip, a radio locked 8 or 15 µs off. Without a reroute,
a crystal at 16 Hz was locked for 46 to 81% of the time, against 91 to 98% before that fix.

**Cause.** One block verified the route if its gap was below the top of the range. That moves by hundreds of nanoseconds with the scatter,
and includes an allowance for the oscillators. A route that was shorter within the range also passed.

**Fix.** A route stores the fitted gap that recurs (`FittedGaps`, `tracked_gap_ns`), and the new gaps must equal it from both sides.
A route on which no gap has recurred is verified only by another source.

**Result.** On 600 random scenarios with seeds that the design had not seen: four oscillators, 1 to 32 Hz, exponential jitter or 2 to 4 switches at
50 to 70% load. In 400, one direction shortens by 1.5 to 15 µs and the round trip changes by −300 to 1,200 ns, mostly during a load, restart or partition.

| | Before | After |
|---|---|---|
| False bounds in 400 reroutes | 79 | 14 |
| Of those, with a shortening of 8 or 15 µs | 38 | 2, both 150 ns longer |
| Mean locked ratio of the 200 without a reroute | 0.757 | 0.733 |
| The same, of 40 with a drift of 0.4 ns/s or a frequency ramp within the limits | 0.78 | 0.71 |

The other 12 shorten by 1.5 or 3 µs, and exceed the bound by up to 3.4 µs.

**Two worlds.** In one, the oscillator gains x on true time, within its limits, while a load or an outage hides that, and the route stays.
In the other, it does not, and one direction shortens by x while the other lengthens by x. All timestamps are equal, and the true times are x apart.
Timestamp errors within their limits extend that to round trips that differ by twice the tolerance.
If x is less than the width of the set, nothing need hide it, and a longer round trip has the timestamps of a standing queue.

**Failed attempts.**
- The lowest verified gap as a one-sided limit: 48 false bounds against 78 on the design's seeds. It includes the allowance, and passes a shorter route.
- One matching block instead of two: 17 of about 120 shorter routes gave a false bound, against 4 in that prototype.
- Three matching blocks, or no more tolerance for one block than for a recurring gap: at 1 Hz, more locks return late than `KnownFailureLockReturnsLateAfterLoadAtOneHertz` allows.
- Twice the tolerance for one block: 9 routes that were 150 ns longer passed, against none.
- For the lock under steady load: scaling the usual width with the exchange period, or forgetting it at a change of period, gave new false bounds.
  Counting larger blocks for the usual width gained under 0.05. A higher exchange rate while the route is unverified has not been tried.

**Open.** In scenarios/known-failures/: `shorter-route-matches-briefly`, `route-within-tolerance` and `steady-load-interrupts-calibration`.
The fix also [reopened the late lock after a restart](restart-does-not-recognize-calibrated-route.md#open-again) on a link with gamma jitter, where a route that is 300 ns longer can still pass.

**Tests.** `RouteEvidenceTest` and `LoadedRouteTest`; `route-within-scatter` and `recent-calibration-matches-longer-route` in scenarios/broken-limits/.
`RoundTripTest` kills the mutant `block_bend`.

**Cost.** The locked ratios above: in 3 more of the 200, the lock did not return in the outage. An optional key in the state file, and up to one save in 5 minutes.
