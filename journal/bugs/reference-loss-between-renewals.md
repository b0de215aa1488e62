# A reference loss between two renewals gave clients a false bound or a falseticker

- **Found by** an independent record check (`reference_glitch_between_renewals`, `unreported_loss_makes_grandmaster_falseticker`).
- **Symptom.** After a drift of 990 ppb for 0.85 s and its return, radios in a standing queue were locked, 1,139 ns off with a bound
  of 906 ns. Without a queue, the link's set emptied and the grandmaster became a falseticker.
- **Cause.** The grandmaster widened its served set by `max_steering_ppb`, but its clients' links kept the `[oscillator]` limits.
- **Fix.** The status carries a confirmed radius, in bytes that were 0. A client widens each timestamp's constraint by the served
  set's excess over it. If every reply of the link was unconfirmed, as with `reference renew`, the composition omits that excess.
- **Tests.** `ReferenceGlitch.LossAndReturnBetweenRenewalsLeaveTrueBoundsInAQueue`, `GrandmasterLease.UnreportedLossWithinTheSteeringLimitBreaksNoLink`.
- **Cost.** With `reference renew`, only the exchanges just after a call narrow a link. Confirmed pulses cost nothing.
  An independent test of the fix measured a relay's bound of 186 to 206 ns instead of 159 to 169, with a renewal each second. A client that starts 40 s
  into one long lease at 30 ppb locks after 12 s instead of 1 (`long_lease_delays_late_client`, `KnownFailureClientThatStartsDuringALongLeaseLocksLate`).
- **Failed attempts.** Widening both the samples and the composition counted the growth twice, and
  `BoundCoversDriftSinceTheLastConfirmation` failed. Widening from each pulse on with `holdover_budget_ns` left up to 4 ns more slack than
  `ChainLimitsTest` allows, and failed at least three fault scenario tests.
- **Open.** With `holdover_budget_ns`, a drift before the next pulse is due can still break the link
  (`KnownFailureDriftBetweenPulsesBreaksTheLinkDespiteAHoldoverBudget`). Release 0.6.0 neither sends nor reads the radius, and for 15 s after
  a revocation a followed set occupies its bytes. A clock that returns to another phase within `max_error_ns` is still a step for the link.
  `KnownFailureLossAndReturn12SecondsAfterARevocationLeaveAFalseBound` shows the case of a revocation: an error up to 1,873 ns beyond
  the bound, which was still false 39 s after the loss. With a reload in place of its restart, that schedule gave only oscillator faults.
