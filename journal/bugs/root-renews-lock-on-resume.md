# A resumed root extended its lock before it read the loss of its reference

- **Found by** the sweep: `sweep/grandmaster-renews-lock-on-resume`, `sweep/local-reference-lost-in-pause`.
- **Symptom.** A grandmaster, or a node on its own receiver, was `locked` more than 2 s after the loss.
- **Cause.** Only the clients' lease waited after a pause. The page's lock did not.
- **Fix.** Until the reports of the pause have been read, the lock runs from the start of the pause or from the last pulse.
- **Tests.** The two scenarios, in `regressions/`.
- **Cost.** After a pause of over 1.5 s, the lock can return up to 200 ms later.
