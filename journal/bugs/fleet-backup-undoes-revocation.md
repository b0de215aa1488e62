# A restored backup undid revocations

- **Found by:** Independent test of the link keys.
- **Symptom:** After `plan-link-keys.json` or the whole directory was restored from before a revocation, `apply` made the stolen keys valid again and exited with 0. Without the file, `plan` and `keys` generated another root key.
- **Cause:** The generations were stored only in that file. A digest shows that a node differs from the plan, but not which of the two is older.
- **Fix:** `plan-link-keys-checksum` ties the file to the directory. Each server's key file names the latest revocation of itself or a present or removed peer, the daemon exports that, and `apply` refuses a directory that lacks it. A rotation is accepted, because it ends every earlier key.
- **Rejected:** A counter or a time, which a new revocation in the restored directory would overtake. One ID for the whole fleet, which would change every key file at each revocation. A series for each generation, which grows with relays times revocations under a covering prefix.
- **Test:** In tests/system/test_fleet_key_changes.py, `test_lost_or_outdated_root_key_file_is_refused` and `test_restored_directory_undoes_no_revocation`.
- **Cost:** One line in a server's key file, and one series. A revocation that no running server has is not noticed, and nor is one that precedes a revocation which the restored directory has repeated. During the rotation, the stolen keys are valid until their root key is dropped.
