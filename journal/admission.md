# Admission by measured load

All figures are `run`, on the shared virtual machine of [packet I/O](packet-io.md).

## The problem

`max_clients` was the only limit. One core served 2,000 standard clients, so the default of 4,096
granted them and completed 58% of the exchanges at 3,500. Setting it to the measured capacity was no
cure: with 5,000 admitted and 10,000 offered, the denials took the last 6% of the core, and grantees
lost 4% of their exchanges.

## Options

- **A fixed limit on packets per second** is wrong on other hardware and with authentication. Not
  built.
- **Deny while the thread is busy** admits everyone who asks within one measurement interval, which
  is what a failover causes. It also ignores standbys. Not built.
- **Wall-clock busy time** would deny service whenever the host is busy. Not built.
- **Granted work against measured capacity** ships. Grants are summed in work units at their full
  rate: 1 for a receive, 6 for a send and 1 for a transmit timestamp, from a profile with about 1.0,
  7.8 and 1.4 µs. The thread divides completed units by its own CPU time. A flood adds to both, so
  it changes the estimate little. `simulate` has no measurement and thus no limit.

## The headroom

`./run bench capacity overload --clients 5000`. The relay stayed locked in every trial.

The first default was 85%. Of 20 trials, 7 completed under 99.9% of the exchanges, the worst 83%.
The cost of a short exchange varies between 9 and 15 µs on this machine, and because denied clients
retry, admission follows the cheapest seconds. The generator counts a cancelled grant as lost
exchanges. Some promotion trials lost 4 to 10% with normal latency. The probable cause is that
clients which had been denied asked as active ones and preempted standbys; we did not trace it.

With 75%, three runs:

| Case | Admitted | Exchanges completed | Worst p99, ms | Worst p99.9, ms |
|---|---|---|---|---|
| 5,000 offered | 4,246, 4,140, 4,177 | 100% | 4.4 | 4.6 |
| 10,000 offered | 3,794, 3,941, 4,157 | 100% | 4.4 | 4.9 |
| 5,000 standard clients offered | 2,401, 1,951, 2,512 | At least 99.98% | 5.9 | 7.3 |
| 200,000 grant requests a second | 4,284, 4,770, 4,899 | 100% | 4.9 | 7.0 |
| Standbys promoted within one period | 3,930, 4,650, 4,324 | 100% | 4.1 | 4.3 |

The machine was also quieter in these runs, so the headroom may not explain the whole difference.

## Mistakes

- A Follow_Up that was joined to a Delay_Resp was not counted as work. Admission of standard clients
  stopped at 1,550, with the core at 68%.
- Overload first meant a backlog that never cleared for 1 s. A relay at 96% cleared it now and then,
  lost 6.5% of the exchanges and cancelled nobody. Dropping requests in three consecutive intervals
  now counts too.

## Limits

A relay whose core is shared with a busy process still grants more than it serves: with 56% of a
core and a flood, it completed 68% of the exchanges. That is the price of using CPU time.
