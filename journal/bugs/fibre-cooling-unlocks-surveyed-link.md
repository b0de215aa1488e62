# A cooling fibre unlocks a surveyed link (open)

- **Found by** the independent test of the core: `core/fibre_cooling_unlocks_surveyed_link`.
- **Symptom.** Both directions shorten by 100 ns, and the node holds over for a whole `floor_window_s`. A relay's subtree does too.
- **Cause.** A gap two timestamp errors below an earlier floor refutes the survey as a new route would, and the link has no
  floor until the next survey is complete.
- **Fix.** Not attempted.
- **Test.** `CommissioningTest.KnownFailureFibreCoolingDiscardsTheSurvey`.
