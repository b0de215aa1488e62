# A second revocation restored a cut-off relay

**Found by.** Independent test of the fixes to revocation, before their release.

**How it showed.** verify-followups/second_revocation_restores_cut_off_relay with `--pause`: 665 of 792 reads were outside their bound.

**Cause.** Revoking a source advanced its `chain_time`, also past an earlier revocation that it had missed.

**Fix.** The time advances only if the source has missed none.

**Test.** `SecondRevocationDoesNotRestoreARelayThatMissedTheFirst` in tests/node/revocation_test.cpp.

**Cost.** If one reload revokes several cut-off relays, only the first may still narrow the bound.
