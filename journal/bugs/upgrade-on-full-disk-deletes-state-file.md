# An upgrade on a full disk deleted a valid 0.6.0 state file

- **Found by** an independent test of the state file, with `upgrade_on_full_disk_deletes_state_file.py` and `upgrade_matrix.py`.
- **Symptom.** A relay with three calibrated parents lost every survey, calibration and its frequency.
- **Cause.** The new format needs about 1.5 kB per parent. The overwrite of the outdated file was short, so the file was deleted,
  and the next save failed too. The file was outdated for being legacy (a regression of 2f0785c), or because a reboot cleared `is_current`.
- **Fix.** A legacy file that holds nothing discarded is first padded with spaces to the new size. If that fails, it stays.
  If `is_current` has changed, it is overwritten without the declarations and evidence, which are nearly all of the growth.
- **Rejected.** Not counting a legacy file as outdated raises no alarm, and skips an overwrite that would fit.
  Leaving the file unchanged after a reboot would give `is_current` back to the next restart.
- **Tests.** `LegacyStateFileTest.*`.
- **Cost.** Until the disk has room, the file matches any configuration and stores no refusal. `state_file_outdated` is raised meanwhile.
  `LegacyStateFileTest.KnownFailureFullDiskKeepsTheCalibrationOfACorrectedLimit` shows it.
- **Not covered.** A file of either format whose `is_current` must change is still deleted if the overwrite fails:
  on a copy-on-write file system, or if the slightly longer text crosses a block boundary. Keeping it could make the bound false.
  `LegacyStateFileTest.UnwritableFileKeepsNoCurrentRoute` shows it.
