# Three pulses qualified a receiver that had stopped

- **Found by** reading the code, in the independent check of the clients' record.
- **Symptom.** 2 s after the last of three pulses, a radio left its healthy parent for the receiver.
- **Cause.** The 4 s of qualification included the 2.5 s timeout after the last pulse.
- **Fix.** Qualification counts only the time until the next pulse is due.
- **Test.** `LocalReceiver.StoppedReceiverDoesNotQualify`.
- **Cost.** None for a receiver that keeps sending.
