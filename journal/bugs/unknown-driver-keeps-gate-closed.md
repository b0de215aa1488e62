# An unknown driver keeps the transmit gate closed (a limit)

- **Found by** reading the fix for [drivers that clear the adjustment](unknown-driver-clears-adjustment.md).
- **Symptom.** With `steer_phc`, the gate opens only after `phc_keeps_adjustment` and `phc_resolution_ppb` are set.
- **Cause.** The kernel reports neither property.
- **Limit.** One driver keeps its adjustment at a link change, and another clears it. Until the first link change, and at
  the read just after it, both give the same answers. The second PHC's rate is then off by its oscillator's whole error, so an open
  gate would rest on a false bound. A test at the start would have to take the link down.
- **Test.** `ClearableAdjustmentClosesTheGateBecauseAReadCannotShowItsLoss`.
