# The promises of 0.8.0, and a record of real clients

A model that wrote none of the product listed the promises from the brief, the README and `docs/`. It wrote the checks
before it opened the list of 0.6.0. [The README of the check](../tests/independent/README.md) defines each key.

## Why a new testbed

The earlier launcher ran on loopback. It had no fast path, ptp4l, partition or capture, and all its nodes shared one
oscillator, so a holdover cost nothing. The lab has all of that except the fast path, but is not independent.

| Option | Outcome |
|---|---|
| A namespace and a veth for each node | Chosen. Servers attach their BPF filter, and one capture sees every message |
| The lab's simulated device | It shares the lab's truth, and does not use the fast path |
| A preloaded `clock_gettime` for `CLOCK_MONOTONIC_RAW` | Chosen. The kernel still stamps the packets, and a reading's `oscillator_ns` gives its true time |
| netem for queues | The kernel lacked it. A token bucket behind a blocking sender gives a one-way queue |

The price is software timestamps: the median locked bound is 25 to 38 µs, and the budget 100 µs. So the 5 µs and SyncE are
checked on a generated lab scenario, with the independent checker but the lab's truth.

## The list

**M** is the testbed with half of the nodes on 0.7.0, **F** the testbed on this release under `apply`, and **L** the lab scenario, live and simulated.
"Held" means no violation in any record, apart from the [void ones](#void-results-and-errors-of-the-checker). In M and F, the checker also caught a planted violation.

### The brief

| Promise | Check | Result |
|---|---|---|
| Locked time never steps back, across restarts and upgrades too | `monotonic`; M F L | Held |
| The error changes by at most 100 ppm | `slew`; M F L | Held |
| Every client publishes a state, also while its daemon is stopped | `reading`; M F | Held |
| The true error is within the bound | `bound`; M F L | Held |
| Locked clients eight hops deep are within 5 µs | `accuracy`; L. M and F have 100 µs | Held, for 16 radios |
| No loop | `loop`; M F L | Held, for published parents and loops over about 50 ms. Weighted standbys are not visible |
| A locked node traces to one healthy grandmaster | `traceability`; M F L | Held |
| Holdover, and a new lock within 30 s | `relock`, `availability`, `recovery`; M F L | Held. A lock after a power cycle has 90 s, as in the lab |
| The alternate is frequency-checked | `frequency`; M F | Only indirectly: every frequency bound held. No source had a wrong frequency |
| A restarted relay serves no time before its lock | `early_service`, on every captured message; M F | Held |
| One-way queues of 2 ms give no large error | `bound`, `accuracy`; M F L | Held |
| 30,000 radios below 400 relays, and their storm at a failover | | Not covered |
| A wobble of 1 ppb does not grow along the chain | | Not covered, beyond L's error |

### New in this release

| Promise | Check | Result |
|---|---|---|
| A link-only reply has no time, and comes from a relay to a client of this release | `link_only`; M F | Held |
| A correction revokes the time below it, through lost disks, pauses and cuts | `premises`; M F | Held, with `limits_edit_time_ms`, and for a radio of 0.7.0. Its relays ran this release |
| An empty, corrupt or stale disk, or an edit of a true limit, gives no wrong time | All clock checks; M F | Held. The disks had no survey or calibration |
| An overloaded server lowers rates, down to 2 Hz, and its radios obey and keep their bounds | `rate_limit`; M F | Held. The limit was `max_exchange_rate_hz`, not the CPU |
| Rates return within 10 s of the load's end | `rate_return`; M F | Held at the end. One record was measured: at most 10.1 s in 17 overloads, give or take 0.5 s |
| A hard link gets more exchanges; radios shift along full relays | | Not covered |
| A server on Ethernet uses the BPF path | `fast_path`, and every other check; M F | Held. 1.3 to 2.3 million requests a record skipped IP; a host on UDP had at most 500 such frames. The counts are totals, not for each start |
| The bound holds on SyncE, and through its loss | `bound`; L | Held, on the lab's model and feeder. No synce4l |
| The offset to a neighbour is within the relative bound | `relative_bound`; M F | Held |
| A G.8275.1 port serves true time, only after its lock, and class 6 only while locked | `ethernet_time`, `early_service`, `announced_class`; M F | Held, on a relay and a radio. clockAccuracy is not checked |
| A G.8275.1 client port follows a vendor's grandmaster, and leaves a dead one | All clock and graph checks, below ptp4l; M F | Held |
| A server's table has each client's state | `reports`; M F | Held, for the state alone |
| After `apply`, each link has a derived key that no third node holds | `link_keys`; F | Held. Revocation of a stolen node is not covered |
| `apply` completes after faults, and rotates keys without a lost lock | `apply`; F | Held. No step needed a restart |
| Nodes of 0.7.0 share the tree, and upgrade in any order | Every check; M | Held, with [one false alarm](#a-false-alarm-below-070) |

### The rest of the manual

| Promise | Check | Result |
|---|---|---|
| The rate is within `frequency_bound_ppb` | `frequency`; M F | Held. In one record the error reached 0.97 of the bound |
| `epoch` lasts for a boot, and the UTC offset is right | `reading`; M F | Held |
| A served set contains true time, and a lease lasts at most 1.75 s | `served_set`, `lease`; M F | Held, for replies in this release's format |
| ptp4l 3.1.1 and 4.4 get true time, and return after failures | `standard_time`, `ptp4l_service`; M F | Held, with grants of 20 s. So the recall by CANCEL is not needed, and not covered |
| Event messages have 368 bytes, and every message is signed | `message_format`; M F | Held |
| A resumed server drops requests older than 250 ms | One record, by script | None of 161 replies to requests from a pause was over 300 ms late |
| A starting relay is quiet for 2 s | The same | Its first time left after at least 2.3 s |
| No daemon exits by itself | `unexpected_exit`; M F | Held |
| Surveys, calibrations, `commission`, GNSS and its feeder, grandmaster holdover, leap seconds | | Not covered. L has commissioned links |
| The rules for a broken limit, objections, `adopt`, `reset-clock` | | Not covered |
| Hardware timestamps on the fast path, `steer_phc`, PHC resets, bonds, IPv6 | | Not covered |
| The transmit gate at 1,500 ns, timestamp conversion, monitors, the system clock, chrony, `pmc` | | Not covered |
| Forged and replayed messages, admission ranks, `drain`'s own result | | Not covered. Drains ran among the faults |
| Probes, metrics, alerts, the fleet's page, packages, replay, and every figure of speed | | Not covered |

## Records

`run`, on a shared machine of 32 cores at a load average of 60 to 210. The errors exclude the branches with the false declaration before its correction.

| Record, seed | Kills, pauses, cuts | Reads, messages (millions) | Worst error over bound | Slowest re-lock | Recorder's longest stall | Verdict |
|---|---|---|---|---|---|---|
| M, 8101 | 105, 43, 7 | 0.69, 1.4 | 0.48 | 7.9 s | 1.6 s | All held |
| F, 8102 | 93, 30, 7 | 0.86, 2.2 | 0.51 | 72.2 s | 1.2 s | Void: `relock`, `recovery`, `apply`; and a false `early_service` |
| M, 8104 | 92, 38, 6 | 0.69, 1.3 | 0.53 | 25.7 s | 0.5 s | Void: `relock` |
| M, 8402 | 95, 35, 8 | 0.70, 1.4 | 0.65 | 6.4 s | 0.3 s | All held |
| F, 8403 | 93, 33, 6 | 0.80, 2.0 | 0.51 | 10.6 s | 0.3 s | All held |
| M, 8404 | 117, 36, 7 | 0.78, 1.4 | 0.52 | 7.8 s | 0.2 s | All held |
| F, 8405 | 89, 31, 6 | 0.85, 2.0 | 0.61 | 2.6 s | 0.3 s | All held |
| M, 8105 | 105, 38, 7 | 0.83, 1.6 | 0.86 | 30.0 s | 4.9 s | All held |
| F, 8106 | 107, 32, 7 | 0.94, 2.2 | 0.55 | 29.1 s | 5.0 s | Void: `traceability` |
| M, 8104 again | 92, 38, 6 | 0.80, 1.4 | 0.49 | 6.9 s | 0.1 s | All held |
| M, 8406 | 105, 31, 8 | 0.84, 1.5 | 0.47 | 2.6 s | 0.1 s | All held |
| F, 8407 | 107, 31, 8 | 0.96, 2.0 | 0.64 | 8.2 s | 0.1 s | All held |
| M, 8408 | 94, 29, 5 | 0.85, 1.5 | 0.54 | 2.6 s | 0.0 s | All held |
| F, 8409 | 75, 28, 10 | 0.94, 2.0 | 0.57 | 3.2 s | 0.1 s | All held |

Seeds 8101, 8102 and 8104 first ran on f3d98d47, and the others on later commits: 8406 to 8407 and the second 8104 on 762f5df2, and 8408 to 8409 on 6d4fb18a.
Records before 8104 had no ptp4l grandmaster, and in 8408 no node locked to it. Seeds 8105, 8106 and those from 8406 had 54 daemons, and the others 46.
The worst locked error was 26 µs, except in 8105: 59 µs, about the size of the false declaration.

L held on seeds 4201 to 4204, live and simulated, with a worst error of 138 ns and a slowest re-lock of 7.2 s. Its live run of seed 8103 was void, with a worst error of 0.7 µs.

## Records of the final code

Commit ff5ed2a9, `run`, with 54 daemons, at a load average of about 60 to 95. Both repetitions passed on the first attempt, with no void check, and M and F caught their planted violations.

| Repetition | Record, seed | Restarts, pauses, cuts | Reads, messages (millions) | Worst error over bound | Slowest re-lock | Recorder's longest stall | Verdict |
|---|---|---|---|---|---|---|---|
| 4301 | M, 8602 | 71, 30, 10 | 0.86, 1.5 | 0.39 | 5.1 s | 0.04 s | All held |
| 4301 | F, 8603 | 70, 25, 6 | 0.97, 2.0 | 0.78 | 2.8 s | 0.05 s | All held |
| 4302 | M, 8604 | 82, 31, 7 | 0.84, 1.4 | 0.49 | 3.5 s | 0.07 s | All held |
| 4302 | F, 8605 | 73, 30, 8 | 0.96, 2.0 | 0.60 | 2.7 s | 0.10 s | All held |

The worst locked error was 16 µs. L held on seeds 4301 and 4302, live and simulated, with a worst error of 131 ns and a slowest re-lock of 3.1 s.

### A lease from before the first lock

Since [9c4cbc01](bugs/parent-change-after-first-lock.md), a lease counts as accepted once a decision offers a first time. That is earlier than the lock if the hysteresis or an unaligned PHC delays it,
and no checkpoint exists yet. So a radio might keep one grandmaster's lease, and take its first time from another.

An uncommitted probe on the node tests' network tried that in virtual time, with two grandmasters 50 µs apart. The first parent was outvoted, silenced, stopped or removed by a reload while the lock was delayed.
In 600 boots, no locked radio named the wrong grandmaster. A change to the other grandmaster's relay directly followed such an acceptance in 115 of them, all with the unaligned PHC; the boots with a wide link never reached that state.
In 104 the new parent was still disputed, which drops the lease. In 11 it was unchecked, and the lease survived the change, but the radio named the right grandmaster at its lock.

## Controls

Each check is repeated on a copy of the record with one planted violation, most of them just over the limit: a step of -1 ns, 103 ppm, an error 2 ns over the bound,
a loop of 0.2 s, a lock 2.5 s after the last grandmaster, 31 s of holdover, an Announce before the lock. The false `delay_asymmetry_ns` is a control on real daemons: `premises` counts only
the nodes whose bound it broke, which was all of them.

A false `delay_asymmetry_ns` alone broke no bound, because without a declared floor the set does not rest on it. The control needs `max_asymmetry_ns` and `min_round_trip_ns` too.

## A false alarm below 0.7.0

Each of the first six mixed records logged 27 to 309 disputes, and none of four records of this release alone logged one. All limits were true.
Most began about 1.6 s after a cut or a grandmaster's death, on nodes of either release, and lasted up to 21 s.

For 15 s after a revocation, 0.7.0 sends a followed set even if it equals the served set, for the sake of its older clients. In one record, 14% of the replies in its format had
a followed set, half of them an equal one, and none named a suspect. A client covers such a source, and raises the alarm once no source has a lease. That cause is read from the code and
the capture; no fix was tried. The adapter could drop an equal set, but would then drop a cover too. [The limits](../docs/limits.md) have it.

## Void results and errors of the checker

| Report | Cause | Change |
|---|---|---|
| `relock`, `recovery`, `apply` in two records, and `relock` in a void lab run, all in the same 90 s | At a load of 209, a server's replies took up to 576 ms instead of 10 | A missed timeout after a stall of the recorder is `void`. Most later records ran at a higher priority. Seed 8104 had two relays in holdover for 12 s below a locked parent while its recorder ran well, and its capture was not kept. The same schedule then had a slowest re-lock of 6.9 s, on a later commit |
| One `traceability` | The recorder did not read the relay for 1.8 s, in which it changed its grandmaster | `void` too |
| Two `reports` | The recorder was stalled for over 1 s | A state is unknown during a gap |
| Two `early_service`, on radios with a G.8275.1 port | The check took any lock within 2 s of a kill for the old process's. One radio had locked again after 1.1 s | A lock after an unlocked read is the new process's |
| Two `rate_limit` | At a limit of 2 Hz, a radio asked at 16 Hz for the last 0.6 s of its lease, as the manual says | Only windows with a fresh lease and no cut count |
| `reading`, on one radio | The check split its boots one read early | It splits at the new page |
