# A Sync from after a reference loss was used under an earlier reply's status

- **Found by** the sweeps: `reference-loss-at-first-lock` (45 of 1,000 seeds) and index 922683 of seed 550001.
- **Symptom.** On the standard exchange, a radio whose first set was still wide kept a false bound.
- **Cause.** Sync and Follow_Up carry no status. The client took that of the last Delay_Resp, which can precede the loss.
- **Fix.** A Sync waits for a reply to a later request, of the same epoch and with a usable class. One that left before the
  epoch's first reply is dropped, because it may precede the return of the reference.
- **Test.** `scenarios/regressions/reference-loss-at-first-lock.toml`.
- **Cost.** A Sync counts up to one exchange later. A source's set changes only at a reply anyway.
