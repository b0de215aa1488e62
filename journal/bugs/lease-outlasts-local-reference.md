# Clients stayed locked for 4.25 s after a relay's last pulse

- **Found by** reading the code, in the independent check of recorded reads.
- **Symptom.** `locked` more than 2 s after the first missing pulse, with true bounds.
- **Cause.** The relay issued whole leases until its pulse timeout.
- **Fix.** No lease lasts beyond 2.95 s after the last pulse.
- **Test.** `LocalReceiver.ClientIsUnlockedTwoSecondsAfterTheFirstMissingPulse`.
- **Cost.** One missing pulse leaves 0.95 s of the lease, so a client at 1 Hz or a long chain can hold over briefly.
