# Upgrade from 0.4.0

The new core changes the status item, the size of event messages, part of the page record and the
state file. A carrier cannot restart all nodes at once, so both versions must share one tree.

## Options for the check

| Option | Result |
|---|---|
| The independent check with `--first-daemon` | Not chosen. It uses software timestamps, where a true `min_round_trip_ns` is near 0, so the declaration would not be exercised |
| The lab, with a wrapper that starts the old daemon once and the new one after a crash | Chosen: `tests/upgrade/run`. It has hardware timestamps, commissioned links and true time |

The first attempt failed at once: the lab writes keys that 0.4.0 rejects. The wrapper now removes each
line that the old `check-config` calls unknown. Operators meet the same rule: before the upgrade they
can add `min_round_trip_ns`, but not `floor_window_s`.

## Results

`run`, the demo network (2 grandmasters, 4 relays, 24 radios), on a machine with a load of
about 30. Every 30 s one node is killed, without a drain, and starts again 0.1 s later. All radios
restart together.

| Order | Violations | Worst error | Radio unlocked while another node upgrades | While it upgrades itself |
|---|---|---|---|---|
| Top-down, seed 1 | 0 | 296 ns | 0 s | 2.1 s |
| Bottom-up, seed 1 | 0 | 420 ns | 0 s | 3.6 s |
| Top-down, seed 2, a later commit | 0 | 106 ns | 0 s | 1.6 s |
| Bottom-up, seed 2, that commit | 0 | 220 ns | 0 s | 1.4 s |
| Control: radios restart from 0.4.0 to 0.4.0, with learned floors | 0 | 150 ns | | 2.0 s |

A restarted daemon must measure its links again, so the last column is not 0 in either version.
In all upgrades the bound stayed within 1,500 ns throughout (`usable_ratio` 1).

## Stored data

`tests/system/test_upgrade.py` uses pages and state files that 0.4.0 wrote. A page is valid only in
its own boot, so the test replaces its boot ID and shifts its times, and changes no other byte.
