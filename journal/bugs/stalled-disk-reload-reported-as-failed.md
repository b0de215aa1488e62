# On a stalled disk, an applied reload looked like a failed one

- **Found by:** Review of the fix that confirms a reload after the state file is saved.
- **Symptom:** With fsync delayed by 12 s, `synctreectl reload` printed only a timeout, although the new limit was in
  force. The manual said that a failed reload changes nothing.
- **Cause:** The reply awaits the save, and `synctreectl` waits for 5 s.
- **Fix:** After a timeout, the message says that the command may have taken effect. No client can know the outcome,
  because a paused daemon is equally silent. The exit status stays 1.
- **Rejected:** Confirming before the save, because a power loss could then restore a withdrawn measurement.
- **Test:** `test_reload_that_times_out_on_a_stalled_disk_is_reported_as_unconfirmed` in tests/system/test_daemon.py.
- **Cost:** None.
