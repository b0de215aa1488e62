# The live lab's device and runner

**Problem.** Test the shipped daemon, ptp4l and chronyd on real sockets, with modelled oscillators
and links, without root or timing hardware, and without giving any node true time. The choices
below were made by reasoning unless a figure is given. Figures are `run`, on a 32-vCPU EPYC VM.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who delays a packet? | The receiver holds it in a heap until its arrival time | A forwarding process doubles the packets. A sender-side timer puts the host's wake-up jitter into the link. netem needs root |
| Where do the models come from? | Each process loads its nodes' descriptions from one shared file and evaluates them as functions of true time | Parsing a 30,000-node scenario in each of 3,600 processes. A runner that publishes oscillator segments makes its own stalls into clock faults |
| Transmit timestamps | Computed in the device from the egress time, with no system call | The kernel's error queue: one more call a packet. It remains as `kernel` mode |
| Wire observations | Shared-memory counters that the sampler polls | A log of 1.15 million packets a second |
| Starting 3,600 processes | `clone(CLONE_VM \| CLONE_VFORK)` ahead of time; the device blocks each on a file lock until time 0 | `fork` copies 30,000 page mappings at every restart. `posix_spawn` cannot set the parent-death signal |
| Cleanup after SIGKILL | Parent-death signals, and a cleanup process that waits for the end of a pipe that all children inherit | Cleaning at the next start leaves the files until then. Namespaces are often denied to users |
| Concurrent runs | A bound socket reserves a /16 of loopback | Lock files outlive the run |

**Batches.** All egress times of a `sendmmsg` are read before the call, so the last packet of a long
batch would reach its socket after its modelled arrival. The device ends a batch when 8 µs a packet
would exceed the next link's floor. At full size 0.7% of packets still arrive late
(`host_delayed_ratio`). They look like queueing.

## Mistakes

- The first device replaced `recv`, `recvfrom`, `recvmsg` and `recvmmsg`, but a plain `read` of the
  socket returned the trailer with the true egress time. The true-time test now covers `read`.
- The first void rule counted sampling lag from time 0. Creating and mapping 30,000 pages delays the
  first pass by 0.6 to 1.1 s, against a limit of 1 s, so a healthy run could be void by chance. After
  the first 3 s the worst lag of a full-size run is under 50 ms, and the rule now starts there.
- The observer dropped a page at a power cycle without reporting the records since its last sample, up to 60 ms
  of them. It now reads the ring as it was 1 ns before the scheduled time, whether the sampler or the removal comes first.
- All nodes first shared one log, whose lines did not say which node wrote them.

## The void verdict

CPU utilization is a poor test: a machine can be full of low-priority work and still run every node
on time. The rule uses each process's own run and wait times from `/proc/PID/schedstat`, and the
sampler's lag.

| Run | `exchange_ratio` | Verdict |
|---|---|---|
| carrier, 32 vCPUs | 0.9988 | Pass |
| carrier, restricted to 22 vCPUs | 0.974 | Void: a relay ran 1.1 s and waited 3.8 s of 5 s |
| demo, on 2 vCPUs of a machine at load average over 100 | 0.9991 | Pass |
| carrier-chaos at scale 0.01, on the same busy machine | | Void: a radio host waited 4.9 s of 5 s. Up to 89 radios lost lock without a fault |
