# The successor of a deleted page repeated an epoch

- **Found by** reading the page writer.
- **Symptom.** After a deletion, or damage to the header or the epoch, time went back with no change of `epoch`.
- **Cause.** The new page began at 0, or at the damaged value plus one.
- **Fix.** The count continues only from a record with a valid checksum. Otherwise, if the lock file or the state file shows an
  earlier run, it starts from the time since the boot in units of 10 ms, which no earlier page has reached. A grandmaster added
  its epoch to its withdrawal count at every restart, and now does so only without a checkpoint file.
- **Tests.** `SuccessorOfALostPageHasAnUnusedEpoch`, `test_page_that_is_deleted_with_its_lock_file_gets_another_epoch`.
- **Cost.** `epoch` is not 0 after a reboot. A node that has lost all of its files counts as new.
