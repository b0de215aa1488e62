# ptp4l and chronyd in the lab

All figures are `run`, for the radio of chain-9, with Debian's chrony 4.3 and ptp4l 3.1.1 unless
stated. The machine was a 32-core EPYC VM that other jobs kept at a load of 50 or more; the host
delayed about 0.4% of the packets. The reference is an earlier measurement of the same network in
clknetsim, 3 seeds: tuned chrony 4.9 worst 1,690 ns (RMS 500), tuned ptp4l 4.4 worst 1,433 µs.

## What the lab needed

- **Transmit timestamps for chronyd.** The first runs looked healthy, but their errors kept one sign
  for minutes. The measurement log showed daemon transmit timestamps: chronyd silently discards an
  error-queue message without `IP_PKTINFO`, which the device did not send. Fixing that alone lowered
  the RMS of seeds 1 to 3 (300 to 900 s) from 1,237, 2,018 and 5,297 ns to 1,132, 1,367 and 713 ns.
  A test now reads that log.
- **Two ports for a ptp4l relay.** A ptp4l port either follows or serves, and a lab node has one
  address. Both ports bind it; the upstream port's host socket is connected to the parent, so the
  kernel separates the traffic. That avoids network namespaces and root.

## chronyd settings

A first screening, seeds 1 to 3, 300 to 900 s. That window still includes some settling.

| Change from the reference settings | Worst error of each seed (ns) |
|---|---|
| None | 3,818, 4,748, 1,832 |
| `maxclockerror 1` | 2,333, 1,042, 3,741 |
| `maxclockerror 0.1` | 9,079, 6,696, 4,366 |
| `maxdelaydevratio 1` | 3,346, 3,979, 6,838 |
| `maxdelaydevratio 3` | 6,268, 6,979, 5,081 |
| `corrtimeratio 3` | 5,418, 3,047, 4,271 |
| `maxdelayquant` 0.1 or 0.2 | The radio never synchronized |

The quantile filter was expected to win. Instead a relay rejected its first samples and polled only
once a second meanwhile, so each hop took minutes to start.

## A ptp4l client that never asked for Sync

In the first failover test, a ptp4l 3.1.1 client selected one server and, 0.4 s later and still
UNCALIBRATED, a better one. It never requested Sync from the second, and stayed so until that
server's grandmaster failed. Its only trace at the server is Delay_Req without a grant. After 4 s of
that, the server now pauses Announce until the client times out. In a cold start of 12 clients, 5
took this path, timed out at about 14 s, and then locked.
