# A client refused a relay that rebooted with a corrected offset

- **Found by** an independent test of the revocation: `rebooted_correction_leaves_client_unlocked`.
- **Symptom.** A relay rebooted with `delay_asymmetry_ns` corrected by 1 or 4 ms. Its only client refused it, and held over with a true bound.
- **Cause.** A client adopts a relay's step only if that relay first locked before the client's checkpoint. After a reboot, nothing
  told the client that the relay had moved, and not its grandmaster.
- **Fix.** Item 7 has the size of the correction in its reserved octet, in denials and in grants. A relay whose shift explains the
  difference counts as after a restart: it is adopted after a horizon, unless a truechimer contradicts it.
- **Rejected.** The first guess was to widen the checkpoint that finds suspects by the denial's radius. That is 256 s, so any step would pass,
  also after `reset-clock`. Widened by the shift alone, it would let a false edit unlock a client that has a healthy standby.
- **Tests.** `CorrectedOffsetTest.*` in tests/node/revocation_test.cpp. `RebootedRelayRevokesACorrectedOffset` no longer calls `adopt_suspect`.
- **Cost.** The shift is rounded up by at most 25%. A client without a standby follows a false edit at a reboot, as it does at a restart.
- **Open.** No file stores the shift: `KnownFailureSecondStartLosesTheShift`. An independent test of the daemon
  (`shift_is_lost_in_unlisted_cases`) found more cases, each with a true bound and none a regression. No fix was attempted:
  - A relay in between reboots too. It forwards the count without the shift.
  - The relay revokes again before the client adopts, for its own limit, its grandmaster's, lost files or `reset-clock`. The shift belongs to one count.
  - The reboot follows a correction by reload or restart within seconds, or loses the state file. The relay then knows no shift.
  - The client runs 0.6.0, which ignores item 7.

  `LostShiftTest.KnownFailure*` shows all but the last.

An independent test found two more refusals, both with a true bound and without a test of their own: a larger correction for the relay's second parent
(`larger_shift_of_standby_blocks_adoption`), and `reset-clock` on the relay after a reload (`reset_after_correction_is_refused`). Relaxing the check of the shift would excuse steps again.
