# The daemon's operator interfaces

## Problem

Operators, monitoring and the GNSS side all talk to a process whose one thread also serves PTP. None
of them may delay it, or make it claim more than it knows. Thousands of these processes must also fit
on one machine. The rejected options were rejected by analysis, not built.

| Question | Choice | Rejected |
|---|---|---|
| Control socket | Non-blocking, on the event loop. `clients` is encoded 128 entries per loop iteration. The 33rd connection evicts the least recently active | A thread: it needs locks around the node. Refusing new connections: idle clients would lock out lease renewals |
| A request that waited in a paused daemon's queue | Dropped if its client has hung up, so a `drain` that reported failure does not start later | Executing it |
| Reference lease | The client reads the daemon's monotonic clock and sends an absolute expiry | A duration: a daemon paused for a minute would start a minute-old lease on resuming |
| Kernel sync status | Also requires `maxerror` under 100 ms | `STA_UNSYNC` alone: the kernel sets it at 16 s of `maxerror`, nine hours after the NTP daemon dies |
| Leap second on a system-clock grandmaster | The UTC offset follows the observed 1 s step, and reported offsets are ignored within 10 s of midnight | Using the report: it and the step are not simultaneous, so TAI would be 1 s wrong in between |
| Metrics | prometheus-cpp threads, started only if configured. Each scrape is a `status` request | Gauges set by events: they go stale and can disagree with `status` |
| State file | The frequency only, used only while free-running | Delay floors: after a route change a stale floor would make the bound wrong, and a floor that cannot be trusted saves no time |
| Test tools | chrony, linuxptp and Prometheus are unpacked under `build/` | Installing them: it starts services, and chrony replaces the host's time daemon |

## Footprint

`run`, a radio with one parent and software timestamps, on a 32-core VM at a load average over 100:

| | Private memory | Share of a core, three 20 s samples |
|---|---|---|
| `synctreed` | 836 KiB, of which 404 are libcrypto's relocations | 0.160%, 0.167%, 0.166% |
| A loop that only sleeps, receives and sends at 16 Hz | | 0.096%, 0.072%, 0.066% |

An exchange is one wake-up and four system calls, and 61% of the samples are in the kernel. The
wake-up with cold caches is the cost; no function of ours is above 3%.

With a standby parent as well, `./run bench footprint` gave 852 KiB and 0.266%, 0.238% and 0.235% at
a load average of about 55. The goal of 0.1% is missed. An idle host was not measured.

## What failed

- The check that no two configured paths are equal also compared absent paths, so the daemon refused
  to start as soon as a second path became optional.
- `status` and Announce use the newest record, which readers see 15 ms later. A test that read the
  page at the first class 6 Announce saw holdover, with a correct bound. `wait-locked` now waits
  for the activation, so that a script can read the clock straight after it.

## Input variants

29 variants of a configuration and 25 of a scenario (line endings, byte order mark, quoting, letter
case and so on) gave no crash and no silent misread of a scenario. The rejected ones are invalid TOML or
have a wrong type or value, and each message names the line.

`tests/fuzz/run.sh 3600 state_file` ran 46,968,340 inputs under ASan and UBSan, with no failure.

## Installation

In a minimal Debian 12 chroot, a user with sudo ran `./run package`. The packages installed with apt,
ran the demo and purged cleanly. systemd and udev were not running there;
[packaged-service.md](packaged-service.md) covers them.
