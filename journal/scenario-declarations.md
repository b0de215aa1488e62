# True declarations for the existing scenarios

## Problem

Almost every scenario declared `max_asymmetry_ns` alone, which proves nothing under queueing. Each needed a minimum round trip or a floor window that its own draws meet. This is a test change, so every edit is listed. No seed, fault size, fault duration or assertion limit changed.

## Options

| Option | Result |
|---|---|
| A window everywhere | Four surveys in series add 340 s to each of 26 fault files, and more than the demo's length to the demo. Both route-change files shorten a route, and `standing-queues` has a queue of 200 s, so no usable window is true for them |
| One `min_round_trip_ns` for each class | True only at the low end of `floor_ns`, which leaves fibre up to 475 µs of bound |
| `commissioned`, with true windows for `--set commissioned=false` | Chosen. It is true under any queue or route change, and needs no longer start-up |

The cost: most of `faults/` no longer tests a learned floor by default.

Commissioning the two route-change files too was a mistake. They passed, but their links were told the later, shorter route, so the last radios first locked at 254 and 275 s, after the events that should test them. They are surveyed instead. Their windows are true, and each shorter route is listed in `broken_limits`; they must still keep every promise. `faults/longer-routes-surveyed.toml` has route changes that break no limit.

## Changes

A survey is allowed its window plus 25 s (1,600 exchanges at 64 Hz) for each hop in series. "Delay" is added to `warmup_s`, `duration_s` and each event after time 0.

| File | Declaration | Delay |
|---|---|---|
| `carrier`, and all that extend it: `carrier-*`, `day`, `storm`, `metro`, most of `faults/`, `controls/undeclared-asymmetry` | Commissioned; windows of 60 s | 0 |
| `demo`, `steered-phc` | The same | 0 |
| `faults/route-changes`, `faults/route-changes-during-outages` | Surveyed. Their test accepts `survey.route_shortening_ns` as the only broken limit | 340 s |
| `chain-9` | Window of 120 s | 600 s |
| `controls/one-way-route-change` | Surveyed, because a longer direction breaks no limit of a proven link | 340 s |
| `cases/boot-in-queue`, `cases/restart-in-queue` | 45 s | 140 s |
| `cases/drifting-crystal` | 10 s | 35 s |
| `cases/loaded-switch` | 100 s | 125 s |
| `cases/one-way-route-then-restart` | 10 s | 70 s |
| `cases/queue-on-standby` | 130 s | 310 s |
| `cases/queue-build-up` | Unchanged. Its route change became two `growing` queues with the same delays | 0 |
| `test_chain_accuracy.py` | As `chain-9`. Its seeds were picked for bursts at the old event times, and no longer reproduce those | 600 s |
| `test_live_run.py` | Commissioned | 0 |
| `test_ptp4l_lab.py`, `scripted_network.hpp`, `wobble_gain.py` | `min_round_trip_ns` 50 ns under the true value | 0 |

A relay serves nothing until its own survey ends, which is after the start-up queues of `boot-in-queue` and `queue-on-standby`. Their radios then never see a queue. The two `-proven-relay` files restore the cause, and `boot-in-queue-false-window` declares 10 s against the 40 s queue.

## Check

On 300 seeds of `faults/`, `cases/`, `chain-9`, `metro` and `demo`, and 10 of `carrier` and `carrier-surveyed`, `broken_limits` is empty except in the two route-change files and the two cases that break a limit on purpose.

`broken_limits` used to compare the extremes of each class, and now compares the draws. Its unit tests therefore use constant or drawn values where they used the end of a range.
