# Third parties in the fleet

## Problem

A working ptp4l radio or grandmaster in the inventory was a permanent `critical: does not answer`. Its links were never commissioned, and a relay exported nothing of such a client but its grant.

## Rows

| Question | Chosen | Rejected, and why |
|---|---|---|
| The column | `third_party` | `vendor`: real inventories have that column already, with names in it, and it is ignored today |
| Where the radios are | Outside `Plan.inventory`, so `apply`, `commission` and the premises never see them | A flag alone needed a filter in each of about 20 loops, over five times as many rows |
| A radio below a site node | It takes the site's results | A site as a server in the router: each of 60,000 failure analyses copies all routes |
| A grandmaster on G.8275.1 | A parent whose address is `ethernet:NAME`, converted to a port when a file or digest is made | Its MAC address as the key: a daemon follows the best server of the link, and reports none. The MAC address and latencies are premises of the survey instead |
| A grandmaster's state | From its clients' conditions | A probe or a scrape of it. Many grandmasters answer neither |
| Several radios with one fault | One incident of their parent | One each could add 240,000 series on the first day |

## Probes

The prober and the responder are in the node, so they share its keys, ports and clock. A worker thread only queues such packets for the node, which leaves the grant table and the replies' path as they were.
A table lists each client, because probing every standard client would send an unknown TLV to equipment that nobody asked about.

**The bound needs no limit on the client's oscillator.** A ptp4l slews at up to 1,000 ppm, so the link's set of a parent, which needs such limits, does not apply. One exchange gives an upper limit when the client receives, and
a lower one when it sends. Its clock is continuous, so both hold at some instant between.

**That bound cannot raise the incident.** Without `min_round_trip_ns` it is half the round trip, 250 µs on an access link, and no vendor's link is commissioned. So a second figure takes the floor from the probes.

| Floor | Result |
|---|---|
| The sum of the two directions' minima | Rejected on paper. A step of 3 µs within the window lowers it by 3 µs, and then hides half of the error for as long as it is kept |
| The lowest round trip of 16 exchanges | Rejected on paper. Behind two loaded switches, 8% of the exchanges have no queue, so a quarter of the radios would start with a false error |
| **The lowest of 64 or more, less its distance from the eighth lowest** | Chosen. In 100 seeds of that link, no healthy client was confirmed in 60 s, and each step of 3 µs was within 40 s (`tests/monitor`) |

A probe takes the client's own path. An undeclared asymmetry moves the radio and the measurement alike, so the probe shows a wrong servo or setting, and not a wrong fibre.

**Amplification.** The probe of `nsm` has 48 bytes, and its answer 220 in three packets, so a strict limit of one byte for each would refuse the only public client. Short probes share two answers a second, so a flood of 1,000 a second gets 1% of its bytes back.
A probe of 368 bytes gets the higher rate.

## Reports

A site node is a radio, which Prometheus does not scrape. Its results travel as further sections of its report, 20 bytes a client. A server adds its own to the same table, so a refresh needs no further request, and it exports four series.

## Records and notifications

The performance records sample the last packet of each direction once a second. Statistics of every packet would have put the clock's conversion on each radio's receive path; the filtered offset alone would have shown no delay variation.

`synctree-events` reads the clock page and not the control socket: a restart of the daemon is then a holdover, as it is for the application. It is Python, because the daemon has no HTTP client and its server reads no request body.

## Figures (`run`)

All on a host with a load average of 60 to 110 on 32 cores.

| Figure | Result | Must |
|---|---|---|
| From the start of the lab's daemons and a ptp4l with `delayAsymmetry 3000` to its alert, in 11 runs of `test_fleet_third_party_status.py` | 31 to 36 s. Two healthy radios and one that answers no probe had no incident | 60 s |
| `./run bench fleet page --site-radios 4`, once, with mock servers: series of 4,000 relays, 60,000 sites and 240,000 third-party radios | 424,222 | 600,000 |
| The same: from a changed report to a radio's alert; to a failed relay's | 29 s; 18 and 27 s | |
| The same: `plan`; `status`; `commission`; the page's median and p99 | 16 s; 29 s; 85 s; 0.05 and 1.0 s | |

Of the 31 s, the daemons' lock and the first 64 exchanges take about 15, and the rule of the alert 15. In a running fleet, two exchanges confirm a step on a clean link, and a report takes up to 2 s.

yanglint 2.1.30 (`-t get`) accepted `synctreectl performance --json` against revision 2023-08-14 of `ieee1588-ptp-tt`, before and after a lock and on a grandmaster, and rejected a misspelt leaf.
The tests of the probes, the ports, the migration and `pmc` also passed with linuxptp 4.4, signed probes included.

A first version gave a G.8275.1 grandmaster a premise that the loader of `commissioning.json` took for damage. Only the live chain of `test_fleet_vendor_chain.py` showed it, and that `apply` restarted such a node for every edit.
A longer variant of that test commissioned both links to ptp4l grandmasters and installed them with reloads, in 121 s.

## Independent test

`test_fleet_vendor_chain.py` timed out in 2 of 62 runs, both times with a true incident. Its ptp4l radio runs free on the host's clock, and the site node, on software timestamps, began 7 µs from that clock.
The radio was then `out_of_phase` against the default of 1,500 ns. The test now gives it the budget of the other nodes; `test_fleet_third_party_status.py` tests the default against the lab's true time.

| Tried | Result |
|---|---|
| Third-party rows beside a daemon of 0.7.0 | **Broke.** `apply` removed only `[[monitor]]`, and installed `[[ethernet_port]]`, `authentication.network` and a parent's `authentication`, with which that daemon does not start. It now omits what serves radios, so that other edits still arrive, and defers a node that cannot use a grandmaster |
| Six subscriptions whose endpoints hang, or reply a byte at a time | **Broke.** They held the store's lock and all four threads: `CurrentState` took 5 s, and over 30 s. The initial notification is now sent without the lock, with a thread for each subscription |
| A standing queue of 200 µs upstream (`tests/monitor`'s link) | From the first probe, it confirms a false 100 µs at once; begun later, after 33 minutes. It clears within 2 s of the queue's end. The floor cannot tell it from a longer route, so the manual states the limit |
| Adding, reordering, moving, replacing, renaming and swapping G.8275.1 grandmaster rows; renaming, moving and removing a radio; each with `apply` on real daemons | Held |
| 80 random reloads of `[[monitor]]` tables with 1 and 4 workers, and a pause | Held. The true error was within the bound afterwards |
| A relay with 100 radios and 12 ptp4l ports on `bnxt` and `igb`, live for 60 s | Held: no violation, `exchange_ratio` over 0.999, `vendor_usable_ratio` 1 |
| A forwarded drain through a relay with one parent, on real daemons | Held: 0.2 s, and no node left its lock |
| 18 edits of the manual's inventory | Each was planned or refused with its line. The manual's own example lacked the setting that it needs |

Not tried: a frame that fails in the middle of a batch.
