# A reset at the end of a ramp left the grandmaster refused

**Found by.** The sweep.

**How it showed.** A relay stayed free-running for an hour after the jump that ended its own ramp.

**Cause.** The reset took the refused rate from the newest set. The jump had already restarted that set.

**Fix.** It also looks at the sets from before the restart.

**Test.** scenarios/regressions/sweep-3-26.toml.

**Cost.** None.
