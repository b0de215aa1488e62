# Gaps in the first version of refusals and revocation

**Found by.** Independent test of those fixes, before their release.

| How it showed (verify-evidence/) | Cause | Fix |
|---|---|---|
| refused_source_outvotes_after_reboot, refused-grandmaster-adopted-after-power-cycle | Only refused sources could be adopted without a checkpoint, and the healthy one, being outvoted, did not stop the timeout | Any unrefused source that disagrees prevents the adoption |
| small_step_ends_inherited_refusal, small-step-ends-inherited-refusal | Any step back was evidence | It must be at least half of the measured gap |
| silent_standby_keeps_revoked_time | A cut-off relay cannot pass on a revocation | It narrows nothing until it has a chain again |
| rebooted_relay_revokes_nothing_for_old_radio | The followed set needed a revoked checkpoint | It is also served for a horizon after the first lock |
| upgrade_drops_cover_of_revocation | The migrated cover ended at the first reply | It lasts until the checkpoint has grown over it |
| reset_clock_does_not_revoke_calibration | The command only withdrew | It revokes a source whose set rested on a calibration |
| refusal_outlives_revoked_checkpoint | A refusal outlived the false checkpoint that caused it | A source on its first set is compared anew |
| unused_parent_removal_discards_calibrations | After a reboot, every parent counted as used | The state file says which ones have answered |

**Test.** tests/node/lasting_evidence_test.cpp, tests/node/revocation_test.cpp and tests/bound/source_bank_test.cpp.

**A limit.** Removing a parent that was used discards the clients' calibrations. In one world the parent was right. In another it was wrong by less than the remaining parents' sets can show, and is removed for that reason; the calibrations have then absorbed its error for good. Packets and reload are the same in both, so keeping them gives a false bound in the second. Remove a parent while the clients' references work.
