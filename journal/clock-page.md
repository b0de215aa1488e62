# The clock page

## Problem

A writer may stop at any instruction, and readers must see no step, no torn record and no lock
claim that has expired. An early probe with 2,000 SIGSTOPs gave 2 steps for a double buffer with a
deadline check. Pending-then-commit gave none, but 34 of the stops made reads unavailable.

## Decisions

| Question | Options | Choice |
|---|---|---|
| How to mark an update as pending | An odd sequence number around the whole write; or a separate word that holds the activation time | The separate word. The record is copied before the mark is set, so only one clock read lies between mark and commit. An aborted update also needs no counter of its own |
| How many records | 3 is the minimum: previous, newest, and the one being written | 16 on the page, so that a checker that polls at 16 Hz sees both sides of every update. The slot count is a template parameter, so the simulator keeps fewer |
| Sub-nanosecond phase | Round the base time at each update; or carry the remainder | Carry it. Rounding can lose 0.5 ns an update, which is 16 ppb at 32 Hz (calculated). For the same reason, holdover extrapolates the last target and never the last record |
| Detecting an oscillator reset | Only a reading before the record in force; or a comparison with CLOCK_MONOTONIC | Both. The first misses forward jumps. The second uses the coarse clock, and brackets a precise reading only on a mismatch, because a caller paused between the two reads looks like a jump |

## Read cost

`build/bin/reader_benchmark`, median of 7 interleaved repetitions, shared 32-core EPYC VM (`run`):

| Oscillator | Bare clock read | `synctree_read` | Difference |
|---|---|---|---|
| CLOCK_MONOTONIC_RAW | 32.9 ns | 45.7 ns | 12.8 ns |
| CLOCK_REALTIME, with the reset check that a PHC also gets | 28.9 ns | 42.2 ns | 13.3 ns |

A single earlier pass gave differences of 20.8 and 14.8 ns. The compiler keeps the record in
registers, so what remains is the dependent chain after the clock read: one conversion, about eight
floating-point operations and one conversion back.

After the steered-PHC branch was added, one pass on a loaded machine showed 23 and 26 ns, which looked
like lost inlining. It was noise. Three alternating passes gave 12.9, 18.4 and 13.8 ns as it stands,
and 14.4, 14.9 and 13.6 ns with `[[gnu::flatten]]` (CLOCK_MONOTONIC_RAW), so the attribute was dropped.

The benchmark now also times the least that a rate-corrected clock can do: two conversions, one
multiplication and one addition cost 5 ns above the clock read. Three attempts on the rest, each the
median of 60 interleaved repetitions, in three alternating passes on a fully loaded machine:

| Variant (cumulative) | ns above the clock read |
|---|---|
| As it stands | 17.9, 20.1, 16.9 |
| The bound's terms regrouped for a shorter dependency chain | 18.7, 18.3, 18.0 |
| A first attempt without the retry loop or the record's copy | 18.2, 18.0, 17.7 |
| Fused multiply-add | 17.9, 16.3, 16.4 |

None gains more than the noise, so none ships. These short repetitions first showed 12 ns, which
was wrong: they ended before the record's activation and timed a free-running clock. The benchmark
now waits for it.

## Verification

The Spin model of the page has 3,632,960 states and no violation. It finds one without the pending
mark, without the writer's second clock read, without the generation check, and with the reader's
clock read outside that check. It assumes sequential consistency; the fences and the 100 µs commit
margin are argued in `record_ring.hpp`, not verified.

The process test (1,000 SIGSTOPs, 100 SIGKILLs) sees no step. It is weaker than expected: with the
pending mark removed it saw no step either, because few stops fall between the clock read and a
commit. It fails then only because no read becomes unavailable. The model and the deterministic
tests in `tests/clock/record_ring_test.cpp` carry the proof.

The model of the loop rule (three relays in a mesh, one delayed response, empty-disk restarts) has
1,144,924 states and no cycle. It finds a cycle without the label order, without edge expiry,
with expiry counted from the response instead of the request, and without the wait before a reset.
