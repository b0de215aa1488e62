# The main job at full size, after parallel acquisition

All figures are `run`: 402 servers and 30,000 radios on one otherwise idle 32-vCPU EPYC virtual machine. 0.7.0 (4387b2b) and
91d1d948 ran alternately, three times each. The scenario is carrier-failover, cut to a cold start and the preferred grandmaster's crash.

```sh
./run build
cat >scenarios/short.toml <<'END'
extends = "carrier-failover.toml"
duration_s = 110
warmup_s = 70
event = [{ at_s = 80, action = "crash", nodes = ["gm-a"] }]
END
build/bin/synctree-lab run scenarios/short.toml --output out --trace 'radio-*-*-7'
bench/hosts/time_table.py out/report.json
```

The counters are from `synctreectl --socket /dev/shm/synctree-*/NODE/control status --json`, once for each server, from 58 s after the
command's start. They cover the cold start and not the crash.

## Every run

| | 0.7.0, 1 | 2 | 3 | New, 1 | 2 | 3 |
|---|---|---|---|---|---|---|
| Verdict | pass | pass | **void** | pass | pass | pass |
| Violations | 0 | 0 | 0 | 0 | 0 | 0 |
| `max_abs_error_ns` | 118 | 120 | 125 | 118 | 120 | 118 |
| `bound_p99_ns` | 1,025 | 1,028 | 1,024 | 1,017 | 1,020 | 1,019 |
| `transmit_ratio` | 1 | 1 | 1 | 1 | 1 | 1 |
| `locked_ratio` | 0.999968 | 0.999934 | 0.997818 | 1 | 1 | 0.999813 |
| `all_locked_s` | 53.3 | 54.7 | 51.8 | 13.0 | 11.1 | 11.4 |
| `all_stably_locked_s` | | | | 18.9 | 17.7 | 17.7 |
| `all_transmitting_s` | | | | 28.6 | 28.4 | 29.1 |
| `max_relock_s` | 9.76 | 2.70 | 29.3 | 0.18 | 0.18 | 2.44 |
| Radios with an outage after the crash; unfinished at the end | 96; 0 | 157; 0 | 5,739; 4 | 0; 0 | 0; 0 | 553; 13 |
| Longest outage, s | 0.89 | 1.01 | 3.14 | 0 | 0 | 0.99 |
| `exchange_ratio` | 0.9981 | 0.9998 | 0.9687 | 1.0000 | 1.0000 | 0.9968 |
| Cores: servers; radios; runner | 8.7; 16.5; 0.7 | 8.6; 16.4; 0.7 | 9.1; 18.0; 0.7 | 5.4; 10.9; 0.7 | 5.9; 12.1; 0.8 | 5.9; 12.2; 0.8 |
| Cores, total | 25.9 | 25.7 | 27.9 | 17.1 | 18.8 | 18.9 |
| Million packets a second | 1.06 | 1.05 | 1.04 | 1.30 | 1.30 | 1.28 |
| `shed_request_count`, sum | 0 | 0 | 0 | 0 | 0 | 949, at one server |
| `denial_count`, sum | 2,496,386 | 2,529,510 | 2,450,652 | 13 | 16 | 16 |
| The vCPUs' wait for their host, s | 10 | 14 | 65 | 7 | 35 | 168 |

In the void run, a radio host waited 3.5 s for a core between 89.5 and 94.5 s. No server preempted a client.

The promises and the 140 ns hold in all three new runs. **Every radio first locks within 15 s, but the last one begins 10 s in lock only
after 17.7 to 18.9 s**, so some radio loses its first lock. That happened in the quietest run too, and the cause is not traced.
The ratios and errors cover only 70 to 110 s, and the full scenario's relay faults were not run.

## Where the time goes

The limit of a cold start is 5.5 s with this protocol, and 0.5 s for the packets alone, as [counted before](parallel-acquisition.md#where-the-time-goes).
The last first lock takes 2.0 to 2.4 times the former, and the last stable lock 3.2 to 3.4 times.

`time_table.py` ranks hosts, and this run has one. So the half and the 90% are of 400 traced radios, one at each relay and not weighted by its
load. The last is of all radios.

| Phase, s | Run | Half | 90% | Last traced | Last |
|---|---|---|---|---|---|
| First lock | 0.7.0 | 27.3; 28.5; 27.7 | 38.8; 39.7; 39.4 | 50.8; 50.1; 48.7 | 53.3; 54.7; 51.8 |
| First lock | New | 7.1; 6.9; 7.3 | 9.4; 8.8; 9.6 | 10.3; 10.2; 11.4 | 13.0; 11.1; 11.4 |
| Stable lock | New | Not measured | Not measured | | 18.9; 17.7; 17.7 |
| Transmitting | New | Not measured | Not measured | | 28.6; 28.4; 29.1 |
| Lock after the crash, all radios | 0.7.0 | 0.16; 0.14; 0.14 | Not measured | | 9.76; 2.70; 29.3 |
| Lock after the crash, all radios | New | 0.16; 0.17; 0.15 | Not measured | | 0.18; 0.18; 2.44 |

The machine's CPU time in the new runs, in percent. The report has no finer phase, so the first row goes well past the 90%.

| Phase | End, s | User | Kernel | Interrupts | Disk | Stolen | Idle |
|---|---|---|---|---|---|---|---|
| `warmup` | 70 | 43; 46; 46 | 9.5; 10; 10 | 2.0; 2.1; 2.1 | 0 | 0.2; 0.2; 3.1 | 45; 42; 38 |
| `measure` | 110 | 40; 47; 44 | 8.6; 9.7; 9.1 | 1.9; 2.2; 2.1 | 0 | 0.2; 2.4; 7.5 | 49; 39; 37 |
| `stop` | 112.3 to 112.6 | 5.1; 6.1; 7.4 | 6.7; 7.1; 7.3 | 0.5; 0.6; 0.6 | 0 | 0; 0.1; 3.7 | 88; 86; 81 |
| `check` | 113.8 to 114.3 | 2.7; 2.8; 2.8 | 0.4; 0.3; 0.4 | 0 | 0 | 0 | 97 |

## Why the last ones were last

The last first lock of a traced radio, in seconds, by the depth of its relay:

| Depth | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 |
|---|---|---|---|---|---|---|---|---|
| 0.7.0, 1 | 11.1 | 17.8 | 23.6 | 30.3 | 33.6 | 38.5 | 45.3 | 50.8 |
| 2 | 11.1 | 18.1 | 26.1 | 28.8 | 37.0 | 39.6 | 47.3 | 50.1 |
| 3 | 20.3 | 20.8 | 24.3 | 27.9 | 34.5 | 42.5 | 46.2 | 48.7 |
| New, 1 | 3.4 | 9.7 | 8.7 | 9.4 | 10.0 | 10.1 | 10.2 | 10.3 |
| 2 | 3.6 | 10.2 | 9.0 | 8.3 | 9.3 | 9.9 | 10.2 | 10.0 |
| 3 | 3.9 | 10.5 | 8.5 | 9.5 | 10.0 | 10.4 | 10.7 | 11.4 |

In 0.7.0 they waited 5 to 6 s for each level above them. Now depth adds little, and a radio at depth 2 is as late as the deepest in every run. The runs share
their seed, so a burst on its links is a likely cause, but that is not traced. What nodes wait for is measured only in
[simulation](parallel-acquisition.md#where-the-time-goes).

The third new run's shed requests and outages coincide with 3.1 and 7.5% of stolen time. Its 13 unfinished outages began in the run's last second.
