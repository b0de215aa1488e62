# The tree drew a chain that a node did not follow

- **Found by:** Independent test of the pages, in a browser.
- **Symptom:** A radio with an unplanned parent appeared below its planned one, and dead nodes counted as clients.
- **Cause:** An unknown parent name fell back to the plan.
- **Fix:** Parents are resolved by address. An unplanned one is an incident, and only nodes that report a parent count
  as its clients.
- **Test:** In tests/system/test_fleet_page.py, `test_tree_has_only_the_chains_and_clients_that_nodes_report`.
- **Cost:** None.
