# A common holdover without grandmasters

All figures are `simulate`.

## Problem

With both grandmasters down for an hour, radios of one network differed by 3.4 to 8.8 µs, although handover and TDD need only their relative phase. There were two causes.
Relays that lose one grandmaster in the same tick have equal labels, so neither may follow the other. And no node ever changed between two parents in holdover.

## Options

| Option | Result |
|---|---|
| An election, with a root that goes on issuing labels | Not built. It needs a field on the wire, and a fresh label would no longer mean a path to a grandmaster |
| Lower each first-level relay's label by its identity, always | Not built. It would change the order of labels in every failover |
| Labels that grow at a rate that depends on the identity | Not built. One root would overtake another after hours, when the change costs microseconds |
| **Keep the frozen labels as the order of roots, and break their ties once** | Chosen |

A relay without a parent raises its label's time by under 1 ms, by depth and then identity, while the label is 3.5 to 5.25 s old. The loop rule lets a relay without an edge raise its label, so its proof stands.
A later claim would put a relay above a frozen parent that was only briefly cut off, and it could never follow that parent again.

Each node then takes the parent with the latest frozen label, if its bound is at most 1.2 times the present one's. It leaves for one with 0.6 times the bound, so a TCXO does not lead an OCXO for long.
No lease is involved, so no node is `locked`, and no bound rests on the choice.

| Widest spread of the radios' errors, five seeds | Before | After |
|---|---|---|
| 12 relays in two levels, an hour | 3,441 to 8,844 ns | 70 to 154 ns |
| `outages/common-holdover`, ten minutes | 191 to 604 ns, with two roots on three seeds | 81 to 225 ns, always with one root |

The absolute error is that of one oscillator, as before: 0.8 to 5.6 µs after the hour. `transmit_ratio` stays at 0.033, because the absolute bound grows by the declared drift whoever leads.
Relays that list no path to the highest root keep their own; in the first row, three roots remain, and all radios reach the same one.

## Independent test

**A paused root lost its clients.** A relay that was paused while its label was 3.5 to 5.25 s old made no claim. Its client did, was then above it, and had no parent until a grandmaster returned.
After five minutes the two were 296 ns apart, against 6 ns before the claims existed and 6 ns now. A relay now claims after its label has frozen too, unless it had a parent when the claim was due.
The test is `outages/root-paused-at-its-claim`. A parent of release 0.7.0 never claims, so by the code a client that is cut off or paused in those seconds does not return to it until a grandmaster does.

**Held.** 40 schedules with one to four partitions and pauses within 6 s of the grandmasters' failure had no violation, and a re-lock within 2.2 s.
With real daemons (`run`), a partition at 3.5 s, a pause, a second partition and a kill had no violation, and a re-lock within 0.86 s.
