# One reload restarted every link of a node

- **Found by:** Independent test of the fleet tool.
- **Symptom:** `fleet/commission_restarts_all_links_at_once`: a radio with two parents held over for a survey. Waves
  did not wait for a lock either.
- **Cause:** A node always got its final configuration.
- **Fix:** If a reload would restart every usable link, a temporary configuration keeps one as it is until another has
  surveyed. After restarting a server's link, the roll-out waits for a scrape that shows it locked.
- **Test:** In tests/system/test_fleet_commission.py, `test_refuted_links_of_one_node_survey_again_in_turn` and
  `test_rollout_ends_if_a_restarted_server_does_not_lock`.
- **Cost:** Such a node needs a further run, and has the withdrawn limit on one link meanwhile; the exit status is 1.
- **Rejected or wrong:** Withdrawing one record in each run: it leaves a false value in the directory, and misses
  changes that `plan` makes.
  The first fix deferred a link only on a node that its last scrape showed locked. The script still failed in about
  one run of five, when the node had locked since (`verify-links/rollout_restarts_all_links_after_recent_lock`).
  It also kept a refuted link of a 0.6.0 node, whose declaration is unknown, and so wrote neither a minimum nor a
  window. Such a node's refuted links still restart together.
