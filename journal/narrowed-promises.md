# Where the documents promised less than the requirements

An independent reading of release 0.6.0 listed 25 places where a document narrowed a requirement (N1 to N25), and 15 where two
documents disagreed (X1 to X15). Each N row is **fixed**, **impossible**, **open** with a failed attempt and an expected failure, or
only a limit of the **lab**. A row with several parts has several results. One part of N13 has none of the four.

| Row | The narrowing | Result | Reason |
|---|---|---|---|
| N1 | Time is monotonic only within an epoch | Fixed; impossible; open | A lock after a PHC reset waits until it cannot step back. After `reset-clock`, the operator has asked for the step. A node that has lost its page and its oscillator's phase cannot know what it last published. Open: [a step after over 2 ms of drift under a stopped daemon](bugs/relock-after-phc-reset-steps.md), with its failed attempts and expected failure |
| N2 | A power cycle may go back by the last bound | Impossible | A node in holdover that was ahead, and one that was behind, leave the same disk and see the same packets afterwards. Waiting out an unknown bound would break the 30 s. It needs an error longer than the whole reboot |
| N3 | 100 ppm plus 8 ns; an oscillator that moves by more | Lab; impossible | The 8 ns are the rounding of two reads. No program corrects a frequency change before a packet has shown it. Two slews beyond a false offset limit were fixed ([one](bugs/slew-ignores-rate-beyond-limit.md), [two](bugs/false-max-offset-slews-too-fast.md)) |
| N4 | No bound while free-running; reads can fail; ptp4l gets no bound | Impossible | Without a packet, every time fits. A failed read says nothing false. A third party's client has no field for the bound |
| N5 | The bound rests on declared limits | Impossible; open | Timestamps depend only on (downstream delay − offset) and (upstream delay + offset). The defaults declare nothing about a path. Open: [a broken limit that the packets do prove](bugs/late-detection-of-silent-faults.md) can be noticed late, as in `excess-drift` |
| N6 | Rare defects within the limits | Fixed; open | The constant queue and the step after a PHC reset are regression tests. [The wider sweep](bugs/sweep-omits-operations.md) found others; those still open are among the README's known issues |
| N7 | A surveyed bound is statistical | Fixed; impossible | [The survey's journal](bugs/survey-takes-queue-for-floor.md) has the two fixed triggers, and two worlds each for more switches and for a slot wait. A queue that outlasts the window gives the packets of a longer route. A shorter route under a queue gives those of the old route |
| N8 | The checker's excuses | Fixed in part; impossible; lab | [Each excuse](bugs/checker-excuses.md) is removed, narrowed or argued. Several are still wider than their arguments. That is a limit of the lab's checks, and has no test |
| N9 | Reads succeed again after a PHC reset under a stopped daemon | Fixed; impossible | The reader fails or covers the offset, at any age of the page, unless [the jump is within the error of a comparison with the host clock](bugs/small-phc-jump-is-ignored.md) (`resets-cancel-within-a-read`) |
| N10 | The 5 µs are configurable; false declarations | Lab; impossible | The default is 5 µs. The rest is N5 |
| N11 | A node may leave `locked` | Impossible; open | A one-way queue and a clock that drifts at its limit give the same packets. Staying locked is wrong in the second world. A loss that the oracle avoids is N21 |
| N12 | Overload | Impossible | A core and a NIC's timestamp unit have finite rates. The server refuses what it cannot serve |
| N13 | The wobble gain is measured on three hops | Lab; not fixed | Hops compose raw oscillators, so no servo is cascaded. chain-9 checks the error of nine. A young link or a TCXO [can still have a gain above 0.05 dB](wobble-gain.md), such as 0.81 dB on a young microwave link. That has no expected failure |
| N14 | Loops through a third party | Impossible | A relay that forwards no label or path gives the same messages whatever its own source is |
| N15 | Traceable within the last 2 s | Impossible | A failed parent and a lost or delayed packet look alike for a while. 2 s is the price of surviving a few losses at 1 Hz |
| N16 | A local reference is its own grandmaster; spoofing | Impossible | A pull within the drift limit gives the pulses of a true reference and a drifting oscillator |
| N17 | A node may stay `locked` through a failover | Impossible | Until its lease ends, a failed parent looks like lost packets, as in N15. After that, a node is locked only to a frequency-checked alternate and within its budget, so its holdover may have no duration |
| N18 | 30 s from a working path, plus the slew | Impossible | No lock exists without a path, and 100 ppm limits the slew. `lock_required = false` is for clients that a full server must deny, and for links that can give no floor |
| N19 | The timeout waits for a survey, an excuse or a majority | Fixed in part; impossible; lab | [The excuses](bugs/checker-excuses.md), as in N8 |
| N20 | Only avoidable misses count | Impossible; lab | The oracle exhibits a history that fits the packets and lies beyond the budget. A miss that only steering to the midpoint would avoid is counted as `avoidable_by_centering`, and is no violation |
| N21 | 1% of schedules have a late lock | Fixed in part; open | [Late locks](bugs/late-locks.md) has the attempts and the expected failures |
| N22 | An hour of holdover after a silent fault; ramps; longer routes | Impossible; open | With one grandmaster, [a step of either end](bugs/checker-excuses.md) gives the same packets. The ramps and `longer-route-during-outage` are in scenarios/known-failures/ |
| N23 | Late locks do not change an exit status | Lab | `sweep` exits with 1 on each avoidable miss, and its test has a ceiling. `simulate_random.py` judges safety, and counts the rest |
| N24 | The lab's device is no sandbox | Lab | `src` includes nothing of `lab`, and `simulate` gives a node no access to true time |
| N25 | What the lab does not exercise | Fixed in part; lab | Sweeps now draw PHC resets. The independent check calls `synctree_read`, and the reader's tests stop a writer inside an update |

| Row | What the code does | Change |
|---|---|---|
| X1 | The bound holds within the limits, but for the README's known issues | The code was fixed, as in N6 |
| X2 | A new server gives a 0.4.0 client a shorter exchange, so the order matters | deployment.md: radios first |
| X3 | A running daemon replaces a deleted page and marks the old one stale. A stopped one cannot | None: each statement names its case |
| X4 | After a reset, reads fail until a new epoch locks, or until the daemon notices if it never locked. Under a stopped daemon, they succeed once the bound covers the deviation | The code was fixed, as in N9; synctree.h |
| X5 | The key is required if the parent is a relay | configuration.md |
| X6 | An Announce grant implies the others for a standard client | security.md |
| X7 | A node also follows its own reference | security.md |
| X8 | systemd restarts on failure, except for status 2 | deployment.md |
| X9 | A draining server admits clients, and asks them to move | The help of `undrain` |
| X10 | The prediction is for the peak after start-up | performance.md gives both periods |
| X11 | Five packages | deployment.md |
| X12 | Some settings depend on the driver | nics.md no longer denies it |
| X13 | The bound grows by `max_steering_ppb`, 2 µs a second by default, unless `holdover_budget_ns` is declared | None: the changelog describes release 0.3.0, which had no such key |
| X14 | Each epoch has one step | architecture.md |
| X15 | The independent check is the stricter one: its runs call no `reset-clock`, so a new epoch is a violation there | None |
