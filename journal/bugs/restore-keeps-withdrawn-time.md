# After the documented restore, a relay's clients kept the time of a withdrawn limit

- **Found by** an independent test of the operator's tools, with `restore_keeps_withdrawn_time_on_clients.py`.
- **Symptom.** A backup, a reload to a false `max_asymmetry_ns`, then a restore with the documented `sed`. The radio below
  stayed locked 1.5 ms off with a bound of at most 0.47 ms, in 590 of 591 reads.
- **Cause.** A file without `file_id` counted as the original. So its revocation count was trusted, and `lacks_record` was false.
- **Fix.** A file with `evidence` but no `file_id` is a copy. The deleted key only keeps its surveys and calibrations.
- **Test.** `StateFile.CopyWithoutItsFileIdIsACopyThatKeepsItsMeasurements`.
- **Cost.** Such a restore is a presumed revocation for the clients, as that of any other copy is.
