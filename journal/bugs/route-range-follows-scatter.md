# A loaded link verifies the wrong route, and not the right one (open)

Found by an independent test of [an earlier fix](load-hides-reroute.md): `verify-gnss/sweep_reroutes`, seeds 306, 391, 63 and 9, behind four
switches at 60% load in a GNSS outage. After a reroute that added 300 ns to the round trip, a radio locked 8 or 15 µs off. Without a reroute,
a crystal at 16 Hz was locked for 46 to 81% of the time, against 91 to 98% before that fix. Seeds 306 and 63 are regressions of that fix, which
stays because it lowered the false bounds of 310 reroutes from 72 to 8.

**Cause.** A block verifies the route if its gap is below the top of the range, which moves by hundreds of nanoseconds with the scatter.
A gap also includes an allowance for the oscillators, which grows when a survey ends and the exchange rate falls.

**A partial fix.** A route stores its lowest verified gap (`tracked_gap_ns`), and a block must reach it.
Of 400 random reroutes under load, 78 gave a false bound before, and 48 do now.

**Failed attempts.** Each improved the lock, but gave new false bounds: scaling the usual width with the exchange period (14 or more),
and forgetting it at a change of period together with accepting a block during which the set was wide (2; the latter alone 1).

**Tests.** `LoadedRouteTest`; `route-within-scatter` and `recent-calibration-matches-longer-route` in scenarios/broken-limits/;
`steady-load-interrupts-calibration` in scenarios/known-failures/. `RoundTripTest` kills the mutant `block_bend`.
