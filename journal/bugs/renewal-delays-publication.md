# A renewal delayed a publication beyond the budget

- **Found by** the sweep, seed 910001, index 4067.
- **Symptom.** A grandmaster whose page grows by 20 µs a second left `locked` for milliseconds, without a fault.
- **Cause.** A tick within 15 ms of a renewal could not publish, so the record lasted until the next tick.
- **Fix.** The grandmaster repeats such a publication when the pending record has taken effect.
- **Test.** `GrandmasterLease.RenewalDoesNotDelayTheNextPublication`.
- **Cost.** None known.
