# A restart forgot suspects and covers

**Found by.** Independent tests of the core and of the operator's tools, and the design review (cases 6 and 9).

**How it showed.** A node locked up to 1 s off with a narrow bound: operator/restart_drops_suspects, operator/restart_drops_inherited_cover, operator/deleted_page_drops_suspects, core/steered_restart_forgets_suspect, core/deleted_checkpoint_file_is_not_restored.

**Cause.** The checkpoint file was used whole or not at all. Other oscillator limits, a missing page or a lagging epoch discarded it, and the page's covering set became the checkpoint. It held no covers, was written to a deleted inode, and did not exist on a grandmaster, whose withdrawal count restarted.

**Fix.** Version 2 stores each source's whole record. Sets are converted to new limits. A record that does not belong to the page still gives its evidence. A disputed page without a record refuses every source. The file is opened for each write, and written before a change or a jump is published. Without any stored withdrawal count, a start draws one, which a client misses with a probability of 1/256.

**Test.** tests/node/lasting_evidence_test.cpp; tests/linux/checkpoint_file_test.cpp, with a file that 0.6.0 wrote. The layout of 0.5.0 is the same by its source.

**Cost.** About 850 bytes for each source instead of 112. 0.6.0 ignores a version 2 file, so a rollback during a dispute forgets the suspects.
