# A small PHC reset, or one under a stopped daemon, gave a false bound

- **Found by** the independent test against outside systems: `specs/phc_reset_while_paused`,
  `specs/phc_reset_while_down`, `specs/igb_second_link_flap`, `scenarios/phc-reset-while-paused`,
  `scenarios/phc-reset-while-crashed`.
- **Symptom.** Reads were 0.3 to 1 ms off with a bound of 3 µs, and the node then disputed its healthy parent for up
  to an hour.
- **Cause.** The check against the host clock tolerated 0.5 ms plus 200 ppm of the time since the daemon ran, and a
  jump within that joined neither the bound nor the epoch.
- **Fix.** The daemon measures the rate between the two clocks and publishes a forecast of their offset. A deviation
  over 5 µs that no drift explains is a reset. One that drift may explain joins the bound, at any age, until a record
  that covers it is in force. The forecast follows the old end of the page, so earlier libraries still read the page,
  with the old check.
- **Tests.** `OscillatorMonitorTest`, `regressions/small-phc-resets`, and two former known failures:
  `fault-ends-during-pause` and `own-ramp-ends-during-pause`.
- **Cost.** Under a stopped daemon, a host crystal that drifts more than the declared oscillator widens the bound. A
  jump of the host clock by over 5 µs costs an epoch.
- **Failed attempt.** The first version covered jumps of 2 to 20 µs under a running daemon instead of starting an
  epoch. In `faults/small-oscillator-faults`, a jump of 4 µs came with a change of rate. Covering it restarted the
  links, which hid that change, and 16 nodes missed their lock. It also let time step back within an epoch.
- **Rejected.** A fixed threshold at every age: two healthy crystals would end the holdover of a stopped daemon within
  a minute.
