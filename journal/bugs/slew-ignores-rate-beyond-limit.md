# A fast slew ignored a rate beyond the declared limit

**Found by.** The checker, once its excuses were narrower.

**How it showed.** A radio whose oscillator had stepped to 29 ppm, against a declared 27.5, corrected its time at 101.5 ppm.

**Cause.** The slew policy clamped the measured rate to `max_offset_ppb`.

**Fix.** A rate outside that range is allowed for as well.

**Test.** scenarios/regressions/sweep-3-1261.toml.

**Cost.** Such a slew is up to 30 ppm slower. Using only the measured rate failed `AnyTargetChangesTheErrorByAtMost100Ppm`, because the source may be the faulty one.
