# ptp4l waits for the CANCEL backoff

- **Found by** the independent test of the server fixes: `verify-server/ptp4l_waits_for_cancel_backoff`.
- **Symptom.** A server crashes and restarts during a partition of 68 s. ptp4l stays unserved for a minute after its end.
- **Cause.** The interval between [CANCELs for lost grants](ptp4l-unserved-after-server-crash.md) doubled without a limit.
- **Fix.** It stops at 16 s.
- **Test.** `GrantLimits.CancelIntervalDoublesUpToItsMaximum`, which covers only the interval's computation.
- **Cost.** A client that never returns gets about 65 CANCELs instead of 10.
