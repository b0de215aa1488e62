# The CPU time of a full-size live run

**Problem.** Release 0.5.0 needed 25.5 of 32 cores for carrier, and the target was 22. All figures are `run`, on
EPYC (Zen 5) VMs whose hosts have other tenants.
