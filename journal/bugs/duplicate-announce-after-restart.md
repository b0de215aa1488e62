# A copy of an Announce from before a third party's restart locked its client

- **Found by** a simulated fault schedule.
- **Symptom.** `traceability`: a relay locked for 60 ms, 9 s after its grandmaster had lost its reference and restarted.
- **Cause.** [Only an earlier sequenceId](stale-announce-renews-lease.md) was barred from improving the class. After the
  restart, a late copy is ahead of the new counter.
- **Fix.** While the lease runs, only an Announce that is 1 to 64 ahead can improve the class or clear synchronizationUncertain.
- **Test.** `regressions/duplicate-announce-after-restart.toml`.
- **Cost.** A parent whose counter jumps ahead as it returns to class 6 is followed once the lease has expired.
- **Open.** A copy that is at most 64 ahead looks like a new Announce after a loss:
  `known-failures/duplicate-announce-after-early-restart.toml`. So does one after the lease has expired (by reading).
  Requiring a second Announce would narrow both cases, but delay each re-lock; it was not tried.
