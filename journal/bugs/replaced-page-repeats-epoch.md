# A page for another oscillator repeated the epoch

- **Found by** the independent test of the operator's tools: `operator/enabling_steer_phc_restarts_epoch`.
- **Symptom.** After `steer_phc` was set, a locked radio was free-running and stepped, with `epoch` still 0. A bond's change
  of PHC did the same.
- **Cause.** Every new page began at epoch 0.
- **Fix.** A page that replaces an intact one of this boot begins at the next epoch.
- **Test.** `WriterOnAnotherOscillatorRetiresThePage`.
- **Cost.** None.
- **Rejected.** Continuing the old time: a free PHC is seconds from TAI, and may step only before an epoch's first lock.
