# A change of parent just after the first lock cost the lock

The test of a rolling restart failed once on a loaded machine (`run`): a radio locked, its relay drained 0.06 s later, and it held over for 0.37 s with `stale_chain`.

A lease survives a change of parent only if the time that came with it was accepted. That was derived from the page's `has_locked`, which is still false in the decision that makes the first lock.
A change in the very next decision therefore dropped the lease. The test met that window only after radios began to wait for two precise paths, because it then drains at once after the last radio's lock.

The decision that sets the first time now counts as accepting it. `DrainDirectlyAfterAFirstLockCostsNoLock` failed on at least 4 of its 10 boots before.
