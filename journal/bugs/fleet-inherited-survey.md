# A node inherited the survey of its address

- **Found by:** Independent test of the fleet tool.
- **Symptom:** `fleet/readdressed_node_inherits_survey`: a radio was locked and proven at 12 times its bound.
- **Cause:** A record had only the two addresses and the class, and outlasted its link.
- **Fix:** commissioning.json has each node's premises. A survey whose link leaves the plan, or whose node has another
  name, is suspended. `commission` resumes it only if the node still runs with that declaration, unrefuted.
- **Test:** In tests/system/test_fleet_commission.py, `test_node_does_not_inherit_the_survey_of_its_address` and
  `test_released_plan_directory_opens_whole_and_its_records_are_verified`.
- **Cost:** commissioning.json has version 2. After a renaming, `commission` must run before the configurations are
  installed.
- **Rejected or wrong:** Deleting such records: one mistaken plan would cost every link a survey. Keeping a survey
  across a renaming: a new node at an old address looks the same. Suspending every record of version 1: the first plan
  after an upgrade would withdraw all declarations from the configurations.
