# A steered node without room for its output's peak never locked

- **Found by** the independent test of the PHC fixes: `steered_relay_never_serves` and `steered_radio_stays_free_running`.
  Both are regressions of [the fix for flapping](steered-state-flaps.md).
- **Symptom.** On i40e, a relay whose crystal was 72 ppm off never served. A radio with a link bound over 85% of the budget stayed free-running.
- **Cause.** The peak of the clearing error also counted against the first lock, which starts bounded time and service.
- **Fix.** The peak counts only once readers have seen a lock of the process and epoch. Readers add the present clearing error themselves,
  so that lock is within the budget too. The fallback to holdover without a lock is deleted.
- **Rejected.** Serving without a lock that readers can see: a relay must serve nothing before it has locked.
- **Tests.** `RelayWhoseOutputPeaksOverTheBudgetServesWithoutFlapping` and `OutputErrorDoesNotKeepABoundNearTheBudgetFreeRunning`.
- **Cost.** Such a node locks briefly after each start or reset, and then holds over. Its third-party clients see a holdover class.
  A shorter steering interval would lower the peak, but was not tried.
