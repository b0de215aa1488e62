# A very low or high `max_offset_ppb` let a slew exceed 100 ppm

Found by the wider sweep: `--seed 260007` index 6379, `--seed 260008` index 7013, `--seed 260009` index 7787, and `--seed 4402` index 1908.

**Cause.** `compute_safe_rates_ppb` limits the true rate by the declared offset.

- In the first three, an edit had made that limit 5 to 22 times too low. The function allowed for a measured rate only 30 ppm beyond
  it, and for none while the set's rate was still wide, as after a restart.
- In the last, a true limit of 288 ppm left no rate that was safe for every possible one. The function then returned the middle of them, and
  the clock moved its rate there.

**Fix.** The clock's present rate, an earlier measurement, counts as a possible true rate if it is outside the limit. If no rate is safe,
the clock keeps its own. The cost is a slower slew in the first case, and none until the next measurement in the second.

**Again**, at `--seed 260017` index 8663: the false limit had also cut off the set's rate and the present rate, so nothing lay outside it.
While the set's rate reaches the limit, the margin of 30 ppm now extends beyond it, and a slew is that much slower
(scenarios/controls/false-max-offset-hides-rate.toml).

**Wrong guess.** The first three were at first listed as a mere consequence of a false declaration.

**Tests.** scenarios/controls/false-max-offset-slews-too-fast.toml and scenarios/regressions/no-safe-rate-after-restart.toml.

**Open.** With a wander limit of 100 ppm no rate is ever safe, so the clock keeps its first rate and loses its lock. An independent test found
that (`first_lock_keeps_wrong_rate`); the earlier code lost the lock too, more slowly. Leaving the wander out of the test did not help.
The known failure is `wander-limit-of-100-ppm`.
