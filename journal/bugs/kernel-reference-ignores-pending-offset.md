# The kernel source ignored the PLL's pending offset

- **Found by** the independent test against outside systems: `specs/kernel_reference_ignores_pending_offset`.
- **Symptom.** With systemd-timesyncd, class 6 at 300 ms off with a bound of 20 ms.
- **Cause.** That program resets `maxerror` while the kernel still slews.
- **Fix.** `offset` is added to `maxerror`.
- **Test.** `KernelStatus.AddsTheOffsetThatThePllHasNotRemovedYet`.
- **Cost.** ntpd's offset counts twice.
