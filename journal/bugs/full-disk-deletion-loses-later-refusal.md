# On a full disk, a deletion lost a later refusal

- **Found by** the independent test of [the earlier fix](full-disk-loses-refusal.md): `full_disk_deletion_loses_later_refusal`.
- **Symptom.** After a refusal and a reboot, both on a full disk, the node locked 1 s off.
- **Cause.** Only a state with a refusal was written in place. The withdrawal before the refusal, or a reload, deleted the file,
  and the deletion freed no usable block.
- **Fix.** Every outdated file is overwritten in place, and deleted only if that fails.
- **Test.** `test_outdated_file_without_evidence_keeps_its_block_for_a_later_refusal`.
- **Cost.** `state_file_outdated` lasts until the disk has room, even where a deletion would have made some. Until then,
  a backup that is copied over the file is not recognized as a copy.
- **Limit.** Without a file, or on a full copy-on-write file system, no block can be written, and a reboot loses the refusal.
