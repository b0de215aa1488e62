# A restarted daemon did not recognize its own calibrated route

Found by the independent test of the core: `core/restart_does_not_recognize_calibrated_route`. On a link with jitter and no
window, half of the radios stayed in holdover after a restart in a GNSS outage.

**Cause.** The new process had to repeat the lowest round trip of the whole earlier uptime.

**Fix.** The state file marks the current route. A process that continues its clock page resumes that route at a round trip
that one exchange in 16 had on it, at most 2 µs above the lowest.
That is stricter than a running daemon, which keeps its route at any round trip, and the checkpoint guards both in the same way.

**Rejected.** A tolerance of 2 µs for every stored route, or after a power cycle. A node without a checkpoint cannot tell
its old route under more load from another route that is 1 µs longer and has any asymmetry: the round trips are the same.
After a power cycle, the node therefore still waits for its lowest round trip.

**Test.** `RouteTest.OnlyTheCurrentRouteIsSelectedAboveItsLowestRoundTrip`. **Cost.** One more write at each change of route.
