# An unchanged route was listed as longer around its calibration

- **Found by:** Tracing an intermittent failure of `fleet/longer_calibrated_route_is_never_listed`.
- **Symptom:** Seconds after a link was calibrated, `commission` listed it as longer, and `--accept-longer-routes`
  discarded its survey and calibration.
- **Cause:** The lowest bound of the last 5 minutes was compared with the planned limits, although it had been measured
  under the wider limits from before the calibration.
- **Fix:** The comparison uses the running limits, and omits a link whose limits have changed in those 5 minutes.
- **Rejected or wrong:** Suspecting the daemon's calibration. The script was wrong too: the link's bound is wide until its
  route is verified, which ended the script's wait of 5 minutes at once. It then passed through this bug, and failed if no scrape
  fell between its two runs of `commission`. It must wait for a narrow bound under the declared calibration before it lengthens the route.
- **Test:** In tests/system/test_fleet_commission.py, `test_bound_from_before_a_calibration_is_no_longer_route`.
- **Cost:** One more range query. A longer route is listed no earlier than 5 minutes after a reload that changes the link.
