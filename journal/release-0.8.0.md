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
