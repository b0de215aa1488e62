# One outdated Announce renewed a third party's lease

- **Found by:** the sweep with operations, `--seed 3001` index 905 and `--seed 3002` indexes 2290, 5544 and 6930.
- **Symptom:** `traceability`. Nodes were locked up to 0.4 s too long after a third party had lost its reference
  during a pause. With late duplicates, they locked again seconds after the loss.
- **Cause:** every accepted Announce of class 6 gave a whole lease. A resumed parent sends one before it reads the
  report of the loss. A copy that was more than 64 messages late counted as a restart of the parent's counter.
- **Fix:** the lease of a late Announce starts 1.5 periods after the previous one, and lasts at least 1.5 periods.
  While the lease runs, an Announce with an earlier sequenceId cannot improve the class or clear
  synchronizationUncertain. Ignoring either message altogether was rejected: at 1 Hz, one lost Announce ends the lock,
  and ptp4l restarts its counter at each new grant. A first version gave a late Announce only two periods, which lost the
  lock if every other one was missing.
- **Test:** `regressions/third-party-loss-during-pause.toml` and `regressions/late-duplicate-announce.toml`.
- **Cost:** a parent that restarts its counter and returns to class 6 at once is followed up to 1.75 s later. At 1 Hz and
  below, 1.5 periods are most of the lease, so the first rule changes little there. At 8 Hz, the 12 tolerated losses count
  for two gaps in a row together.
