# A roll-out removed a readdressed or unscraped radio from its only parent

- **Found by:** Independent test of the fixes to the fleet tool.
- **Symptom:** `verify-fleet/rollout_disconnects_readdressed_radio`, also with `--unscraped`: holdover with
  `no_response`.
- **Cause:** A server kept only the clients that had a scrape at their planned address.
- **Fix:** `plan` records each removed link of a node that stays in the plan. `--apply` allows its old address while
  that node has no scrape. A scrape without that parent ends the record.
- **Rejected:** Reading old samples from Prometheus, which expire.
- **Test:** In tests/system/test_fleet_commission.py, `test_server_keeps_a_former_client_until_that_is_scraped`.
- **Cost:** The server allows that address until its next installation, even if no node ever ran the earlier plan.
