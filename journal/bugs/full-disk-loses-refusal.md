# A full disk lost a refusal

- **Found by** the independent test of the operator's tools: `full_disk_loses_refusal`.
- **Symptom.** The only grandmaster was refused while the disk was full. After the repair and a reboot, the node locked 1 s off.
- **Cause.** The deletion of an outdated state file counted as a save, so there was no retry and no alarm. It also destroyed stored refusals.
- **Fix.** Only a save ends the retries and `state_file_outdated`. A state with a refusal or a lowered floor overwrites the file in place.
- **Tests.** `test_overwritten_file_raises_an_alarm_until_it_is_saved_again` and
  `test_outdated_file_with_evidence_is_overwritten_if_no_file_can_be_created`.
- **Cost.** Until the next save, a backup of the overwritten file that is copied back in place is not recognized as a copy.
- **Limit.** If no block can be written until the reboot, the refusal is lost. The alarm lasts until then.
