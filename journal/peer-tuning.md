# ptp4l and chronyd in the lab

All figures are `run`, for the radio of chain-9, with Debian's chrony 4.3 and ptp4l 3.1.1 unless
stated. The machine was a 32-core EPYC VM that other jobs kept at a load of 50 or more; the host
delayed about 0.4% of the packets. The reference is an earlier measurement of the same network in
clknetsim, 3 seeds: tuned chrony 4.9 worst 1,690 ns (RMS 500), tuned ptp4l 4.4 worst 1,433 µs.

## Result

`./run bench accuracy` at commit 1c79002, 3,600 s, seeds 1 to 10 unless stated.

| Program | Worst error | Range of the seeds' RMS |
|---|---|---|
| synctree | 417 ns | 68 to 133 ns |
| chrony 4.3 | 1,843 ns | 409 to 689 ns |
| chrony 4.9, seeds 1 to 3 | 1,412 ns | 504 to 574 ns |
| ptp4l 3.1.1, 2,100 s, sanity check off | 1,670 µs | 805 to 947 µs |
| ptp4l 4.4, seeds 1 to 3, an earlier commit | 1,482 µs | 790 to 893 µs |

Both peers agree with the reference. synctree violated `relock` on seeds 1, 4 and 7, during the
warm-up; [slew-policy.md](slew-policy.md) follows that up.

With `kernel` timestamps (seeds 1 to 3), chrony's worst was 1,612 ns. synctree's was 434 and 403 ns
on two seeds; on the third its radio first locked at 1,283 s, after the warm-up, and scored 2.9 ms.
Its median bound rose from 2.9 to 4.3 µs, so it was locked only 77 to 85% of the time and violated
`relock` on every seed.

## What the lab needed

- **Transmit timestamps for chronyd.** The first runs looked healthy, but their errors kept one sign
  for minutes. The measurement log showed daemon transmit timestamps: chronyd silently discards an
  error-queue message without `IP_PKTINFO`, which the device did not send. Fixing that alone lowered
  the worst error from 4,773 to 1,843 ns, and the RMS from about 2,400 to about 520 ns.
  A test now reads that log.
- **No clock sanity check for ptp4l.** On the loaded host, 3.1.1 reported clock jumps and reset its
  servo, which with these gains holds one frequency for 533 s. Two sets of 10 seeds reached 21 and
  144 ms. With `sanity_freq_limit 0` the worst is 1.7 ms.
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

The lead of `maxclockerror 1` was only faster settling. Seeds 1 to 5, 800 to 2,400 s:

| Change | Worst error (ns) | Mean RMS (ns) |
|---|---|---|
| **None (kept)** | 1,650 | 492 |
| `maxclockerror 0.6` | 1,877 | 554 |
| `maxclockerror 1` | 1,736 | 585 |
| `maxclockerror 2` | 2,836 | 721 |
| `maxclockerror 1` and `maxdelaydevratio 1` | 1,845 | 502 |

Another job overloaded the machine for four minutes near the end of these runs, and of the synctree,
chrony and ptp4l 3.1.1 runs under Result. The lab voided none of them.

## A ptp4l client that never asked for Sync

In the first failover test, a ptp4l 3.1.1 client selected one server and, 0.4 s later and still
UNCALIBRATED, a better one. It never requested Sync from the second, and stayed so until that
server's grandmaster failed. Its only trace at the server is Delay_Req without a grant. After 4 s of
that, the server now pauses Announce until the client times out. In a cold start of 12 clients, 5
took this path, timed out at about 14 s, and then locked.

## synctree again

At 3a39a23, with the longer first-lock wait, seeds 1 to 10 gave worst errors of 189, 262, 232, 260,
314, 242, 305, 218, 376 and 306 ns, and no violation (`run`, 3,600 s). The peers were not rerun.
