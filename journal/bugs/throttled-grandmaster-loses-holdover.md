# A grandmaster under a CPU quota served no holdover

- **Found by** the independent test of the reference fixes: `verify-reference/throttled_grandmaster_loses_holdover`.
- **Symptom.** Running for 40 ms in every 100 ms, it answered nothing, and its bound grew by 2,000 ppb.
- **Cause.** The fix of `drift-between-pulses` waited for 50 ms without a pause.
- **Fix.** Only the last two pauses can have unread reports, and only one of over 200 ms delays the service.
- **Test.** `GrandmasterLease.HoldoverIsServedUnderACpuQuota`.
- **Cost.** Under that quota, the bound is wider by up to 400 ns.
