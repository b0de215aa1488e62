# Vendor radios in the lab

**Problem.** Most of a carrier's radios cannot run synctree. A site node serves them over G.8275.1, and the lab had neither packet sockets nor a standard client, so nothing
compared such a radio with true time, or the announced class with the bound.

## Design

| Question | Chosen | Rejected, and why |
|---|---|---|
| Scenario keys | `vendor_radios` on the serving node, or at the top level for every radio | A node entry for each radio needs its parent's name, so 24,000 radios need 6,000 entries |
| Names | `vendor-N-K` | With `N-K`, each pattern for radios would match them, and a reload cannot name one |
| How frames travel | In bundles, through one socket for each process | A datagram is never faster than loopback, but a patch cable takes under 1 µs. ptp4l filters no outliers, so each preemption would be its error. Earlier tests hid that behind floors of 20 ms |
| ptp4l's two sockets | The device interprets their classic BPF | Sorting by message type would fit only ptp4l |
| The simulated client | Runs inside its site's host, which advances it at each wake-up | A host of its own needs a mailbox and a window. It has one link, so the order of events is the same |
| The report | Separate `vendor_` keys | Such a radio has no bound. Counting it in `transmit_ratio` by its true error would claim what no operator can know |

**`announced_class`.** A check of each Announce against the bound at its egress misses a node that stops sending, and fails a node that is stopped between its decision and
its system call. What matters to a radio is how long it believes a false class. So the checker follows the claim as a receiver would, and adds up its time over the budget.
The sum catches a port that sends class 6 only twice a second. Samples are up to 62 ms apart, and only the time between two false ones counts.

## Results

Worst error of a vendor radio after the warm-up, with seed 1. `run` uses Debian's ptp4l 3.1.1 with its default servo, on a saturated machine.

| Scenario | `run` | `simulate` |
|---|---|---|
| `vendor-site.toml`: a site at depth 8, bursts of 2 ms, a grandmaster's death, two relay crashes and a pause | 96 ns; the site itself 85 ns | 90 ns; 79 ns |
| `vendor-no-site.toml`: on the access link, 30 s | 0.73 ms | 0.50 ms |
| `carrier-vendor.toml`: 6,166 sites and 24,664 vendor radios, three failures | | 131 ns, always at class 6; the sites 118 ns |

The last took 51 CPU minutes on six threads of a saturated machine, and did not finish within 90 s on 32 idle cores. It has not been profiled. A site wakes twice for each Sync of each port.

Of 300 sweep schedules with seed 4001, 53 had sites, and none broke `announced_class` or `early_service`.
