# A later `plan` of 300,000 radios

## Problem

One new row took 25 s, and about a minute once the 608,000 links were commissioned. `plan` parsed both inventories, formatted and read
every configuration, and compared every survey's premises.

All figures are `run`, for 4,000 relays and 300,000 radios, on a host with a load average of 45 to 110 on 32 cores. They are upper limits,
and differ by up to half between runs. `./run bench fleet plan --output DIR` makes the inventory.

## Options

| Change | One new row, s | Commissioned, s |
|---|---|---|
| Fork the configurations, the report, the scenario and the targets; parse each combination of classes once (ext4) | 26 | 58 |
| Also compare rows, and visit only the affected nodes; store each distinct premise table once, 62 MB instead of 144 (tmpfs from here on) | 14.6 | 21 |
| Also write the state beside the report, and trim the equal lines before the comparison | 10.8 | 14 |
| Also stream `plan.json`, and share the parents of equal rows | 7.7 to 14.3 | 13 to 16 |

I expected the processes to be enough. They were not: each child still touches every node, and so copies its pages.

Alternating with 0.7.0 on one inventory, three runs each: 38.2, 26.8 and 34.0 s against 9.4, 7.7 and 9.1 s. The configurations, the
scenario and the targets were identical. A first plan takes 38 s on tmpfs.

Skipping a configuration must not keep an edit by hand, or a file from before a restored `commissioning.json`. A manifest of checksums would
mean reading every file again. `plan-stamp` works as make does, for one `stat` of each file, and any doubt gives a complete plan.
A test compares both ways on random edits of a commissioned network.

## Where the time goes, commissioned

| Phase, in order | s |
|---|---|
| Parse the inventory | 3.5 |
| Load `commissioning.json` | 3.0 |
| Compare rows and premises | 1.0 |
| In parallel: the analysis and `plan.json` (167 MB), 3.9; `stat` and the state, 4.2 | 4.4 |
| Rename and exit | 1.4 |

The commissioned case is above 10 s on this host. The report needs only `cooling_kelvin` of the state, so it could start before the state is
loaded, and the premises could stay packed in memory; together they should save about 4 s. For 2 s, the inventory, the state and `plan.json` would all have to be
updated in place, for example in SQLite, and `plan.json` would no longer list each radio.
