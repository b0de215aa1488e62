# A relay refused its grandmaster after its parent's step in an outage

- **Found by** `broken-limits/own-step-in-cut-off-ring`, which missed `relock` on 8 of 24 seeds.
- **Symptom.** While the grandmaster is down, a relay's frequency steps by 12 ppm. Its client refuses the returning grandmaster, and holds over for an hour.
- **Cause.** The stepped relay serves a set that covers both times, so the client clears it after a horizon. The near end of that wide set drifts past true time. The client
  intersects it with its checkpoint, which is left a false sliver.
- **Fix.** A relay without a grandmaster narrows nothing while the node still covers a contradiction of it. The published bound includes that cover anyway. One of the 24 seeds still misses `relock`, and was not traced.
