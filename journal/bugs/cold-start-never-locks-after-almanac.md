# A grandmaster did not lock after the almanac corrected its receiver

- **Found by** the independent test of the follow-up fixes: `verify-followups/cold_start_never_locks_after_almanac`.
- **Symptom.** After a cold start with a default leap second count, the PHC stayed 2 s off. The slew would take 11.6 days at 2 ppm.
- **Cause.** ts2phc steps only at its start, and nothing restarted it.
- **Fix.** If the node is free-running and a synchronized system clock confirms the pulse, the feeder exits, and systemd restarts
  the unit. It does so only after the PHC has agreed with a pulse, so a pending or disabled first step causes no restart loop.
  In all other cases, the log names the restart.
- **Test.** `test_feeder_exits_only_for_a_safe_step`.
- **Cost.** A feeder that runs without the packaged unit needs a supervisor that restarts its pipeline.
- **Rejected.** A step threshold: see `late-rmc-steps-phc`.
