# A page or an old checkpoint file kept a time that a corrected limit had proved

- **Found by:** the sweep with operations, `--seed 260001` indexes 6944 and 9452, and a sweep with a correction in
  every schedule.
- **Symptom:** a radio was 31 µs off with a bound of 1.7 µs after its `delay_asymmetry_ns` was corrected and it had
  restarted without its state and checkpoint files. Another was 50 µs off with a bound of 23 µs after a restart on a
  checkpoint file from before its parent's correction.
- **Cause:** only those files say on which limits and floors the page rests. Without them, the page became an
  unrevoked checkpoint. An old checkpoint file of the same epoch passed for a current one, and a copied state file
  brought back counts that the clients had already seen.
- **Fix:** the checkpoint file, now of version 3, has the time of its write. A page without a current one is revoked by
  256 s, the most that a declaration can be wrong by. The unwidened set still refuses a source that has stepped. A copied
  state file gives new random counts, as a lost one does.
- **Rejected:** a new epoch, which steps the time of a node whose limits did not change; a digest of the limits on the
  page, which does not show the floors or a parent's revocation.
- **Test:** `RevocationTest.PageWithoutItsCheckpointFileProvesNoBound`, `GrandmasterPageWithoutOtherFilesProvesNoBound`,
  `RestoredCheckpointFileDoesNotNarrowTheBound` and `CopiedStateFileIsAPresumedRevocation`.
- **Cost:** a node that restarts without its checkpoint file has no useful holdover until a source answers. Its clients
  restart their sets.
- **Limit:** a page and a checkpoint file that are restored together are those of a daemon that has been down since. Like
  that daemon, the node learns of a parent's correction only from the parent's next reply.
