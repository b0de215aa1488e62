# An adjustment that was cleared at an unreported link change was not in the bound

- **Found by** reading the fix for [drivers that clear the adjustment](unknown-driver-clears-adjustment.md).
- **Symptom.** With an oscillator that is 3 ppm off, the rebuilt raw time is 187 ns wrong, and no jump is reported.
- **Cause.** The daemon watched `IFF_RUNNING`, which the kernel updates up to 1 s late, and not for a bond's port. It also
  covered only the update interval in which it saw the change, although a driver clears the adjustment before or after it sets the carrier.
- **Fix.** `LinkMonitor` also reads `carrier_changes` of each physical port with that PHC, which the driver's own call increments.
  The jump covers the previous interval too, and a second jump the next one.
- **Tests.** `test_link_change_that_the_interface_flags_omit_counts_as_a_jump`, on a mock sysfs, and
  `ClearingJustBeforeOrAfterTheReportOfItsLinkChangeIsCovered`.
- **Cost.** One more system call for each port and check, and up to three times the widening at a link change.
- **Limit.** A driver that clears its adjustment without any link change gives the same inputs as one that keeps it: the kernel reports
  the last requested adjustment, and the host clock proves nothing under 0.8 µs. `AdjustmentThatIsClearedWithoutALinkChangeIsReportedAsAJump`
  stays an expected failure. A container without the port in its sysfs has only the flags.
- **Rejected, by analysis.** Covering a clearing at every update would grow the bound at the oscillator's whole error.
