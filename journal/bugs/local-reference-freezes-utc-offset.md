# A node on its local reference kept a parent's old UTC offset as valid

- **Found by** the independent check of recorded reads: `record/gnss_node_ignores_parents_leap_second`; and the test of the
  clients: `clients/local_reference_freezes_utc_offset`.
- **Symptom.** 37, valid, for as long as GNSS worked after a leap second.
- **Cause.** Without an offset from the feeder, the last data of a parent was repeated.
- **Fix.** That offset is not valid, as the manual says.
- **Test.** `LocalReceiver.UtcOffsetOfAParentDoesNotStayValid`.
- **Cost.** Such a node needs `--utc-offset-s` to publish UTC.
- **Rejected.** Following the parents' vote: two relays with receivers that list each other would keep an old offset valid.
