# A copy of an Announce from before a third party's restart locked its client

- **Found by** a simulated fault schedule.
- **Symptom.** `traceability`: a relay locked for 60 ms, 9 s after its grandmaster had lost its reference and restarted.
- **Cause.** [Only an earlier sequenceId](stale-announce-renews-lease.md) was barred from improving the class. After the
  restart, a late copy is ahead of the new counter.
- **Fix.** While the lease runs, only an Announce that is 1 to 64 ahead can improve the class or clear synchronizationUncertain.
- **Test.** `regressions/duplicate-announce-after-restart.toml`.
- **Cost.** A parent whose counter jumps ahead as it returns to class 6 is followed once the lease has expired.

## Copies with a plausible sequenceId

- **Found by** sweeps that draw third parties, restarts and duplicates more often.
- **Cause.** A copy that was at most 64 ahead, or arrived after the lease, still counted. One could also advance the counter, so that
  the parent's report of a loss was dropped as delayed.
- **Fix.** `AnnounceFilter`. A better quality, or a lease after a gap that the counter does not explain, needs three Announce messages
  over 1 s, each after a reply, with no other quality between them. A jump of the counter needs its successor. Two consecutive
  worse messages count at any sequenceId.
- **Tests.** `regressions/duplicate-announce-*.toml`.
- **Cost.** Such a re-lock is 1 s later at 8 Hz, 2 s at 1 Hz, and one period below that.
- **Failed attempt.** Qualifying every first Announce delayed each first lock by 1.4 s. Without a stored set, that is not needed.
- **Limit.** In one world the parent announces class 6. In the other its messages are lost for a second, and copies of earlier ones
  arrive instead. The bytes are equal.
