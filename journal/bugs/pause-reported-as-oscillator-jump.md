# A pause was reported as an oscillator jump

- **Found by** `synctree-lab run scenarios/carrier-chaos.toml --set radio_scale=0.7` on d90c4bb.
- **Symptom.** At the end of a pause of 25 s, 2 of 33 radios logged "the oscillator moved by up to 10149 ns against the host clock",
  although the scenario moves no oscillator. One was 5,691 ns off 0.4 s later, in holdover and within its bound. The other locked after 8.2 s.
- **Causes.** Three, each with a test.
  1. The rate against the host clock was measured from whichever read began its window of 8 s, even one that a busy host had widened to 4 µs.
     That is 300 ppb, or 7.5 µs in 25 s. A window now starts at the narrowest read of a second, and is 4 to 9 s long.
     `PauseOnABusyHostIsNoJump` gave 7,560 ns in its 250th pause, and now gives none in 500.
  2. A real host's crystal drifts by as much, so the deviation must still join the bound. It is now logged as `oscillator_unverified`
     (`DriftOfTheHostClockDuringAPauseIsCoveredButNotCalledAJump`).
  3. A jump widens the set's rate to the oscillator's offset limit. The steering took that range for the whole pause, concluded that the held time was
     7 µs off, and followed the first queued exchanges. It now uses the range from before the pause.
     `CoverForAnUnverifiedJumpDoesNotMoveTheClock` gave up to 4,947 ns, and now stays within 1,000.
- **Rejected.** Keeping the links' rates when drift explains the deviation: a frequency step under a stopped daemon gives the same deviation.
