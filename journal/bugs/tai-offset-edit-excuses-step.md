# An edit of `tai_offset_s` excused a grandmaster's step

- **Found by** an independent test of the daemon, as a lead. The test network reproduced it.
- **Symptom.** A relay rebooted with a first `tai_offset_s`, or with the edit for a leap second, while its parent stepped by 2 ms.
  Its client adopted the step, and locked with a false bound.
- **Cause.** A shift explained every difference up to its size. These edits have shifts of 101 s and 1 s, but move no time.
- **Fix.** The difference must also reach the shift, less its rounding on the wire.
- **Tests.** `EditedTaiOffset.*AtARebootExcusesNoStep`, and `ClientFollowsACorrectionAtAReboot` for a true correction.
- **Cost.** The shift of an added or removed key is only an upper limit. If such an edit at a reboot does move the time, a client without another parent
  refuses it until `synctreectl adopt`, or for an hour.
- **Open.** At a reload or restart, the node widens its own checkpoint by the shift, and accepts the step itself:
  `KnownFailureFirstDeclarationAtARestartExcusesAStep`. A narrower shift needs the offset that was in use, which no file stores. No fix was attempted.
