# A relay that had not yet seen a spoof narrowed a radio's bound

**How it showed.** One of two grandmasters ramps by 0.01 ppb/s. The radio's bound was false over 10 s after the packets showed the ramp: 271 ns against an error of 289 ns in seed 773004 (`simulate`).

**Cause.** The relays' asymmetries differ, so one covers both grandmasters from 330 s, and the other from 346 s. The second relay's set removed the first one's cover.

**Fix.** A relay detects the other grandmaster's offset only once the two sets conflict. Until then, another relay's cover is within two widths of its set. So it refutes only a wider cover.
Keeping every cover would let one relay with a false link widen, without limit, the bound of radios that have a correct alternate.

| Each change is on top of the one above it | Seeds 773001 to 773040 with a violation |
|---|---|
| Before | 13 |
| Keep a small cover against a relay of the same grandmaster | 7. The first relay moves to the other grandmaster, and its cover was then ignored |
| Keep it for any grandmaster. After a change of parent in a dispute, cover the new parent's whole set, which the checkpoint had cut | 1. The first relay has no lease for 0.3 s at its change |
| Keep it without a lease | 0 as first recorded; not run again |
| Not against a relay that has a cover of its own | 1, first recorded as 0. See [the open case](#open-a-relays-own-detection-is-late) |

Without the last change, each hop's cover widened the next one's: in index 200 of 0.7.0's `--broken-limits --no-operations --seed 361003`, `transmit_ratio` fell from 0.86 to 0.19. It is 0.86 again.
A small cover still costs some: index 158 transmits 0.78 of the time instead of 0.88.

Before any relay has detected the ramp, the bound can still be false, as with any [ramp within the drift limits](../../docs/error-bound.md#what-packets-cannot-show).

**Test.** `outages/slow-spoof-seen-by-one-relay`, on four seeds.

## The cover's rates

The first version also kept the cover's rates. After a step they span thousands of ppb, so radios with a correct alternate exceeded the frequency limit of 100 ppb and stopped transmitting, with time bounds of 700 ns.
The node now keeps only the cover's times, and its rates are those from before this fix. Figures are `transmit_ratio` in `simulate`.

| | Without the cover | Times and rates | Times only |
|---|---|---|---|
| `outages/small-step-beside-correct-relay`, three seeds | 1 | 0.945 | 1 |
| Five levels, and a first-level relay steps by 250 ns and back; one seed | 1 | 0.841 | 0.9997 |
| 59 random meshes of three to five levels, with one small step of phase or frequency at the top | 0.9848 | 0.9795 | 0.9849 |

Rejected: keeping the rates within two widths of the other relay's. The widths grow with each hop, and the second row reached only 0.89.

The rates change no verdict of those meshes or of seeds 773001 to 773040. In all three columns, 14 or 15 meshes violate a promise after the silent fault, five of them `bound`; those were not traced.
Seed 773028 violates `bound` at a relay with or without the rates.
Without a broken limit, 202 meshes with edits, restarts and longer routes transmit as long as without the cover. So do 267 receivers that step and return within 12 s.

## Open: a relay's own detection is late

In seed 773028, the packets of `relay-0` prove the ramp at 335.0 s. Its two sets conflict only at 346.02 s, when it raises its alarm and covers both.
All 177 reads in between are false, by 100 to 124 ns; the last has an error of 269 ns and a bound of 151 ns. The checker excuses the first 10 s, and counts the rest as one violation, which was first taken for one false read.
The packets showed the fault, so this is a bug and not a limit. The seeds without a violation can have such reads too, within the 10 s.

**Test.** `known-failures/spoof-detected-late`.
