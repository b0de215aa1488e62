# A drift that began between two pulses gave a false bound

- **Found by** `simulate`, once its pulses were at whole seconds.
- **Symptom.** 615 ns off with a bound of 72 ns, when the grandmaster was paused as the drift began.
- **Cause.** A pulse confirmed the following second. A pause delayed the report of the loss, and the holdover then
  started from a set that was made after it.
- **Fix.** With holdover limits of at most 1,000 ppb, the set grows from the pulse itself. With any limits, it covers a
  pause of over 45 ms until the queued reports are read, and the grandmaster decides again before it answers.
  The lab's losses begin at any phase again.
- **Tests.** `regressions/drift-between-pulses` (1,142 violations before), `GrandmasterLease.BoundCoversADriftThatBeginsBetweenPulses`.
- **Cost.** `bound_p99_ns` in `simulate`: 994 to 998 on `carrier` with 1% of its radios, 3,783 to 3,787 on `chain-9`.
  At 501 ppb, a radio's least slack is 13 ns.
- **Follow-up.** The sweep then found drifts in shorter pauses, and a class 6 Announce on resuming:
  `regressions/drift-begins-in-unnoticed-pause` and `third-party-drifts-in-pause`. With holdover limits over 1,000 ppb, the
  served rate now covers them, and so does the phase at a late tick; 50 instead of 47 of 1,000 schedules fail, by late
  locks. The main thread's server waits 2 ms after a pause. A real third party that announces first breaks assumption 9.
- **Failed attempt.** Growth of up to 1,000 ppb for higher limits too. In 21 of 1,500 schedules, a grandmaster then had no
  stable lock within 1,500 ns.
- **Limit.** Until the next pulse, a clock that drifts and one that does not give the same inputs. At the default
  2,000 ppb, covering both exceeds 1,500 ns in every second. Such a grandmaster's `max_error_ns` must hold for that second.
