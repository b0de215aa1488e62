# A purge left the feeders' unit links

- **Found by** the independent test of the operator's tools: `operator/purge_leaves_feeder_links`.
- **Symptom.** After a later installation, ts2phc started at the next boot.
- **Cause.** postrm named only synctreed.service.
- **Fix.** It removes the links of all three units.
- **Test.** `test_purge_empties_a_mounted_state_directory_and_removes_every_unit_link`.
- **Cost.** None.
