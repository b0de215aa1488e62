# A restarted client could not compare its parent's limits

- **Found by** an independent test of the revocation, in 1 of 7 runs.
- **Symptom.** A parent lost its state and checkpoint files while a limit was corrected, and its client restarted. The client kept the false time.
- **Cause.** The parent's new random count equalled the old one, and no file stored the digest of its limits. No second cause showed:
  `lost_files_and_client_restart` missed the edit in 2 of 200 runs with four clients each, both with equal counts.
- **Fix.** The checkpoint file and the state file store each parent's last digest, so a restarted or rebooted client decides as a running one.
  It also keeps its calibration if the limits are unchanged.
- **Tests.** `RestartedClientNoticesAnEditWithAnEqualCount`, `RebootDuringAnEditWithAnEqualCountDiscardsTheCalibration` and
  `CalibrationOutlivesARestartDuringALossOfTheParentsFiles`. The first and the last were expected failures. The last had also checked
  the recalibration after a discard, which `ReceiverReplacesACalibrationThatALossOfTheParentsFilesDiscarded` now does.
- **Cost.** Version 5 of the checkpoint file. A client saves its state file whenever a parent's limits change.
- **Open.** A second start of the parent clears `lacks_record`. If no client has heard the first, equal counts still hide the edit:
  `KnownFailureSecondStartHidesAnEditWithAnEqualCount`. Revoking at every new digest after a start would make a tighter limit discard calibrations.
