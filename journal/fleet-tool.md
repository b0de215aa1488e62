# The fleet tool

## Problem

Configurations and the view of the tree had to be scripted, and one outage fired 54 alerts on 28 nodes.

## Plan

- **Python.** Creating 30,402 files takes 1.3 to 1.6 s in the kernel on ext4, so no language would reach 1 s.
- **The lab validates the classes file,** by loading it under a one-node scenario. A second parser would drift.
- **Failure analysis** recomputes only the subtree of each failed server. Grouping radios by their parent
  lists was enough for carrier (1.0 s of user time), but not for 30,000 radios with random standbys (6.1 s).
  Sharing the result among radios that stay on one first parent gave 3.2 s, with identical results.
- **The budget** adds declared limits for the longest link of each class, plus growth between useful packets.
  With the mean gap it was 0.29 to 0.96 of the simulated peak on slotted links, and 0.14 to 1.10 on four
  synthetic traces. A common safety factor would report chain-9, which stays locked, as over budget.
  So did adding every link's longest gap (8,746 ns against a peak of 4,798). Counting it once in a chain gives
  4,616 ns, 1.27 to 4.21 on slotted links and, with sliding-window minima, 1.04 to 7.0 on the traces. Those minima
  are doubled: a slowly varying queue in both directions otherwise gave 0.57. The 0.55 of software-timestamps
  was wrongly attributed to jitter: it is the start-up transient.

## Incidents

| Option | Result |
|---|---|
| PromQL rules that suppress a node under an impaired parent | Not built: PromQL has no recursion for a cause's radios, so the page would need the logic again |
| Compute incidents once, and export them to Prometheus | Chosen. Alerts depend on `serve`, so its absence alerts too |

Two wrong guesses showed in screenshots of the history chart:

- At start-up, each of 12 radios was its own incident once its relay had locked. A server now stays the cause
  for a minute after its return.
- For one scrape interval after a failure, thousands of radios were incidents, because their relays had not
  been scraped yet. Two `stale_chain` reports now implicate the parent.

Querying for each request took a median of 2.4 s and a worst of 5.8 s with 30,402 nodes on a busy machine.
Serving the newest snapshot while the next is fetched gives 0.12 and 0.74 s.

## Past moments

A past moment took 3.1 to 7.3 s at a load average of 45 to 140. Prometheus needs about 0.5 s for each 30,000 selected
series, even if a comparison drops them all. Parsing takes 0.1 s and the incidents 0.2 s. One evaluation of the
single-node rules took 24 s at an interval of 5 s, so they ran continuously; they now run once a minute.

| Option, with that interval (load average about 210) | Median time of the queries |
|---|---|
| Six parallel queries, with five selectors of every node | 1.8 s |
| State and scrape failures only for nodes that `synctree_info` does not show as locked | 1.45 + 0.23 s, for half the series. Chosen |
| Also split the two large queries by the last character of the name | 1.2 + 0.23 s, with no better worst case. Rejected: it depends on the naming |
| Recording rules | Not built: parents and bounds still need a series for each node |

No option reliably met 2 s under that load. `serve` already fetches a snapshot every 5 s for the alerts, and one
compresses to 66 kB, so it caches an hour of them: a median of 0.31 s and a worst of 1.01 s. A moment before its
start takes 1.2 to 3.5 s.

## The live tree (`run`)

3,402 daemons took 6.4 cores before any radio had a parent, because each wakes at 16 Hz whatever its rate.
With the radios' daemons sharing 12 event loops, the whole run takes 5 cores.
