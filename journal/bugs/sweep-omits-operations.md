# The sweep drew nothing that operators and drivers do

- **Found by:** the independent tests of 0.6.0. Real daemons had false bounds after reloads, restarts, pauses and PHC
  resets, although a million schedules had shown two violations.
- **Cause:** a simulated node had one configuration for ever, its files vanished only with a crash, and neither
  generator placed a PHC reset or a reference loss inside a stop of the daemon. The simulator also skipped two steps
  of a real start: the check of the state file against the configuration, and that of the page against the host clock.
- **Fix:** the events `reconfigure`, `delete_files` and `restore_files`, orderly exits, a grandmaster's PHC reset, late
  duplicates and `delay_asymmetry_ns`. They come from a separate random stream, so `--no-operations` gives the earlier
  schedules. The independent generator also resets a PHC under a stopped daemon.
- **A corrected limit:** no bound can hold while a limit is false. `recovery` alone would allow 120 s after the
  correction. The checker instead follows the correction down the tree by the exchanges on the wire, about 3 s a hop.
- **Test:** `Sweep.CoversEveryOperationAndBreaksALimitOnlyByAnEdit`, `FalseEdits.*` and the file tests of `Simulator`.

## The old code

This lab was built over the `src/` of 0.6.0. Only the simulator's calls for saving and for the page were adapted, to
what that daemon did. `sweep --count 2000 --seed 3002` has 303 unsafe schedules, and none with `--no-operations`.
Each counts for the first row whose removal, with the rows above it, makes it safe:

| Removed | Schedules |
|---|---|
| Late duplicates | 0 |
| PHC resets | 226 |
| Deleted and restored files | 0 |
| Edits, where one made a limit false and was corrected | 17 |
| Edits with only true limits | 5 |
| Pauses | 55 |

Duplicates and files need more schedules: both gave finds in later code, below. A forgotten suspect needs a silent
fault, and so `--broken-limits`. There, `--count 1200 --seed 3003` has 278 unsafe schedules on 0.6.0, and 147 at 8680e79
(136 with `--no-operations`). Those were not classified.

## Finds in later code

Five sweeps of 10,000, seeds 260001 to 260005, had 44 to 64 unsafe schedules each while these were open.

| Find | About one schedule in | State |
|---|---|---|
| A covered PHC reset under a stopped daemon steps the time | 200 | Fixed |
| A drift begins in a short pause, or in that of a third party | 4,000 | Known failures `drift-begins-in-unnoticed-pause` and `third-party-drifts-in-pause` |
| A late or duplicated Announce renews a lease | 2,500 | `stale-announce-renews-lease` |
| A revocation omits `delay_asymmetry_ns` | 5,000 | `revocation-omits-declared-asymmetry` |
| A correction with lost or old files | 10,000 | `page-outlives-its-limits` |
| A resumed root renews its lock before it reads a loss | 15,000 | Fixed |
| A reset just after the first lock reads as free-running | 20,000 | Fixed |
| A reset within the drift of a long stop gives a false rate | 50,000 | Fixed |
| A reset before the first forecast; a restored page from before a reset | Seen once each | Fixed since: regressions `reset-before-first-forecast` and `restored-page-predates-reset` |

## Mistakes of the lab

- A grandmaster that ran for less than a second was never compared with its edited `max_error_ns`.
- A grandmaster's reference returned at the instant of its PHC's step back, which no feeder can report.
- The reducer turned a corrected limit into a permanently false one, because both have the same key. It now compares causes too.
- The checker missed a lock that a PHC reset ended before the next sample, and reported `early_service`. The simulator now adds a
  checked read just before each reset (`regressions/reset-ends-first-lock`).
- After a covered PHC jump, the checker's own reader rejects reads for a while. The checker took that for a relay without a parent or
  a lock, and reported `traceability` and `early_service`. It now takes both from the page, as a new reader does. The node still
  counts as unavailable (`regressions/relay-serves-while-reader-waits`).
