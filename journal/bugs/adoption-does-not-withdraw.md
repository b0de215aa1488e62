# An adoption left false sets in the clients

**Found by.** Independent test of the operator's tools.

**How it showed.** operator/adopt_does_not_withdraw.

**Cause.** The wrong source had never become a suspect, so nothing had withdrawn it.

**Fix.** An adoption withdraws, unless the node has withdrawn since its checkpoint. A second withdrawal would restart the horizon of each client.

**Test.** `AdoptionWithdrawsSetsThatNoSuspicionHasWithdrawn` in tests/bound/source_bank_test.cpp.

**Cost.** None measured.
