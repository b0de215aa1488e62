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

**Still open.** A source that returns more than half of the way, or overshoots, is accepted once the checkpoint has grown over it or is lost (`PartialReturnEndsTheRefusal`). The gap is only a lower limit of the offset and the step is uncertain too, so a stricter share would refuse true repairs. Removing a parent that was used still discards the clients' calibrations.
