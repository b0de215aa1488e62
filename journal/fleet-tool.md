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
  It is 1.4 to 1.5 times carrier's simulated peak and 0.98 of chain-9's, but a third to two thirds of the
  peak on slotted links. A common safety factor would report chain-9, which stays locked, as over budget.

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
Serving the newest snapshot while the next is fetched gives 0.12 and 0.74 s. A past moment still pays for the
two queries that return every node.

## The live tree (`run`)

3,402 daemons took 6.4 cores before any radio had a parent, because each wakes at 16 Hz whatever its rate.
With the radios' daemons sharing 12 event loops, the whole run takes 5 cores.
