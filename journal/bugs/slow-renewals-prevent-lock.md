# Infrequent renewals kept surveyed clients from locking

- **Found by** the independent test of the reference fixes: `verify-reference/slow_renewals_prevent_lock`. 0.6.0 passes.
- **Symptom.** With `reference renew` every 3 s, a surveyed radio stayed free-running.
- **Cause.** A gap of over 2 s can hide a loss and a return of the reference, so each such renewal started an oscillator epoch.
- **Fix.** After two such gaps in a row, the served wander includes `max_steering_ppb`, which makes further epochs unnecessary.
  60 prompt renewals in a row restore the declared limits.
- **Test.** `GrandmasterLease.InfrequentRenewalsWidenTheLimitsInsteadOfRestarting`.
- **Cost.** The clients' links restart once at each of the two changes.
- **Rejected.** Only omitting the epoch: clients would keep sets that hidden steering has falsified.
