# One `apply`

## Problem

`commission --apply` compared parents and path limits only. On 212 real daemons it reported "0 pending" while a new
radio got no answer, moved 50 radios to a relay that its parents did not admit, and exited with 0 after a key rotation
that no node had made. Each known gap had become a deferral: nine rows in the manual, most ending in "install it yourself".

## What a node runs

| Option | Result |
|---|---|
| Hash of the file's bytes | Rejected. Installers append `[paths]`, so no such node would ever match |
| One digest, and an archive of every installed file | Rejected. A node installed or edited by hand has no entry, and that is when the difference matters |
| Reload, and restart if that fails | Rejected. A failed ssh would restart a relay, and SIGHUP reports nothing |
| **Digests of the parsed values:** all, restart-only, allow list and `[paths]`, with key fingerprints | Chosen. Each step follows from the present state, so a kill needs no journal. It is one series of a node |

The list of restart-only keys exists once, in the daemon; the tool reads it from `synctreectl config-digest`.
The digest itself exists in C++ and Python, because one process for each of 300,000 nodes would take half an hour.
The live test fails if they differ.

`apply` scrapes the nodes itself. Through Prometheus, each of the three steps of a rotation waits for a scrape at each
level. `NodeReader` has both, and is where the relays' client tables will go.

## Order

Fixed waves came from the plan, but the danger is in the running network: the alternate that a client really has.
Now a batch takes every step whose condition holds, and counts a node that it disrupts as unlocked for the others.
Key rotation is a condition between two peers, not three passes over the fleet, so a dead radio holds back only its two relays
and their peers. A move adds the new parent before it removes the old one. That costs a second reload, and needs no
prediction of whether the new parent will lock.

A failed command used to end the roll-out after its wave. Among 300,000 nodes one always fails, so now only a node
that does not lock again ends it, and batches double from 16 so that few nodes get a harmful file.

## Wrong guesses

- **A graceful stop is at least as good as a crash.** The first live run lost 7 locks on 5 radios while relays restarted in turn.
  The stopping relay cancelled its grants, the client then sent no requests, and so no missing reply marked the parent as silent.
  It left after 1.27 s, at the end of the lease, too late for the radios below. A cancellation now counts as silence. That alone gave 0 losses.
- **An exit status can stand for the digest of a 0.7.0 daemon.** A run with the command `true` was recorded as installed, and the corrected
  command then skipped those nodes. The records now belong to one command, and `apply` never exits with 0 for such a node.
- **The edit time can be the plan's.** A client ignores an edit from before its own start, and `apply` can run days later.
  The plan's time is only for an installation by hand.

## Figures

`./run bench fleet operate` (`run`): 200 daemons on a host with a load average of 110 on 32 cores. Each first `apply` is killed about halfway.

| Change | Commands | Both runs, s | Locks lost | False exit statuses |
|---|---|---|---|---|
| Start all | 200 | 9.2 | 0 | 0 |
| Add a radio | 3 | 2.3 | 0 | 0 |
| Replace a relay with 48 radios | 103 | 7.5 | 0 | 0 |
| Replace a core relay | 21 | 5.7 | 0 | 0 |
| Rotate the key | 406 | 8.3 | 0 | 0 |
| A setting that restarts both links of every radio | 378 | 10.4 | 0 | 0 |
| A setting that restarts every relay | 10 | 12.3 | 0 | 0 |
| A looser limit on every link (a second run, in which the rest also had no loss) | 398 | 9.7 | 0 | 0 |

With `--released-programs`, 12 daemons of 0.7.0 take the same changes and are then upgraded one by one. Their clients lack the rule for a
cancellation, so a restart without a drain cost 7 locks; with one, none.

With a stub for the nodes and the command, a rotation of 30,404 nodes takes 60,908 commands and 51 s of CPU, and a run with nothing to do 3.7 s.

## The page

A request waited for the running query once its snapshot was 8 s old, and the history queried Prometheus on the request's
thread. Three viewers took all four threads. More threads would only move that limit. Now every query runs in the background, one of
each kind at a time, and requests wait only during its first 1.5 s, however many they are.

## Independent test

10 to 13 real daemons (`run`), most changes with a killed first `apply`. No exit status was false, and no file was lost.

| Case | Before | Cause and fix | After |
|---|---|---|---|
| A restart of both uplinks of a ring | 4 of 4 radios held over | Each peer counted as the other's alternate. An alternate now needs usable links up to a time source, without the disrupted nodes | 0 |
| The same for relays with one uplink each | Found by reading | Only direct clients were checked. The check now continues below each client that has no other path | 0 |
| Two serving relays that refuse the connection to their metrics | 4 of 4 held over | Both counted as stopped, and restarted together. Their clients' links now show that they serve | 0 |
| A new `domain` | 2 of 6 radios stayed in holdover, and the run stopped | They restarted before either parent. The daemon now exports its domain, and a node waits for a parent | Ends in 16 s, with one restart of each radio |
| A new port on the relays | A deadlock in one of two runs | Two radios each gave up the link that the other's parent needed. A link now keeps the port on which its parent listens | 0 lost locks |
| A kill while 0.7.0 radios change `short_exchange` | 1 lost lock in three changes | The record was outdated, so the "retained" link changed too. The changing link is now stored as unknown before the command | 0 |
| A stopped 0.7.0 radio and another COMMAND | It never started | The records of the command also held its release. That is now kept, and recorded at the first read | It starts |
| A second run after "a node has lost its lock" | "0 pending", with two relays in holdover | True by the digests. The summary now names the unlocked nodes | |

Open: [a withdrawn limit in a ring](bugs/fleet-ring-withdrawal-holds-over.md). A harmful reload, such as a budget that no relay
can meet, reaches both parents in one batch. So does a COMMAND that restarts when it is told to reload.

These held: a replaced relay on commissioned links with a round trip of 10 ms (the radios kept the old one for the 32 s of the survey),
new addresses for every server, a reversed ring, a hung relay and a dead one during a rotation, edits by hand,
two runs at once, and commands that omit the key, fail after installing, or install 13 s late.

After the fixes, `./run bench fleet operate` on 200 daemons and 4 cores had no lost lock and no false exit status in its 8 changes.
Its test timed out once, because a control socket's path had 108 bytes; it now uses a relative path.
`plan` accepted one `clock_identity` for a whole role, and now refuses it.

One live reproducer often timed out while it waited for two usable parents after a shorter route. That is its setup: behind a userspace forwarder,
a survey lies 0.8 to 1.3 ms below the lowest round trip, so the bounds are 0.8 to 1.3 ms against a budget of 1 ms. Release 0.7.0 gives 0.95 to 1.2 ms.
With a budget of 1.7 ms it passed, in one run.
