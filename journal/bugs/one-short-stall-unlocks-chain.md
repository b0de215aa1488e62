# One short stall unlocked a chain

- **Found by** the independent test of the PHC fixes: `verify-phc/one_short_stall_unlocks_chain`.
- **Symptom.** Eight relays stall together for 190 ms, and the radio's state flaps for seconds. 0.6.0 passes.
- **Cause.** Each hop deducts the stall from every lease for 3.35 to 6.7 s.
- **Fix.** The sum of the recent pauses travels with the lease. A relay deducts it only from a lease that was issued
  before its own last pause ended, plus 200 ms. Later leases reach the radio whole.
- **Tests.** `SimultaneousShortPauseOfAChainKeepsTheLock`; `ShortPausesDownAChainDoNotExtendItsLease` for the sum.
- **Cost.** A flag and the last octet of the expiry in the status item. An earlier relay drops the sum, and so does as 0.6.0 did.
- **Rejected, by analysis.** Deducting only a relay's own pause from those leases lets pauses in top-down order add up.
  Ignoring those leases needs no field, but eight busy relays would pass almost none. A longer status item would move
  every link's floor.
