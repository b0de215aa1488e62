# A resumed grandmaster served class 6 after its lease had expired

- **Found by** the independent check of recorded reads: `history/resumed_grandmaster_serves_expired_reference`.
- **Symptom.** Its clients were 3 µs off with bounds under 1 µs.
- **Cause.** Queued requests were answered with the snapshot from before the pause. The simulator reported the loss first,
  and so hid it.
- **Fix.** A snapshot names the timestamps that it describes, and every server thread sends no others. The simulator now
  handles packets and timeouts before the lease after a pause.
- **Test.** `scenarios/regressions/reference-loss-during-pause.toml`: 775 violations with the new order alone.
- **Cost.** A grandmaster leaves the requests of a pause unanswered.
- **Rejected.** Only the lease's expiry in the snapshot: a revocation can wait behind the requests while the lease still
  runs, as for gm-1 of that scenario.
