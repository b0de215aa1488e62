# Live runs on a faulty or overloaded host

**Problem.** One run of carrier at `radio_scale=0.1` (7193b96, 3,570 processes) was void, with
errors up to 1.4 ms. Two overloaded storms had passed although radios lost a quarter of their rate.
All figures are `run`, on EPYC VMs, one run each.

## What happened to the void run

The kernel log shows that the VM was snapshotted and restored during the run, at about 245 s. The file
times show that `CLOCK_REALTIME` gained about 50 s. The host delayed 21% of all packets, against a usual
0.7%. The same run on the undisturbed machine passed, with 216 ns on 10 cores.

The errors were real, and not an effect of late sampling: the checker evaluates the page and the
oscillator at one reading of true time. Several radios locked 245 µs off from 305 s on, and errors lasted
to the end. No relay was over 220 ns off.

## Reproduction

2 grandmasters, 8 relays and 200 radio daemons with the carrier's classes, for 200 to 240 s. A slow send
sleeps between the egress time and the system call, for 90 s or more. An offset error makes kernel
timestamps read early, as queued packets do after a clock step.

| Host fault | 0.2.0: worst error, verdict | Now |
|---|---|---|
| 2 cores, 24 busy loops, six stalls of 0.3 to 7 s | 130 ns, void, no violation | |
| A real step of 49 s on an idle machine | 129 ns, pass | |
| Offset error of 49 s for 0.3 s | 126 ns, pass; every node lost lock | 129 ns, pass; none did |
| Sends slow by about 500 µs | 2,402 ns, pass | |
| Both of the above | 4,826 ns, **fail** (`relock`) | 1,184 ns, void, no violation |
| Slow sends, and an offset error of 490 µs for 5 s | 2,331 ns, **fail** (`relock`) | |
| Only radios send slowly | 1,016 ns, **fail** (`relock`) | |
| The same with the offset error of 49 s | 3,586 ns, **fail** (`relock`) | |

CPU starvation, the first guess, does no harm. **No trial exceeded a bound, so the 245 µs is not
reproduced.** The likely cause is a reacquisition, forced by negative delays, inside a one-way queue of
the host. That is not shown, and it does not explain why several radios had nearly the same error.

## Defects of the lab

| Defect | Change |
|---|---|
| The device limited the egress time to the kernel's receive time. After a clock step, delays were negative by the step, or packets were held for its length | Both are limited to the present instead. A step voids a run with `kernel` timestamps |
| A power cycle redraws the phase on schedule, but the runner kills the process and removes the page a little later. With `duration_s = 0` and 200 radios, the checker reported errors of 930 ms and failed the run | A page is unreadable from its scheduled removal on, and a process never sees the phase of a later boot |

## Void rules

A storm of 10,845 radios on 8 vCPUs passed with `min_rate_share` 0.73. Its busiest relay waited for a core
for about 42% of the time and was runnable for 82%, below both old limits. A relay then shed requests that
were 25 ms old.

| Option | Outcome |
|---|---|
| Void on a low rate alone | Rejected: a lossy link or a defect of the node would be void |
| Void on a lower share of waiting alone | Rejected: it would void runs that lose nothing |
| Void if a busy server both waits and leaves requests unanswered | Chosen. It voided a storm of 9,040 radios with a share of 0.73 |

Relays now shed at 100 ms. Storms of up to 9,640 radios then passed with a share of at least 0.966, and
that of 10,845 was void by the old rule, with 0.968.

A host that delays most packets moves the delay floors, by different amounts in the two directions.

| Option | Outcome |
|---|---|
| Stamp at the modelled arrival, however late the packet is | Not built. It would remove the effect, but a timestamp could precede the real packet, which changes what `hardware` mode means |
| Void the run | Chosen. The limit is 50 µs, so that links with a floor below loopback's still run |

The rule on many short stalls, as under a CPU quota, has only a unit test.
