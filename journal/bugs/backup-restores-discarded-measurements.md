# An old backup brought back a discarded calibration

Found while documenting backups. A state file from before `reset-clock` or a route change restored its calibration, and with it a false bound.

**Cause.** The contents of an old file are those of a current one.

**Fix.** The file stores its own inode number and creation time as `file_id`. Each save creates an inode, so a copy has another one, and so
has the newer file that a restore overwrites in place. A start takes no survey or calibration from a file that does not match, and logs
`state_file_copied`. It keeps the frequency, refusals and lowered floors, which narrow no bound. An operator who knows that the copy is current deletes the key.

**Rejected.** A counter in the checkpoint file does not outlive the reboot that usually goes with a restore. The change time also moves at a `chown`.

**Limit.** A snapshot of the whole file system, or the original file moved back, gives the very disk of a node that was switched off
at that moment. A file of 0.6.0 has no `file_id`, and must open whole.

**Tests.** `test_restored_backup_*` in tests/system/test_stored_measurements.py.

**Cost.** After a restore, or a move of the directory to another file system, the node surveys and calibrates again.
