# A change of parent just after the first lock cost the lock

The test of a rolling restart failed once on a loaded machine (`run`): a radio locked, its relay drained 0.06 s later, and it held over for 0.37 s with `stale_chain`.

A lease survives a change of parent only if the time that came with it was accepted. That was derived from the page's `has_locked`, which is still false in the decision that makes the first lock.
A change in the very next decision therefore dropped the lease. The test met that window only after radios began to wait for two precise paths, because it then drains at once after the last radio's lock.

The first fix counted each decision that offers a time as accepting it. **That was wrong:** the clock may refuse the offer. In 2 of 20,000 schedules (`sweep --seed 770310`, indexes 19099 and 19559),
a relay then locked to a new grandmaster on the old one's lease, and named the old one for up to 55 ms. An offer now counts only once the next decision finds that the clock has locked.

`DrainDirectlyAfterAFirstLockCostsNoLock` failed on at least 4 of its 10 boots before.
