# The end of an undetected fault costs the lock (open)

**Found by.** Independent simulation, and the sweeps.

**How it showed.** scenarios/ended-ramp-unlocks-for-an-hour and known-failures/fault-before-first-lock: holdover for an hour, within the bound. scenarios/radio-below-ramping-relay: no lock during the ramp, and for 30.4 s after it.

**Cause.** The relay's timestamps depend only on the difference of two clocks. A grandmaster that ramps and steps back gives the same ones as a relay that drifts and a grandmaster that then steps wrong. A relay whose early step ends gives the same ones as a step of its grandmaster. A rule that locks in one world has a false bound in the other. A link to a relay beyond its drift limit proves nothing during the ramp.

**Fix.** None for the first two; `adopt` or a second grandmaster ends the holdover. The third scenario now passes, because a reset no longer waits out a break from before it.

**Test.** Expected failures with ceilings, and the twin `StepThatCancelsTheDriftOfEveryOscillatorIsRefused`, in tests/node/wrong_source_test.cpp; scenarios/regressions/radio-below-ramping-relay.toml.

**Two grandmasters.** Two that disagree cost the lock for the same reason, because the packets show only their difference. A second one that first answers 1 s ahead looks like a first one that was always 1 s behind (`IsDisputedByALaterGrandmasterWhicheverIsWrong`). One that ramps within the relays' drift limits looks like the other ramping the opposite way (known-failures/grandmasters-drift-apart). Stop or repair the wrong one, or add a third.

**Rejected options.** An older checkpoint agrees with the end of the ramp, but also with every step of that size.
