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

## Replacing 300,000 files

`commission` took 37 s on tmpfs and 111 s on ext4. That file system has `discard` and no journal, so each rename that frees a block waits for the disk.
16,000 files in 8 processes (`run`, loaded host), scaled to 300,000:

| Method | Stage and sync, s | Replace and sync, s |
|---|---|---|
| A new file, renamed over the old one | 10 to 12 | 25 |
| The same, with the old file open, so that it is freed outside the directory's lock | 10 | 32 |
| The same with 64 threads | 12 | 26 |
| **One redo log for each process, then a write in place** | Under 1 | 4 to 5 |

I expected the directory's lock to serialize the discards. The device does. A write in place allocates and frees nothing. The commit marker covers the logs, so the next command repeats an interrupted replay.
A shorter text is padded with newlines before the truncation, so each state of a file parses. A link, or a file of over one page, is still renamed.

`plan` now also loads the records in the process that writes them, beside the analysis. That alone took one new row from 12.8 to 9.0 s on the loaded host.

`./run bench fleet page --commission-only` (`run`, 8 cores of an idle machine, that ext4, link keys). In the third column the host withheld its CPUs for 130 s in all:

| Command, s | Run 1 | Run 3 | Run 2 | Must; goal |
|---|---|---|---|---|
| First `plan` | 29.3 | 26.8 | 22.1 | |
| `commission` | 38.4 | 43.3 | 70.5 | 60; 15 |
| `plan` after one new row, commissioned | 6.4 | 7.1 | 12.4 | 10; 2 |

Both are now bound by one Python thread. At 80,000 radios, `commission` spends 4.3 s of its main process's 7 s of CPU on decoding the reports, which alone is 16 s at full size.
Its 15 s need the reports to stay in the processes that check them. `plan` spends 2.5 s on the inventory and 4.7 s on reading, comparing and writing the records.

## Decoding the reports in several processes

The main process still fetches the tables. Eight forked ones each scan the tables of their radios' parents, choose each radio's report, decode it and return the objects.
Sorting the radios by their first parent keeps most tables out of most processes. CPU seconds of the main process at 80,000 radios (`run`, sampled, loaded host, one run each):

| Phase | Before | After |
|---|---|---|
| Parse the inventory | 0.9 | 1.0 |
| Fetch the tables | 0.6 | 0.5 |
| Scan, choose and decode; or load the results | 4.0 | 0.8, after 0.3 to 0.5 in each process |
| The rest | 3.7 | 4.2 |
| Total | 9.2 | 6.5 |

Pickling the two dataclasses as constructor calls saves about a quarter of the load by itself. I had guessed a half.
At full size on 8 idle cores, `commission` then took 34.6, 36.1 and 41.5 s, with a second benchmark on the same disk and the other cores. The earlier 38.4 and 43.3 s were on another host, so that gain is not established.
I rejected a fetch in each process: with random second parents, every server would send its table eight times.

## Settings for single nodes

Each `plan` started one `synctreectl check-config` for each distinct combination of settings, so for each `[settings.node.NAME]`. The benchmark's inventory has none, which hid it.
A later plan now checks only the affected nodes, unless the classes or `sa.cfg` have changed. One new row below 400 such relays took 4.1 s of CPU, and takes 0.5 s (`run`).
A first plan and `commission` still pay about 9 ms of CPU for each such node.

## Where the time went, commissioned, before that

| Phase, in order | s |
|---|---|
| Parse the inventory | 3.5 |
| Load `commissioning.json` | 3.0 |
| Compare rows and premises | 1.0 |
| In parallel: the analysis and `plan.json` (167 MB), 3.9; `stat` and the state, 4.2 | 4.4 |
| Rename and exit | 1.4 |

For 2 s, the inventory, the state and `plan.json` would all have to be
updated in place, for example in SQLite, and `plan.json` would no longer list each radio.
