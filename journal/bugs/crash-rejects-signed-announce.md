# A restarted client dropped every signed Announce of ptp4l

- **Found by** the independent test of the reference fixes: `verify-reference/crash_rejects_signed_announce`. 0.6.0 passes.
- **Symptom.** After a crash below ptp4l 4.4 with authentication, six of six radios stayed in holdover.
- **Cause.** ptp4l restarts the sequenceId of Announce when its rate changes. Replay protection accepts that only together
  with a restart of the Sync counter.
- **Fix.** A client whose signed replies arrive without any Announce cancels its grants. The new ones restart both counters.
- **Test.** `ThirdPartyTime.RelocksIfOnlyTheCounterOfSignedAnnouncesRestarts`.
- **Cost.** Such a re-lock waits for the Announce timeout, and 1.25 s more at 8 Hz.
- **Rejected.** Accepting a restart after a grant or after a request: grants can be replayed, and requests recur.
