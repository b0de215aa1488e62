# A rebooted parent's denial revoked nothing, or too little

**Found by.** Independent test of the revocation in a denial.

**How it showed.** verify-detect/denial_revocation_cases: with `--reboot --partition`, a radio held over 996 us off with a bound of 128 us.
With `--offset --reboot`, it was 4 ms off with a bound of 275 us until its relay locked. In grandmaster_denial_cases `--reboot`, its
bound was 131 us, below the grandmaster's new `max_error_ns` of 2 ms.

**Cause.** A relay without time left the count out of its status. The denial's radius was that of the present set: 0 without one,
and without the correction's size if no checkpoint had been widened by it.

**Fix.** The status always has the count. Before the first lock of an epoch, the radius includes the largest error of any declaration,
256 s, as for a page without its checkpoint file.

**Test.** `RebootedRelayRevokesWithoutASource`, `RebootedGrandmasterRevokesWithoutItsReference` and `RebootedRelayRevokesACorrectedOffset`
in tests/node/revocation_test.cpp.

**Rejected.** The size of the edit as the radius. The state file has neither the floor nor the holdover duration that it depends on,
a second reboot would lose it, and a second edit before the lock changes no count.

**Cost.** After a reboot with a widened limit, or a relay's `reset-clock`, clients have a bound of 256 s until a truechimer gives a new set.
With a standby, the test network's client is locked 2 s later. A reboot without an edit costs nothing.

**Open.** Each has a `KnownFailure` test in the same file. That of the last removes item 7 from the packets of a present client:
- A parent that has lost its files revokes only at its lock.
- 0.6.0 stored no limits, so an edit in the upgrading restart revokes nothing (`--upgrade`).
- A removed source stays in the bound until another answers.
- A 0.6.0 client ignores item 7 (`--old-radio --standby`).
