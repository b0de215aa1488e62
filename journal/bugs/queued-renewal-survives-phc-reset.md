# A renewal from before a PHC reset was applied after it

- **Found by** the independent check of recorded reads: `record/queued_renewal_survives_phc_reset`.
- **Symptom.** A resumed grandmaster served class 6, 37 s off.
- **Cause.** A renewal carried only its expiry.
- **Fix.** It carries its time of issue, and an oscillator jump voids every earlier one.
- **Test.** `GrandmasterLease.LeaseFromBeforeAnOscillatorResetIsVoid`.
- **Cost.** Pulses give no lease for 2 s after a reset.
