# A signed ptp4l standby stayed unusable

- **Found by** a field test with ptp4l 4.4.
- **Symptom.** After the standby restarted, about one radio in ten cancelled and renewed its grants for minutes.
- **Cause.** A client restarts ptp4l's counters by CANCEL when replay protection rejects its Announce. The timer ran until an Announce was
  *accepted*, which at a standby's rate takes longer than the timer, and each CANCEL restarted that qualification.
- **Fix.** Any Announce that passes replay protection stops the timer.
- **Test.** `SignedStandbyIsUsableAgainAfterItsRestart`.
