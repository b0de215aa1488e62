# A roll-out kept a false limit while another relay was down

- **Found by:** A lead from the review of fleet-rollout-restarts-first-parent.md, reproduced on real daemons.
- **Symptom:** A relay's `max_asymmetry_ns` was corrected from 60 µs to 2.1 ms while its radio's other relay was down.
  `--apply` deferred the relay, and the radio stayed locked with an error of 2.0 ms and a bound of 1.2 ms.
- **Cause:** Every change that can cost the lock waited for an unlocked alternate, although that may never lock.
  Separately, the comparison of path limits ignored every change of `delay_asymmetry_ns`, as if it were a calibration.
- **Fix:** The correction of a limit waits only for an alternate that surveys a link, checks its frequency or has just been
  reloaded. A `min_round_trip_ns` that is refuted, or below the recorded survey, is no correction. Another
  `delay_asymmetry_ns` is a withdrawal, unless it is within the running limit and comes with a narrower one.
- **Rejected:** Deferring no withdrawal. A change of `--cooling-kelvin`, or a resumed roll-out, would cost the lock again.
- **Test:** In tests/system/test_fleet_commission.py,
  `test_correction_of_a_limit_waits_only_for_an_alternate_that_is_acquiring_a_lock` and
  `test_pending_correction_of_delay_asymmetry_needs_attention`.
- **Cost:** The tool cannot tell a false limit from a precaution, so either can make such a radio hold over.
