# A receiver's first lock waited for links that could not narrow

**Found by.** `sweep --seed 550011 --first-index 67 --count 1`: a relock took 33.5 s, and 5 s in 0.7.0.

**Cause.** A relay's PHC was reset in a GNSS outage, and its changeable routes rightly gave no lock. When the receiver returned, the first lock
waited a horizon for a parent within the budget. An uncalibrated link is at least as wide as its floor, so none could come.

**Fix.** The wait ends once every parent has voted, and each link's floor and margin exceed the budget. The relock takes 22.5 s, of which
18 s are the outage. A cold start with a declared floor takes 4 s instead of 15 s.

**Test.** scenarios/regressions/receiver-returns-after-phc-reset.toml, and the `FirstLock` tests in tests/gnss/assistance_test.cpp.

**Cost.** A wide parent that is queued for the first 4 s cannot outvote a receiver that is wrong by less than the queue. It is covered after the lock, as it was after 15 s.
Of 200 schedules with broken limits (seed 771), only index 92 changed. A radio locks to its receiver, 77 ns off, before the end of its own
`phase_step`, and the checker counts a root with that event as unhealthy. With a step of 60 s, the earlier code gets the same `traceability` violation.
