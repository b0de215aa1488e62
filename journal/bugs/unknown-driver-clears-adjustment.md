# An unknown driver was assumed to keep its frequency adjustment

- **Found by** the independent test against outside systems: `specs/ixgbe_link_change`.
- **Symptom.** With `steer_phc` on ixgbe, a link change left the PHC 7.5 µs off with a bound of 2.9 µs, and 60 ppm off
  with a bound of 0.8 ppm.
- **Cause.** Only i40e was known to clear its adjustment. By reading, a server also checked the carrier of only one
  interface, and only every 62.5 ms, so its clients got timestamps of the unadjusted PHC meanwhile.
- **Fix.** Every driver counts as clearing it, unless it is known not to. Each thread checks the carriers before it
  polls. `output.phc_keeps_adjustment` is the way back, and the log names it and `output.phc_resolution_ppb`, without
  which an unknown driver never opened the transmit gate.
- **Tests.** `OnlyAKnownDriverKeepsItsAdjustment` and
  `test_unknown_driver_names_the_settings_that_open_the_transmit_gate`.
  For the carrier, `test_workers_send_no_timestamp_after_a_link_change_that_the_node_has_not_seen`.
- **Cost.** On such a driver, a wider bound and one more system call for each poll. The kernel can report a carrier
  change late, so clients can still be told late.
