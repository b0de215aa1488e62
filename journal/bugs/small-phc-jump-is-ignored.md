# A PHC jump that the host clock proved was ignored

- **Found by** the review of the fix for [small resets](small-phc-reset-is-missed.md).
- **Symptom.** A jump under 5 µs, or 0.5 ms on a grandmaster, left a false bound.
- **Cause.** Those thresholds were fixed, whatever the precision of the comparison.
- **Fix.** The threshold is the drift of both clocks since the last check, plus 0.5 µs for skew between processors. A relay or
  radio then starts an epoch. A grandmaster widens its time until a later renewal of its lease.
- **Same mistake.** The sweep found a reset of 11 µs that the growth of the bound covered after a stop of 131 s. The sets on its two
  sides proved a false rate. Every deviation over 5 µs now counts as a jump (`regressions/reset-hidden-by-growth`).
- **No forecast.** The sweep also found a page that had locked before its first forecast. Until a rate is measured, the page now
  has one for 200 ppm (`regressions/reset-before-first-forecast`).
- **Tests.** `JumpThatTheHostClockProvesIsNoticedInEveryRole`, `regressions/small-own-step-ends`.
- **Cost.** A jump of the host clock by about 1 µs costs an epoch. A restarted grandmaster's holdover includes its host's drift, if that exceeds 5 µs.
- **Failed attempts.** Only widening a relay's phase hid the change of rate that came with the jump: 8 `frequency` violations in
  `faults/small-oscillator-faults`. A new oscillator epoch on a grandmaster erased the broken link by which its clients refuse a
  wrong reference.
- **Under a stopped daemon.** The sweep found two resets that summed to 3.9 µs, which the host's crystal could also explain. After a stop
  of 0.25 s, every deviation beyond the measurement's error now joins the bound (`regressions/resets-nearly-cancel`). The rate may have
  changed with it, so a new set that is narrower than the checkpoint is not limited by the checkpoint's rate. Without that,
  `known-failures/small-own-ramp-ends-during-pause` had 52 false bounds. The cost is that a host clock that drifts by 1 µs during a stop widens
  the bound by several, and the links are measured again.
- **Limit.** In one world two resets under a stopped daemon sum to 0.5 µs. In the other the host clock is that far apart on two
  processors. The readings are equal (`known-failures/resets-cancel-within-a-read`). Likewise, a jump
  shorter than a read looks like another instant within that read.
