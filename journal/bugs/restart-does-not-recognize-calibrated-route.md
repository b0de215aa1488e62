# A restarted daemon did not recognize its own calibrated route (open again)

Found by the independent test of the core: `core/restart_does_not_recognize_calibrated_route`. On a link with jitter and no
window, half of the radios stayed in holdover after a restart in a GNSS outage.

**Cause.** The new process had to repeat the lowest round trip of the whole earlier uptime.

**First fix.** The state file marks the current route. A process that continues its clock page resumes that route at a round trip
that one exchange in 16 had on it, at most 2 µs above the lowest.
That is stricter than a running daemon, which keeps its route at any round trip, and the checkpoint guards both in the same way.

**Rejected.** A tolerance of 2 µs for every stored route, or after a power cycle. A node without a checkpoint cannot tell
its old route under more load from another route that is 1 µs longer and has any asymmetry: the round trips are the same.
After a power cycle, the node therefore still waits for its lowest round trip.

**Test.** `RouteTest.OnlyTheCurrentRouteIsSelectedAboveItsLowestRoundTrip`. **Cost.** One more write at each change of route.

## Open again

An independent test of [route verification](route-range-follows-scatter.md) ran the same script: 7 of 8 radios were unlocked after 30 s, against 0 of 8 before that change.

**Cause.** The route is still selected, but must now be verified by gaps within the tolerance, 86 ns, of its tracked gap.
Gamma jitter leaves almost no packet unqueued, so low gaps rarely repeat that closely. Some calibrations have no tracked gap at all (3 of 12).

**Failed attempts.** The script's link in `simulate`, seeds 1 to 40. The reroute comes during the restart, shortens one direction by 8 µs, and adds 300 ns to the round trip.

| Rule | Late locks, same route | False bounds, reroute |
|---|---|---|
| Before route verification changed | 4 | 25 |
| Present | 34 | 4 |
| Without a tracked gap, a block within the range verifies | 24 | 10 |
| While no new gap recurs and none is too low, a block within the range verifies | 6 | 24 |
| Blocks with an allowance of up to 3 µs can match, instead of 500 ns | 34 | 5 |

Each attempt that locked sooner also locked more often on the wrong route, so none was kept. No rule had a false bound on a route that was 600 ns longer.

**Expected failures.** `restart-on-jittery-route` in scenarios/known-failures/ for the late lock.
`RouteRecognitionTest.KnownFailureGammaJitterHidesALongerRouteAtARestart` for the remaining false bounds, which this comparison found. They are 8 µs off, and their cause was not traced.
