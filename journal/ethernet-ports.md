# G.8275.1 serving ports, keys for each network, and replacing ptp4l

## The problem

An Open RAN radio below `synctreed` stayed `LISTENING`, because it speaks only multicast over Ethernet. A ptp4l beside the node could serve it, but still announced
class 6 after 30 s of holdover, at a bound of 32 µs. Serving one unsigned radio took `enforce = false`, which also unprotected the relay's upstream. After a ptp4l
server was replaced, its clients stayed away for 26 s, 201 s and over 420 s with grants of 60, 300 and 3,600 s.

## The port

The port is free of I/O. It takes the unicast server's `ServiceSnapshot`, and shares its code for times, classes and Announce (`standard_messages.hpp`).

| Question | Options | Choice |
|---|---|---|
| Sockets | One for all ports needs one system call a poll, and no capability at a reload. But a flood on one port would fill the buffer of all, an upstream port's too | Two for each port, and one `poll` for all. The second only sends, because transmit timestamps count against the receive buffer |
| `CAP_NET_RAW` | Drop it after the start, or keep it | Keep it if there is a port. An open packet socket can be bound to any interface and protocol, so dropping it would protect nothing. The first port therefore needs a restart |
| Matching timestamps | `SOF_TIMESTAMPING_OPT_ID`, whose counter is unknown after a failed send, or the returned frame | The frame. It needs no probe and no table |
| A NIC with one timestamp slot | Send each Sync when due, or pace | The ports' phases are spaced evenly, and a Sync waits up to 700 µs for the previous timestamp. A port without timestamps delays no other |
| The class | From the last decision, which a radio makes every 110 ms, or from the page at each Announce | The page. The transport also drops a frame that was built over 250 ms ago, before a pause |
| clockAccuracy | The grandmaster's, as a boundary clock repeats it, or the bound | The bound at the Announce's timeout, and no finer than the grandmaster's. It improves only after 16 s, because the alternate BMCA compares it |
| Floods | A limit for the port lets a flooder starve its clients | A limit for each of 128 identities. Known clients keep their entries |

Wrong guesses:

- The domain was first limited to the profile's 24 to 43. The `G.8275.1.cfg` of linuxptp 3.1.1 has no `domainNumber`, so ptp4l ran in domain 0 and heard nothing. The key now takes 0 to 127.
- A grandmaster's first Announce had class 165: it is locked 200 ms before it issues its first lease. The port now starts with the lease.

`pmc` gets one response from each port. A Unix datagram socket queues only 10 by default, and the daemon must not block, so the rest are retried every 2 ms.

### Figures (`run`)

veth, software timestamps, one ptp4l on each port, 20 s, on a host with a load average near 100. One run each.

| Ports on one relay | Share of a core | Sync intervals on one port | Missing timestamps |
|---|---|---|---|
| 0 | 1.6% | | |
| 1 | 1.8% | 58.4 to 66.1 ms | 0 |
| 48 | 7.1% | 57.5 to 67.2 ms | 0 |

48 ports make 2,688 sends and 1,536 reads a second, so each costs about 13 µs, with the delivery to the peer's sockets and their wake-up. Batching the sends was not tried.
With 48 ports, ptp4l's 528 offsets had a median of 0.7 µs and a maximum of 1.4 µs, which is the noise of software timestamps.

### Timestamp slots (`run`, in the lab)

One relay with a ptp4l on each port, 36 s, on a host with a load average of 70 to 140. One run each. The table has the share of Sync messages without a Follow_Up.

| NIC profile | Ports | First version | With the two changes below |
|---|---|---|---|
| bnxt: one slot, 100 to 500 µs | 8 | 14% | 0.3% |
| bnxt | 48 | Not run | 12%, and 14% of the relay's own requests |
| igb: one slot, 20 to 100 µs | 48 | 2% | 4% |
| ice: 64 slots, 600 µs each | 48 | 10% | 0.07% |

- A Sync followed the node's unicast request in the same poll, and found the slot taken. It now waits for 700 µs after such a request. This can only have caused the gain on bnxt with 8 ports, which has no backlog.
- One frame for each wake-up was too slow on the busy host, so a Sync left after its successor was due. A frame now waits for at most 16 ms. This gave the gain on ice, whose slots never run out. It probably costs igb the two points, because a released backlog gets one timestamp.

A unicast request did not wait for a Sync's slot, so both transports now share `TransmitPacer`. A frame holds a slot in it, follows the requests to parents and precedes replies.
The frame sockets get no report of a refusal, so a frame still assumes one slot. Unicast packets wait only once a refusal has shown a shortage, which keeps the pacer's copies off a NIC such as mlx5.
One radio with 48 ports, 30 s, old and new side by side on a host with a load average of 140, one run each:

| NIC profile | Its own requests without a timestamp: two pacers; one | Sync messages without one |
|---|---|---|
| bnxt | 64 of 475; 3 of 477 | 198; 152 |
| igb | 3 of 478; 3 of 479 | 52; 14 |
| ice | None | None |

## Keys for each network

Each network gets a `MessagePort` of its own inside the node's, so its replay state is separate: the holder of a vendor's key cannot advance the counters of another peer.
A table for clients excludes the parents' addresses, because `clients = ["10.0.0.0/8"]` would otherwise unprotect the upstream again. A short reply to such a network is decoded
from the shared template and encoded again. A template for each network would be faster, but these clients are mostly standard ones, which use no template.

A serving port is unsigned by default: the profile has no authentication, and serving unsigned endangers only that link. A client port on a node with keys must choose.

## Replacing ptp4l

ptp4l has no query that lists its clients.

| Option | Result |
|---|---|
| Learn clients from Delay_Req without a grant | Not built. They stop at their Announce timeout, and a standby sends none |
| Send CANCEL to all of `allowed_networks` | Not built. It is a scan, and impossible for IPv6 |
| Capture the old server's Announce messages with tshark | Chosen. Every client gets them, and the list also gives `allowed_networks` |

`synctreectl recall` adds the list to the clients that the daemon cancels after a crash. A client with a 3,600 s grant was served 3.9 and 4.0 s after the lock with ptp4l 3.1.1, over IPv4 and IPv6,
and 4.5 and 4.6 s after it with 4.4 (`run`, `tests/system/test_migration.py`). Up to 1 s of that is the canceller's timer.

## Monitors

From their sources, the monitors of OpenShift and StarlingX send these beyond what 0.7.0 answered: `GET SUBSCRIBE_EVENTS_NP`, which OpenShift repeats until it succeeds, a subscription
with duration -1, and `GET GRANDMASTER_SETTINGS_NP`. They take the domain from ptp4l's file, so any port's domain is answered. `SET GRANDMASTER_SETTINGS_NP` stays an error, because it would let a script
announce class 6 over the budget. `EXTERNAL_GRANDMASTER_PROPERTIES_NP` joins two ptp4l processes into one boundary clock, and is not in linuxptp 4.4.

yanglint 2.1.30 (`-t get`) accepted the output of `synctreectl o-ran-sync` against revision 2022-08-15 for a free-running, a locked and a holdover radio and for a grandmaster, and rejected a damaged identity.
That mode does not resolve `local-port-number` against `ietf-interfaces`.

## Independent testing

| Defect | Cause and fix |
|---|---|
| After a failover to another NIC, a port on a bond served that NIC's time with class 6 for up to 16 s: 0.4 s off with the mock | Its PHC was checked every 16 s, and a failover keeps the carrier. A bonded port now compares its PHC with the node's after each read of timestamps |
| A failover of the node's own bond ended the daemon | The new runtime refused the ports of the previous PHC, as a start does. They now only lose their link |
| A grandmaster's first Announce messages could still have class 165 | Without a lease, the expiry equals the time of the decision, so an Announce in the same poll passed the comparison |
| A client in an unsigned network could put a signed relay into holdover, by an objection within an hour of an edit | A node with keys now ignores unsigned objections, as it did reports. That includes a permissive node. The holder of any association's key can still object |
| Of two parents with one address and different keys, the first table applied to both, even `false` | The file is refused |
| `import-ptp4l` turned an end-to-end transparent clock into a radio | The file is refused |
| The tests took ptp4l's offset of 0 before its first path delay for a measurement, so they would have passed without Delay_Resp or with a wrong time | They now need a path delay |

These held (`run`, one run each):

- Through pauses of 0.2 to 4 s, an edit and a kill, the announced clockAccuracy covered the page's bound in each of 24,000 samples. The lab's `announced_class` does not judge the accuracy.
- PHC jumps of 20 ms, -100 ms and 1 s, one during a pause, and a suspend: no Follow_Up had a wrong time.
- `phc2sys -a -r` 3.1.1 and 4.4 with 12 ports stopped following after the grandmaster's crash, or the node's.
- A port on a bridge, and on its member, with the address that each receives. A port beside IPv4 and IPv6 unicast on one interface.
- 1.5 million requests from 500 identities in 3.4 s cost only the flooded port its replies.
- Twelve reloads that moved signed clients and a parent between key tables, with three workers: no holdover.
- `recall` with two server addresses, one and four workers, and lines without a server address: served after 4.9 to 5.0 s. Timers set that figure, so the test now asserts 10 s.
- `import-ptp4l` on each sample of linuxptp 4.4, and on 27 variants of how its two files are saved.

Not tried: real bonds and VLAN interfaces, whose drivers the test host lacks, and a port under the packaged unit.

## Independent test of the client port

`tests/node/ethernet_client_test.cpp` checks the port against true time: both latencies, `delay_asymmetry_ns`, one-step and two-step servers behind a transparent clock, changes of server,
reloads, a corrected latency, a link flap and a restart. All held. Reloads that add, reorder and remove ports also kept the lock below two ptp4l. No fuzz target reached the client, so the node's now edits its frames.
