# A lease outlasted a suspend of the grandmaster's host

- **Found by** reading, as a lead of the independent test against outside systems. It was reproduced in virtual time only.
- **Symptom.** With a PHC that runs through a suspend, class 6 for the rest of the lease, after hours without steering.
- **Cause.** The lease is on the timer clock, which stops.
- **Fix.** Time that only the oscillator has counted shortens the lease.
- **Test.** `GrandmasterLease.ExpiresDuringASuspendThatOnlyThePhcCounts`.
- **Cost.** None.
