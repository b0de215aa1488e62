# A late miss of the checkpoint cost a second horizon

**Found by.** The full test run.

**How it showed.** After excess drift, 3 of 16 radios with two grandmasters locked 35 to 41 s after its end.

**Cause.** Their checkpoint had a false rate. The new sets were cleared, missed it seconds later, and then had to agree for another horizon. The test had passed by timing. It failed before rules 9 and 10 too, which were the first guess.

**Fix.** If every link broke after the checkpoint and one was then cleared, the agreement of two grandmasters counts from the start of their sets. Without the second condition, one of 570 schedules gained a false bound (seed 88101, index 132).

**Test.** `test_two_grandmasters_restore_the_lock_after_excess_drift`.
