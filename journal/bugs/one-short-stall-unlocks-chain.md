# One short stall unlocks a chain (open)

- **Found by** the independent test of the PHC fixes: `verify-phc/one_short_stall_unlocks_chain`.
- **Symptom.** Eight relays stall together for 190 ms, and the radio's state flaps for seconds. 0.6.0 passes.
- **Cause.** Each hop deducts the stall from every lease for 3.35 to 6.7 s.
- **Fix.** Not attempted.
- **Test.** `SimultaneousShortPauseOfAChainKeepsTheLock`, an expected failure.
- **Rejected, by analysis.** A lease does not tell a relay whether the pauses above it overlapped its own. Deducting only from
  leases issued during the pause lets pauses in top-down order add up again. A shorter window only shortens the flapping.
