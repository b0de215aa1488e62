# A step behind one third-party relay was adopted

- **Found by** reading the code, in the independent check of the clients' record.
- **Symptom.** The time of a radio's only parent stepped by 1 ms. The radio adopted it, and its bound excluded true time.
- **Cause.** The parent counted as a witness, like a synctree relay that checks its grandmaster against its own oscillator.
- **Fix.** A third-party relay has a lock age of 0, so it counts only as its grandmaster.
- **Test.** `ThirdPartyTime.StepOfASingleRelayNeedsTheAdoptCommand`.
- **Cost.** Below such relays of one grandmaster, a step of the node's own oscillator needs `synctreectl adopt`, or an hour.
