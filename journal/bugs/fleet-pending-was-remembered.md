# "0 pending", although a node lacked its declarations

- **Found by:** Independent test of the fleet tool.
- **Symptom:** `fleet/cooling_change_is_never_applied`, `fleet/refuted_declaration_stays_after_lost_record` and
  `fleet/renamed_node_leaves_rollout`.
- **Cause:** A list of names, which grew only when a record changed, stood for the nodes' state.
- **Fix:** Each run compares the limits that a node exports with the planned ones. A node of 0.6.0 exports too few, so
  it is also pending until `--apply` has installed its present limits. A node without metrics is pending.
- **Test:** In tests/system/test_fleet_commission.py,
  `test_rollout_applies_exactly_the_nodes_that_lack_their_declarations`,
  `test_more_cooling_is_applied_to_one_link_of_a_node_at_a_time`,
  `test_refuted_links_of_one_node_survey_again_in_turn` and `test_renamed_node_keeps_or_gets_its_declarations`.
- **Cost:** Commissioned nodes of 0.6.0 are reloaded once more.
- **Rejected or wrong:** Inferring the declaration from the assumed round trip: with a window that is the survey, and
  it shows no asymmetry.
