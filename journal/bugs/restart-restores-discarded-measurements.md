# A start restored a survey or calibration that had been discarded

Found by the independent test of the operator's tools: `operator/restart_restores_discarded_floor` and
`operator/restart_restores_discarded_calibration`. After the documented discard and a reboot, a radio locked 4 ms off
with a bound under 200 µs. The design review's case 10 is the same mistake: calibrations outlived `reset-clock`, `adopt` and a PHC change.

**Cause.** The state file was a periodic snapshot, written only while locked, and restored by the parent's address alone.

**Fix.**
- The file records the declarations, and each calibration the sources that it was measured against, transitively. A start
  restores an entry only if the configuration implies them (`SavedState::restrict_to`).
- `SaveSchedule` compares the file's contents with the node's every 2 s, and an outdated file is replaced, locked or not,
  until that succeeds. So no code that discards has to remember to save. Commands reply after the write, and an exit waits for it.
- If the write fails, the file is deleted. If that fails too, `state_file_outdated` is raised.
- `reset-clock` discards all calibrations. An adoption discards those of links that are silent or disagree with the adopted time.
- A revoked source discards the calibrations measured against it. Until that was connected, a reload stored them under the new
  declarations (`verify-links/reload_relabels_withdrawn_calibration`).

**Rejected.** Restoring only on equal limits would discard every survey at commissioning. Discarding all calibrations at
every adoption or oscillator reset would unlock a node for a whole GNSS outage after a fault of its own oscillator,
which says nothing about a link. A new file version was unnecessary: the keys are additions, so 0.6.0 still reads the file.

**Tests.** `SavedStateTest`, `SaveScheduleTest` and tests/system/test_stored_measurements.py.

**Cost.** A changed clock identity, interface or timestamp mode repeats each survey. A file of 0.6.0 has no declarations
and is taken to match the configuration, because discarding its calibrations during a GNSS outage would prevent a lock.
