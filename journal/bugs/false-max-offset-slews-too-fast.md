# A false `max_offset_ppb` lets a slew exceed 100 ppm (open)

Found by the wider sweep: `--seed 260007` index 6379, and `--seed 260008` index 7013. In both, an edit had made the limit 8 to 22 times
too low, and it was still in force. The checker excuses no `slew` for a false edit.

**Cause.** `compute_safe_rates_ppb` takes the true rate to be within the declared offset. If the measured rate contradicts that, it allows
for only 30 ppm more, so that a wrong source cannot move the clock's rate far. If the measured interval still overlaps the declared one,
as just after a restart, it allows for nothing more.

**Fix.** Not attempted. **Test.** scenarios/known-failures/false-max-offset-slews-too-fast.toml.
