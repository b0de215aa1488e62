# A late miss of the checkpoint cost a second horizon

**Found by.** The full test run.

**How it showed.** After excess drift, 3 of 16 radios with two grandmasters locked 35 to 41 s after its end.

**Cause.** Their checkpoint had a false rate. The new sets were cleared, missed it seconds later, and then had to agree for another horizon. The test had passed by timing. It failed before rules 9 and 10 too, which were the first guess.

**Fix.** If every link broke after the checkpoint and one was then cleared, the agreement of two grandmasters counts from the start of their sets. Without the second condition, one of 570 schedules gained a false bound (seed 88101, index 132).

**Test.** `test_two_grandmasters_restore_the_lock_after_excess_drift`.

## Below a single relay

The fix covered only sources of two grandmasters. Raised rates narrow a chain's sets, so a relay with a 39 ppb step of its own cleared its only
parent after 15 s, missed the checkpoint 3 s later, and waited again. The rule now holds for any agreement. A set that misses the checkpoint
at once is adopted at the same time, a horizon after its start, and a single relay must still be confirmed.

In commissioned chain-9, seeds 101 to 106, the lock takes 16 to 21 s, against 16 to 35 s. 500 schedules of
`sweep --broken-limits --no-operations --seed 70707` report the same violations as before. The test is `regressions/late-miss-below-one-relay`.

**Open.** Of seeds 1 to 4 and 100 to 111, two still take 30 and 38 s. In seed 110, the relay adopts 7 s after it was cleared, and its child,
which has locked meanwhile, disputes that for a horizon. That is `known-failures/disputes-in-series`.
