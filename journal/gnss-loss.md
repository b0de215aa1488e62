# Grandmaster holdover, local references and calibration

## Problem

Clients dropped a grandmaster at class 7, so a radio below two rubidium clocks passed 1,500 ns after 118 s.
On leased lines, the asymmetry had to be guessed. [The manual](../docs/gnss.md#measured) has the results.
Options marked "estimated" were not built.

## Following a clock whose steering resumes unannounced

The GNSS program slews the clock back before it renews the lease, which breaks the link's declared limits.

| Option | Result |
|---|---|
| Keep the limits, and widen the result by the holdover bound | Unsound: the polygon extrapolates a rate that the slew has falsified |
| Add the holdover bound to each sample's error | Sound for the polygon, but a slew within an exchange refutes floors, so round trips and the survey need a second rule |
| Count the steering as wander, and compose at each tick | Estimated: samples are one period old, which costs 62 ns at 32 Hz, or 15 minutes of holdover |
| The same, composed at the newest exchange (chosen) | `simulate`: `usable_ratio` of at least 0.99996 for 4.4 hours on 10 seeds |

Holdover is opt-in. Existing configurations declare the limits of the steered PHC, and a NIC's crystal
leaves them within minutes of losing GNSS.

## What a node on its own receiver publishes

| Option | Result |
|---|---|
| Intersect GNSS with the parents, and keep their grandmaster and lease | Narrows by two grandmasters at once. A relay with GNSS could lock no client while the grandmasters are down |
| The node is its own grandmaster (chosen) | No new rule in the bank. Two such relays are also grandmasters with a backup |
| Give `role = "grandmaster"` parents | Estimated: its oscillator is steered at up to 2 ppm, so its bound would be about 1 µs |

Such a relay announces one step. With zero, children would skip the loop rule, and two relays that lose GNSS together would follow each other.

## What a calibration stores

An asymmetry interval, combined with a later and higher floor, is unsound: a route that lengthens in one
direction by less than the survey notices raises both delay limits. So it stores a lower limit on each delay,
which a later floor can only lower.

The estimate uses the interval's midpoint. That gave 94 ns with a receiver biased by up to 70 ns (`simulate`), so
no separate mean is kept. On carrier the worst error was 182 ns with one parent and 110 ns with weighted standbys, on
different seeds; the p99 bounds were 1,919 and 1,927 ns. Reaching 1,500 ns needs a second interval on the wire.

## Failures

- A suspect parent's cover was intersected with the newest pulse at the present time. One pulse has no rate, so
  it had grown by up to 5 µs, and a parent that was 3 µs wrong stayed covered. It is now intersected at the pulse.
- The state file was written only while locked, so a restart during an early outage lost the calibration: `usable_ratio` 0.89, now 0.99.
- Debian's ts2phc has an expired leap second table, and then logs each pulse 37 s off. With `free_running 1`, only the
  line before marks such a pulse invalid, so the feeder reads the debug log and not the `master offset` lines.
