# `reset-clock` on a relay kept its clients' calibrations

- **Found by** a review of the code.
- **Symptom.** The revocation count did not change, so calibrations from the wrong time stayed in force.
- **Cause.** The command only withdrew, as [an adoption did](adoption-keeps-clients-calibration.md).
- **Fix.** On a relay, it revokes. An oscillator reset still only withdraws, and so does the command on a grandmaster.
- **Test.** `ResetByTheOperatorRevokes`.
- **Cost.** The clients calibrate again, which needs another source, even if the time was right.
