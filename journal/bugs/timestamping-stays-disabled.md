# Timestamping that a driver switched off stayed off

- **Found by** the independent test against outside systems: `specs/stale_hwtstamp_config`,
  `specs/low_rate_timestamps_stay_disabled`.
- **Symptom.** The node took no further measurement, in the first case across a restart too.
- **Cause.** The daemon trusted SIOCGHWTSTAMP, which stmmac and ice answer from a stored copy. It also needed 8
  missing timestamps within one interval of 2 s, which a rate of 2 Hz never gives.
- **Fix.** Missing timestamps add up across intervals. If one direction has none, the daemon repeats its request
  whatever the driver reports.
- **Test.** `test_timestamping_that_is_only_reported_as_on_is_enabled`.
- **Cost.** One request every 16 s while no timestamp arrives.
- **Rejected.** A request at every start or check: on some drivers it resets the PHC, which would end the holdover at
  each restart.
