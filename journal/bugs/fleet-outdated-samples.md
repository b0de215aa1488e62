# Status believed samples of the last five minutes

- **Found by:** Independent test of the fleet tool.
- **Symptom:** `fleet/stale_metrics_are_reported_healthy`, `fleet/stalled_prometheus_is_reported_healthy` and
  `fleet/ended_fault_stays_an_incident`.
- **Cause:** Prometheus ends no series across its restart or while it cannot write.
- **Fix:** Only a node's last scrape counts, and only for three scrape intervals. `commission` had the same mistake.
- **Test:** In tests/system/test_fleet_monitoring.py, the two tests of a restart of Prometheus, and
  `test_scrape_is_outdated_after_three_intervals`.
- **Cost:** Each snapshot also selects `up` of every node.
- **Rejected or wrong:** A fixed age: an existing Prometheus may scrape once a minute. Comparing sample times across
  parallel queries: a scrape that ends between two would read as a failure.
