# A removed source's false time stayed in the bound

**Found by.** Independent test of the operator's procedures.

**How it showed.** tester-operator/removed_source_keeps_false_bound: after a wrong receiver was removed, a radio stayed 1 ms off with a
bound of 0.5 ms. Its only source had a bound of 2 ms.

**Cause.** A removal widened the checkpoint by the path's error alone. It also withdraws the source's error limit, by an unknown amount.

**Fix.** A revoked checkpoint covers the set of every truechimer, silent or not, so it narrows none of them.

**Test.** `RemovedParentWasWrongByMoreThanItsPathAllows` in tests/node/revocation_test.cpp.

**Limit.** If no other source has a set, the bound rests on the removed source's error limit until one answers.
