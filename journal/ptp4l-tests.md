# Live tests with ptp4l

## Problem

`test_ptp4l_locks_fails_over_and_renews_its_grants` failed once on a loaded machine. Twelve copies
on two cores reproduced it: ptp4l kept the right parent, but was up to 72 µs out against a limit of
1 µs.

## Cause

The lab's device reads the egress time before the system call. A sender that is preempted there for
longer than the link's 20 ms floor delays the packet, as a queue would. About 0.1% of packets were
late, one by 23 ms. ptp4l passes each sample to its PI servo, which then ran at about 1,000 ppm
until the next Sync.

## Options

| Option | Failures (`run`, 12 copies on two cores) |
|---|---|
| As it was | 9 of 12 |
| `max_frequency 2000` for ptp4l, twice its oscillator's offset | 0 of 36. Chosen; limits, times and seed are unchanged |
| A higher floor | Not tried: preemption has no upper limit |
| Drop late packets in the device | Not tried: it would hide host delay from every live measurement |

## ptp4l 4.x

With 4.4-68-g0424405, 15 of the 16 ptp4l and pmc tests passed. A relay's client port failed to open,
because that version sets `SO_BINDTODEVICE` before `bind`. The device emulated the option with
`connect`, which binds an ephemeral port. It now connects after the bind, and that test passes too.
