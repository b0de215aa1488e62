# A steered relay served while readers saw holdover

- **Found by** the independent check of recorded reads: `history/steered_relay_serves_before_lock`.
- **Symptom.** After a crash during a fast slew, the relay served and logged a lock 9 s before its page had one.
- **Cause.** The node judged its state without the PHC's deviation, which readers add.
- **Fix.** The node asks its output whether the PHC is within the budget too.
- **Test.** `RestartedRelayServesOnlyOnceItsPhcIsLocked`.
- **Cost.** Such a relay serves later, and announces holdover until then.
