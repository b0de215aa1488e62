# An adjustment left in an unsteered PHC made the bound false

- **Found by** the independent test against outside systems: `specs/leftover_adjustment_is_cleared`.
- **Symptom.** After ptp4l or `steer_phc` had run, a link change on i40e gave errors of 100 µs with a bound of 5 µs.
- **Cause.** The daemon took the adjusted PHC for the raw oscillator, and the driver later cleared the adjustment.
- **Fix.** A relay or radio reads the adjustment at its start. If there is one, it fails reads, starts an epoch and
  clears it.
- **Test.** `test_leftover_adjustment_is_cleared_in_a_new_epoch`.
- **Cost.** One new epoch, at the first start of such a node.
- **Rejected.** Clearing it when the device is opened changes the rate under a locked page, or under a running daemon
  if a second one is started by mistake.
