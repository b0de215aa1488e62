# Admission by measured load

Unless stated, figures are `run`, on the shared virtual machine of [packet I/O](packet-io.md).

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
exchanges. Some promotion trials lost 4 to 10% with normal latency. See
[a neighbour fails](#a-neighbour-fails).

With 75%, three runs:

| Case | Admitted | Exchanges completed | Worst p99, ms | Worst p99.9, ms |
|---|---|---|---|---|
| 5,000 offered | 4,246, 4,140, 4,177 | 100% | 4.4 | 4.6 |
| 10,000 offered | 3,794, 3,941, 4,157 | 100% | 4.4 | 4.9 |
| 5,000 standard clients offered | 2,401, 1,951, 2,512 | At least 99.98% | 5.9 | 7.3 |
| 200,000 grant requests a second | 4,284, 4,770, 4,899 | 100% | 4.9 | 7.0 |
| Standbys promoted within one period | 3,930, 4,650, 4,324 | 100% | 4.1 | 4.3 |

The machine was also quieter in these runs, so the headroom may not explain the whole difference.

## A neighbour fails

The generator now counts cancelled clients, and they explained the lost exchanges. Clients that had been
denied as standbys asked as active ones in the same 62 ms as the admitted standbys, and preempted those
whose own request had not arrived yet.

| Option | Verdict |
|---|---|
| Never preempt a standby radio | A radio without any parent would be denied for a spare grant. Not built |
| Admit the new radio, and cancel it if the standby is promoted | Cancels a grantee all the same. Not built |
| Preempt only once active radios have been asking for 250 ms | Ships. It costs the first of them one or two retries |

Alternating runs of `./run bench capacity overload --clients 7000`, on an 8-vCPU machine that admits about 5,300:

| Version | Cancelled | Exchanges completed | p99, ms |
|---|---|---|---|
| Before | 541, 304, 546 | 92.5, 95.8, 91.8% | 5.8, 7.6, 6.4 |
| After | 0 | 100% | 6.6, 5.6, 4.2 |

The delay applies once for each streak of requests, so a second failure within 2 s of the last
preemption can still cancel such a standby.

## Scheduling delays

The 25 ms latencies did not recur in those runs. That was the age at which a backlogged relay dropped
requests, so any longer scheduling delay lost exchanges that the headroom could have served. We stopped a
full relay for 50 ms twice a second, in three alternating runs:

| Age limit | Short exchanges completed | Standard | Worst client |
|---|---|---|---|
| 25 ms | 94.6, 95.0, 95.0% | 93.4, 93.4, 88.3% | 32%; 175 grants were cancelled in one run |
| 100 ms (ships) | 100% | At least 99.9% | 98.9% |

A full core receives about 10,000 requests in 100 ms, which the 8 MiB receive buffer holds.

## Requests from before a pause

That limit applies only to a backlog, and not in `simulate`, so a resumed relay answered its whole queue.
The server now drops any request older than 250 ms, the longest round trip for which every client keeps its
request. In `scenarios/faults/paused-relay.toml` (`simulate`, seeds 1 to 4), the highest 10 s rate
fell from 1.62 to 1.21 times a radio's own, and from 2.11 to 1.91 times a relay's. The limits with
standbys are 1.25 and 2.

## Mistakes

- A Follow_Up that was joined to a Delay_Resp was not counted as work. Admission of standard clients
  stopped at 1,550, with the core at 68%.
- Overload first meant a backlog that never cleared for 1 s. A relay at 96% cleared it now and then,
  lost 6.5% of the exchanges and cancelled nobody. Dropping requests in three consecutive intervals
  now counts too.

## Filling up in the cheapest seconds

With `--clients 7000`, a relay admitted 5,802 clients and then cancelled 895. At a constant 3,800 clients,
2 s means of its CPU share ranged from 0.53 to 0.70 within 7 minutes. Denied clients retry, so admission
followed every dip. Trials of 150 s, alternating, at 75%:

| Version | Mean share of the core | Cancelled |
|---|---|---|
| 0.3.0 | 0.83, 0.79, 0.81 | 0, 30, 0 |
| A full relay's limit rises by at most 0.2% a second | 0.76, 0.75, 0.88 | 0, 0, 1,049 |

The last relay started in a dip and admitted 5,423. No estimate can foresee that, so the default is now
65%, which covers a rise of the cost by half. It costs an eighth of the default capacity. An overloaded
relay now keeps 90% of the work that it completes, since returning to 65% would cancel a third of its
clients; only a unit test has reached that rule.

At 65%, with three benchmarks on one 8-vCPU machine, no relay cancelled a grant in 117 trials without
standbys. In 14 of 27 promotion trials, it preempted standbys just before their promotion. The 3,500
active clients had only just displaced the others, so the preemption delay had already been used. A
second delay would not serve more radios, and we left it.

## Holdover under load

The benchmark now prints the log of a relay that loses its lock. That showed two causes, in 1 of 66 and 1
of 138 trials. In both, load moved the floor of the software timestamps on a link without declared limits.

| Cause | Fix | Before and after |
|---|---|---|
| 0.2 s after the first lock, the link fell back to a checkpoint made from six samples | A young undeclared link keeps its polygon unless a sample contradicts it | 200 and 1 of 200 radios entered holdover when the floor fell by 200 ns (`simulate`) |
| The link suspected a fault, and the relay disputed its grandmaster | Such a link suspects none in a diagnosis without a contradiction | 30 and 0 suspicions in 3,000 replays of 75 recorded trials, with a quarter of the timestamp error limit |

The second diagnosis is inferred: the failing trial was not recorded, and the replays show no suspicion
at the default limit. Random delay shifts in `simulate` did not reproduce it.

## Outages and a starved relay

`./run bench capacity recovery --clients 6000`, one `run` of each version on a busy 32-core machine.

| Case | 0.4.0 | Now |
|---|---|---|
| Clients before an outage of 15 s | 3,193 | 3,445 |
| 3 s and 30 s after it | 1,116 and 1,177 | 3,500 and 3,722 |
| With a tenth of the core: clients, and the share of their exchanges answered | 3,075, 6% | 569, 97% |
| Time to readmit all once the core is free | Not applicable | 33 s |

During an outage the estimate fell to that of an idle thread, and the slow rise then started from there. The
slow-rise limit now falls only near the CPU limit, and ends when the load halves.

For a starved thread, the options were:

| Option | Verdict |
|---|---|
| Read the run-queue wait from `schedstat`, or measure idle time | A CPU quota shows in neither until it is reached, so admission would oscillate widely. Not built |
| Cancel in overload, and leave the limit alone | The cancelled clients are admitted again within a second. Not built |
| Limit to 90% of the completed work, and raise that along a cubic, as TCP CUBIC does | Ships. The count stayed between 562 and 639 |

## A preemption delay for each radio

With one delay for each streak, a failure soon after a preemption cancelled standbys just before their
promotion. Each new radio now waits its own 250 ms. That costs a map of at most 65,536 waiting clients. Counting
requests instead needs no map, but retries leave credits that the next failure could spend.

Radios that were already waiting when a neighbour failed had used their delay, and still cancelled standbys during
the promotions. The first promotion now suspends them for 250 ms, once in 2 s. A suspension at every promotion would
starve them under steady parent changes. A standby that is cancelled before the first promotion cannot be helped:
the server has no sign of the failure yet. Only a unit test has reached this rule.

## Survey rates

A surveying link asks for 64 Hz, so a quarter of a full relay's clients could take all of its capacity. Granting
a lower rate only to late clients still starves them, and a fixed share for surveys wastes it or is too small.
Rates above the base rate are therefore granted from spare capacity and lowered on demand. A lost lower
grant leaves that client at the higher rate until its next renewal.

## A default of 90%

On UDP an exchange costs 0.84 of chronyd's and [cannot get much cheaper](packet-rings.md), so a limit of 80% serves fewer
clients than chronyd. Standbys are reserved at their full rate, so a failover needs no headroom beyond its grant requests.
`./run bench capacity overload --clients 7000 --duration-s 3`, alternately at 90, 80 and 90%, completed every exchange and
cancelled no grant. The worst p99 latencies were 8.7, 10.1 and 14.7 ms.

The headroom is for a rise of the cost. Relays near a full core cancelled a tenth of their clients at a p99 latency of
10 to 35 ms, because 0.75 s without an empty socket counted as overload, while timestamps were thinned only after a
dropped request. A backlog now thins them after 0.5 s, and is overload after 2 s.

That does not make up for the lost headroom. A full relay shared its core with a busy loop for 6 s:

| The loop's scheduler share | 0.5.0 at 80%: cancelled of admitted | Now, at 90% |
|---|---|---|
| 14% | 0 of 4,647; 269 of 4,412 | 0 of 4,827; 1,653 of 5,993 |
| 21% | 0 of 4,560; 443 of 4,540 | 2,782 of 6,643; 0 of 5,934 |
| 29% | 736 of 4,437; 1,192 of 5,530 | 3,283 of 6,373; 2,333 of 6,006 |

In four of the six pairs the new version admitted at least 30% more, not an eighth. The host may have been faster in
those warm-ups; we did not find the cause. The default `max_clients` of 4,096 stops admission before either limit on this machine.

We also tried 95%. In interleaved searches on five machines it served 0.85, 1.03, 1.08, 1.14 and 1.19 times chronyd's
clients, against 0.83, 1.00, 1.06, 1.06 and 1.14 at 90%. But a full relay then completed under 93% of its exchanges in 6 of
15 overload trials, and cancelled 1,060 clients in one, so the default stayed at 90%. It has since
[returned to 80%](bugs/slow-readmission-after-shared-core.md), and [to 90%](fast-path.md#the-cpu-limit).
