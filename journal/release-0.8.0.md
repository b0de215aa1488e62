# Release 0.8.0: what 0.7.0's users keep

**Problem.** 20 reproductions of earlier bugs, which follow 0.7.0's manual, no longer ran. A break is justified only where users gain, so I looked for the gain in both causes.

## Prometheus lost the radios of every fleet

15 scripts wait for a radio's series in the generated configuration. Removing the radios saves 100 GiB at 300,000 of them, and nothing that matters at 12, where it still removed their history and dashboards without a word.

| Option | Result |
|---|---|
| A second target file that the operator adds to `prometheus.yml` | What we had. Every fleet needs the step, and each `plan` writes 300,000 targets that few read |
| List that file in a new `prometheus.yml` | `plan` keeps an existing `prometheus.yml`, so an upgraded fleet still loses its series |
| Scrape a radio until `apply` has seen its digest | A fleet that is installed by hand would scrape 300,000 |
| **`scrape_radios`, true by default up to 100 radios** | Chosen. The 15 scripts pass unchanged. `plan` prints a notice when the default removes the radios |

The limit is a judgement. 100 radios have about 10,000 series. A higher limit would spare more fleets the step, but a pilot should meet the monitoring that it will have at full size, including its firewall rules.
The tests of the reports set the key to false, so they still prove that no radio's scrape is needed.

## The daemon needed libbpf and libelf

5 scripts install the daemon into a root with 0.7.0's dependencies. So does an operator who upgrades a node with `dpkg --install` and no mirror. Radios never use the fast path.

| Option | Result |
|---|---|
| Depend on `libbpf1` | What we had. `apt` resolves it, and `dpkg` does not |
| `dlopen`, and recommend the package | A relay without it would silently serve about half as many clients |
| Only libbpf static | The root lacks libelf too |
| **Both static** | Chosen. `synctreed` grows by 0.4 MB. zlib stays shared, because dpkg needs it |

The cost: a fix of either library needs a rebuild, although both parse only the embedded object. libelf is under the LGPL, so whoever distributes the binary must let its users link it again. `SYNCTREE_BPF_LIBRARIES=bpf` restores the shared libraries.

## What was tried (`run`, on a loaded machine)

| Check | Result |
|---|---|
| `./run package`, `./run arm64`, `./run demo` and `./run fleet` in fresh clones | Pass. The arm64 daemon prints its version under emulation, and was not run further |
| `test_packages.py` with `SYNCTREE_PREVIOUS_PACKAGES` of 0.7.0: a virtual machine with systemd, 0.7.0's state file, the unit's capabilities, the fast path and the purge | Passes |
| The 160 reproductions, unchanged | 152 pass. 4 fail on 0.7.0 too, 3 need the `.utc` or the checkpoint file, and 1 counts link-only replies as service |
| `./run bench fleet operate --released-programs`, 200 daemons | No loss of lock, and no false exit status |
| `tests/upgrade/run`, both orders | No radio lost its lock during another node's upgrade. Its own took at most 0.86 s |
| 12 daemons planned by 0.7.0's tool and installed by hand; then `plan`, the upgrade, `apply`, `derived_keys = false`, and a rollback of each daemon | No radio lost its lock to a server's upgrade or to `apply`. An edit by hand that needed a restart made `apply` exit with 1 and name the key |

The rollback showed a missing step: 0.7.0's tool refuses version 4 of `commissioning.json`. The changelog now says so.

## Figures

The product froze at 4fb7eb2d. Four small fixes followed, up to f315e0c7: a setting's type in `plan`, a cover's rates, the lease after a first lock, and a reload of the leap table. The lease fix was then [narrowed](bugs/parent-change-after-first-lock.md), after all these figures.

| Figure | Build | Seeds |
|---|---|---|
| Sweeps; recovery, bound, relative bound and GNSS rows (`simulate`); chain-9 beside the peers (`run`) | 4fb7eb2d | 770200 to 770701; 7703; 7711 to 7713 |
| Re-lock misses on 0.7.0's schedules: 182 against 208. One schedule violates `bound` in both | 5d3c6fcb | 770100 |
| 300,000 radios | [Four runs](nation-live.md) | 7401 to 7404 |
| carrier live: the three valid runs. Five of a3721940 had locked in 8.1 to 9.0 s, within 137 ns | f315e0c7 | 7811 to 7813 |
| carrier live: the three void runs | f315e0c7 | 7801 to 7803 |
| carrier-chaos live | 8b8e127f | 4202 |
| Capacity | 7e8de549 | |
| G.8261 | 63031ae6 and later | 1 to 3 |
| The record check | f315e0c7 | 4301, 4302 |
| Vendor sites, the steered ladder, the survey, the other rows of the bound, carrier on six machines | Earlier development builds | |

| The void runs of carrier, on a contended host | 0.7.0 | f315e0c7 |
|---|---|---|
| Void | 2 of 3 | 3 of 3: two for a starved radio host in the first 4.5 s, and one for 2 missed updates |
| Last first lock; last stable lock, s | 52 to 68 | 10.8 to 15.8; 12.9 to 51.6 |
| Worst error, ns | 121 to 141 | 110 to 119 |
| `relock` violations | 0, 13,933 and 0 | 0, 8 and 0 |
| Cores | 21.9 to 26.1 | 21.7 to 23.6 |

holdover-rounding gives 48 ns on its own seed, and 63 to 144 ns on five new ones. The 144 ns is a TCXO radio's, below a relay that stays within 67 ns.

On two cores, f3d98d47 passed the unit stage in 621 s, the system stage in 5,656 s, sanitize in 1,324 s and fuzz in 656 s, with a warm compiler cache. Lint was not run there.
