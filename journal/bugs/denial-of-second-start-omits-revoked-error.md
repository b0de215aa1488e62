# The denials of a second start omitted the revoked error

- **Found by** an independent test of the daemon: `denial_omits_shift_after_second_start`.
- **Symptom.** A client was down while its relay rebooted with `delay_asymmetry_ns` corrected by 2 ms, and returned while the relay restarted
  without its grandmaster. It was 1.95 ms off with a false bound for 9 s.
- **Cause.** A revocation without a checkpoint left `revoked_error_ns` at 0, and a denial adds 256 s only before the first lock.
  `reset-clock` had the same fault.
- **Fix.** Both set `revoked_error_ns`, which the checkpoint file stores, to 256 s.
- **Rejected.** The edit's own error and shift: after a reboot, the round trip and the holdover that the old time rested on are unknown.
- **Tests.** `MissedRevocationTest.DenialCovers*`.
- **Cost.** Such a client has a bound of 256 s until it accepts a source, as has one that hears the first denials.
- **Open.** The next revocation replaces the error, so a client that missed both covers only the last:
  `KnownFailureDenialCoversOnlyTheLastRevocation`. Keeping it would give every client 256 s at each later edit by restart.

**A second test** of that fix (`denial_omits_error_after_another_boot`) found that a further reboot, or a restart before the first lock, lost the error again:
a client was 19.9 ms off with a bound of 4 ms. The state file has the revocation's count but not its error, so `recover_bank` now takes the largest.
A client that missed the revocation has a bound of 256 s until it accepts a source. The test is `MissedRevocationTest.DenialCoversAnEditBeforeAnEarlierReboot`.
