# Reports up the tree

## Problem

Prometheus scraped 96 series of every radio. At 60,000 radios a relay's failure could raise no alert, and 300,000 would have needed
29 million series and about 100 GiB. A relay that was 3.8 µs off within its limits raised no incident, although each of its radios measured it.

## The report

| Option | Result |
|---|---|
| One document, split into fragments | Rejected. With 16 parents it has 12 fragments, and at 30% loss 1% of the copies would complete |
| CBOR or JSON | Rejected. Two links do not fit into the 206 spare bytes, and Python would parse 600,000 rows of it at each refresh |
| **Self-contained sections with a generation** | Chosen. The state fits into one request with 16 links. A server needs no reassembly, and only validates the state |

The generation ties the limits and surveys to the state, so `commission` never joins a survey with another configuration's limits.
The radio computes what PromQL did over ranges: a link's narrowest bound of 5 minutes, a lasting frequency check, and three alarms on counters.

The sections reach the packet through `MessagePort`, and the store through `ServerConfig`, so the node, its sources and the simulator do not know them.
The store has 256 shards. A serving thread only tries a shard's lock, and drops the section if the metrics thread holds it. A table by grant slot would have
needed a copy on each serving thread for each fetch, and would have lost a dead radio's last report with its grant.

## Who reads the tables

| Option | Result |
|---|---|
| A series for each radio on its relays | Rejected: 600,000 series for the state alone |
| `serve` lists the radios without a report, for Prometheus's service discovery | Rejected. It adds two intervals to the detection, and `status` and `commission` would need `serve` |
| **The fleet tool fetches the tables, and scrapes the remaining radios within a time budget** | Chosen. It also tells a dead radio from one that has lost its only relay |

Since `serve` asks every server within a second or two, a silent server whose parent answers needs no wait for later scrapes. Its alert has `for: 5s`
instead of 15 s. A first failure is asked again, so that one lost connection raises nothing.

## Out of phase

Wrong guesses:

- **The relay's own offsets show it.** They do not if both of its uplinks have the asymmetry. Only clients with another parent do.
- **The server with fewer agreeing peers is the cause.** Two core relays that only each other's clients compare both have none. Fusion also moves
  their clients by half, which gave three incidents. The later rows of the manual's table, and the grouping by ancestor, came from those cases.

`./run bench fleet phase` (`run`, 200 daemons, bursts on half of the relays): one incident, "relay-7 is 3.8 µs behind", with its 48 radios, in the last 25 of 40
snapshots. No other node was named in any. With `--shift-ns 0`, none of 40 snapshots had such an incident.
The live 30,000 radios were not run: a hosted radio reports only as a whole daemon, which by estimate needs twice this host's cores.

## Figures

`./run bench fleet page` (`run`): real Prometheus, `serve` and `commission` on 8 cores, and 4,000 mock relays with 300,000 radios.
Two other benchmarks used the rest of the 32 cores.

| Figure | Before | First version | Must; goal |
|---|---|---|---|
| Series | 29 million, extrapolated | 396,000 | 600,000 |
| Peak memory of Prometheus and `serve`, after 4 minutes | 100 GiB, extrapolated | 1.48 and 0.89 GiB | 8; 4 GiB |
| Failure to alert: a refused connection; a hung relay | None at 90,000 | 13.9, 14.4 and 17.4 s; 18.4 and 13.1 s | 30; 15 s |
| The page or one radio, three viewers: median, p99, worst | 41 s at 90,000 | 0.03, 0.6, 0.9 s | 2; 0.3 s |
| `commission` of 608,000 links: tmpfs; ext4 | | 64 s; 147 s | 60; 15 s |
| `plan` after one new row, commissioned, on tmpfs; after one moved radio | 13 to 16 s | 7.5 s; 11.5 s | 10; 2 s |

After these figures, `commission` got the processes for the surveys, one `syncfs` instead of 300,000 calls of `fsync`, and parallel renames. On an idle host,
once each, it then took 37 s on tmpfs and 111 s on ext4, with 424,000 series. That ext4 has no journal and is mounted with `discard`. On a busy host with those options, a rename that replaces
a synced file took 1.7 ms, and one to a new name 0.017 ms. So the must is missed there, probably by one synchronous discard for each file; ext4 without that option is not measured.
At a load average of 90 to 130 on 32 cores, with capped surveys, `commission` took 117 s on tmpfs and the alert 25 s.

An alert waits for the next refresh of `serve` and its duration, for a scrape of `serve`, and for the 5 s of its rule. A hung relay adds two timeouts of 1.5 s.

## Where the time of `commission` went

At 30,000 radios, under the profiler, in one process:

| Phase | s | Change |
|---|---|---|
| tomllib on each old configuration, to find edits | 22 | A parser for the scalar lines that the tool writes, with tomllib for any other |
| Digests, to count the pending nodes | 11 | Compare the path limits first, in 8 processes |
| The links' surveys | 2.8 | 8 processes, which return their changes of the records |
| Limits of every node, for calibrations that no node has | 3.0 | Skipped unless a node follows a receiver |
| Decoding the tables | 2.9 | Unchanged, and serial: returning the objects from a process costs as much |

The goal of 15 s needs a commissioning that does not rewrite 300,000 files. A later `plan` keeps the premises packed and skips the
destruction of its objects; its 2 s still need the inventory and the state in a database.

## Independent test

| Defect | Fix |
|---|---|
| In a ring, `out_of_phase` named a relay below the fault: the search for the cause climbed to the neighbor that follows a suspect, and stopped at relays that had only inherited the error | A dispute with the active parent ranks second, followers are no causes, and the incident moves up while a relay agrees with its parent, but not to one whose bound excludes the error |
| From a server's counts, `--prometheus-only` and `--age-s` showed a radio that never ran as locked, if an unplanned client made up the number | `synctree_radio_address_checksum` |
| `apply` reloaded a node for its first Ethernet port, which the daemon refuses | The first port's `role` is in the restart digest |
| The planned digest lacked the key associations other than 0 | The fleet tool computes them |
| A client port from `[settings]` stayed pending for good, and its source's address could not be parsed | `plan` refuses it, and the readers take it as a link outside the plan |
| No alert covered a radio's Ethernet port, since Prometheus does not scrape radios | The reported alarm `ethernet_port_failing` |

The rings were a model, not daemons: three rings of six relays, with 300 draws of asymmetric fibres of 2 to 3.8 µs. With one fault, the right relay was named in 89 draws
before and in 300 after. With equal bounds on all servers it was 108 and 219; the others are reported as undecided. [Several faults](bugs/several-phase-faults.md) remain open.

These held, on real daemons unless stated:

- A mixed tree with a relay and radios of 0.7.0, and a relay with three workers. Killed and paused radios were `down` within 13 s, and at once without a report.
- Reports through the BPF path, and from a radio at 1 Hz with four parents: complete in each of 60 reads, and at most 2.9 s old.
- Every change of `./run bench fleet operate`, with 12 radios read from the reports as above 2,000 nodes: no false status and no lost lock.
- No `out_of_phase` in 50 snapshots under cross traffic, nor in 67 with pinned one-way queues of 1 to 9 µs that last 10 to 60 s.
- Without daemons: a plan directory and a running Prometheus of 0.7.0 under the new `serve`, `status` and `plan`; and a kill of the parent, one worker or all of them during the
  renames of 30,000 files, after which the next command completed the new plan.

With mocks, 700 of 1,000 relays and 4,271 of 8,000 radios hung. No hung node was shown as locked. A refresh took 9 s and then 6 s, and each found 512 more radios
`down`; the others stayed `unmonitored` meanwhile. A relay that is really overloaded was not run.

## A regional power cut

The [live run of 300,000 radios](nation-live.md) paged 1,331 times for one power cut, and 3,800 times more after it. A dead node was a symptom only if all of its parents were dead, and these have standbys in other regions.

| Option | Result |
|---|---|
| A dead node is a symptom of any dead parent | Rejected: it hides the second of two separate failures |
| One alert in place of all, above a count of incidents | Rejected: 300,000 radios always have that many dead ones, so no new failure would page. A count of new incidents only delays the storm |
| A connected region of dead, free-running or returning nodes with over 10 incidents is one `outage` | Chosen |

On 49 real daemons (`run`), a cut of 13 relays and 30 radios is now one incident and one alert. That run also showed why relays paged again after their return:
Prometheus's last scrape still said down. A server that answers `serve` again now has no state until its next scrape, for at most 30 s. Neither change has run at full size.

An independent test then found three defects, on constructed snapshots and mock servers:

| Defect | Change |
|---|---|
| A dead relay joined the region through any standby link. With a third of `nation.toml` down, 37 of 40 random failures elsewhere raised no alert, and one of them named the outage | A dead relay joins only if its first parent, or a node whose first parent it is, is in a region. All 40 now have an incident. If only the relays of that third are down, 2 of them get their own |
| Unserved third-party radios with a standby outside the region gave an incident for each dead relay | They count as dead nodes |
| Each return of a server in a crash loop interrupted its incident, and so restarted the alert's timer | A return within 120 s of the previous one does not renew the 30 s |

Counting a relay's running radios was rejected: their reports stay recent for 10 s after a power cut, and a relay alerts after 5 s.
Finding the incidents of that cut among 304,002 nodes took 5 s of CPU on a loaded machine, before and after.
