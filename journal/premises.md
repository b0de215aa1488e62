# Premises in place of revocation events

## Problem

0.7.0 sent a revocation as a durable count with a magnitude. A node that lost its disk could not tell
whether a limit had changed, so it presumed a revocation. Three relays that rebooted without disks gave a radio
a bound of 256 s, and 128 gave it 83,200 s, with a `transmit_ratio` of 0.81. In the other direction, a snapshot
or a second start lost a real revocation. Five of the README's wrong times had that cause.

## Options

The first three were prototypes, on a test network with a chain, a diamond and a ring (`simulate`, 2,000 schedules).

| Rule | False bounds; late locks | 128 lost disks: `transmit_ratio`; peak bound | |
|---|---|---|---|
| 0.7.0 | 61; 38 | 0.812; 83,201 s | |
| A set is void unless a digest of the chain confirms it | 5; 2 | 0.897; 1,280 s | 321 voids in 2,000 schedules without an edit |
| A digest of all parents, or else "unknown" | 3; 2 | 0.995; 2.5 µs | It stays unknown in a ring |
| The time of the newest edit | 0; 4 | 0.998; 2.5 µs | A future time hid later edits, and refusals outlived their premises. A step during an edit was followed |
| **Two times, a shift, and refusals with premises** | See below | 0.998; 2.5 µs | Chosen |

## What each part adds

- **Two times.** With one, a tool may date only the edits that weaken a limit, or else each commissioning discards every
  calibration below it. It would need the daemon's rules of implication. With two, the daemon judges a reload, and a harmless edit
  only raises the time that clients have seen. A start cannot judge: its record may be a snapshot from before a false edit and its undo.
- **A future time** is dropped by every node that has time, and replaced by a revocation now. A client does not keep one either.
  A tolerance of 256 s, for false time scales, was the first idea. It is needless once a future time is safe, so the tolerance is 1 s.
- **Only a count or a digest is dated anew.** Dating each revocation loops in a ring: B dates its edit, A forwards the time,
  and B takes that for a new edit at A. This was found on paper.
- **The shift** keeps the five tests of a step during an edit. It is an odometer modulo 2^32 with a random start, so a client that
  missed several edits gets their sum, and a lost disk or a snapshot gives a huge difference, which means "follow".
  0.7.0 sent the last edit's shift, and five of its expected failures were clients that refused a corrected time.
  The sum of the declared offsets needs no state, but a failover changes it, and can make it too small.
- **The detector** is the old checkpoint, widened by the shift and narrowed by the other sources. The prototype replaced the checkpoint
  with the other sources' sets. Keeping it needs no new state.
- **A refusal** stores the sources that contradicted it, and ends when edits can explain its offset. For that the shift of a wider
  `max_asymmetry_ns` is the difference of the limits. 0.7.0 used the whole round trip, which would have ended true refusals.
- **Removal of a parent** has no shift, so the node follows whatever remains. It still ends no refusal.

Wrong guess: a source that a parent has revoked can keep the benefit of its first set. A client with a correct standby then covered a
false edit of its other parent, and lost its lock.

## Cost

- While no source answers after an edit, the bound is 256 s. It was the size of the edit, growing at `max_offset_ppb`.
- An edit at a parent that a relay never used still revokes the relay's clients. The relay cannot know what it used before a lost disk.
- A radio now keeps its lock through a correction of 2 µs, and so removes it at the tracking rate of 38 ppb, in about 50 s.

## Results

| `simulate` | 0.7.0 | Now |
|---|---|---|
| Three lost disks in a chain: peak bound | 256 s | 984 ns |
| 128 lost disks: `transmit_ratio`; peak bound | 0.812; 83,201 s | 0.998; 2.5 µs |
| `sweep --count 600 --seed 90501`: failed; unsafe | 20; 0 | 21; 0 |
| `sweep --broken-limits --no-operations --count 400 --seed 90777`: `bound` violations; detectable ones | 45; 13 | 46; 14 |
| The prototypes' sweep, 10,000 new schedules: false bounds; late locks | 61; 38 in 2,000 | 0; 0 |
| `sweep --lifecycle dated --count 10000 --seed 4242`: unsafe; late locks | 0; 4 in the first 300 | 0; 0, and one re-lock of 38 s |
| The same with seed 9001, after the last fix below | | 1; 2 |
| `sweep --lifecycle undated --count 1500 --seed 78`: failed | | 0 |
| `sweep --lifecycle none --count 3000 --seed 5`: revocations | | 0 |

In `run`, the chain's peak bound is 982 ns. `tests/upgrade/run` from 0.7.0 keeps every radio locked in both orders.

The lab's sweep finds fewer false bounds than the prototypes' did. Its checker excuses a client until a parent's reply
has reached it, whereas theirs allowed 6 s, and so also tested the revocation in a denial.

The one new violation with broken limits, index 391, is a frequency step in a queue, 1.3 s after the grandmaster lost its disk.
It was not traced. 0.7.0 restarted its clients' sets at such a loss, which probably hid it.

## What the sweep found

| Schedule | Cause | Fix |
|---|---|---|
| Seed 77, index 9854 | Only sources of the node's own grandmaster narrowed the detector. A false offset was then a tie with a standby of the other, and was adopted when that fell silent | Any current truechimer narrows it |
| Seed 5 without edits | The first checkpoint was made one tick after the first lock. A source that fell silent in between left none, and a restart gave 256 s | It is stored with the lock |
| Seed 77, index 2355 | A false `max_asymmetry_ns` is still declared, and the other parent's bound overlaps. 0.7.0 does the same | None: a known issue |
| Seed 9001, index 3318 | One read, 0.5 s after a relay with a false limit first served. The limit is still declared, and the checker's excuse, which counts whole seconds, starts 16 ms later | None |
| Seed 9001, index 8132 | The radio keeps a bound of 29 µs after an edit has explained a step of that size, probably by rule 9 | Open |

## Independent test

| Finding | Cause | Fix |
|---|---|---|
| Seed 9001, index 3318 | The checker was wrong. The radio's exchange came at 131.97 s and its update at 131.984 s, but the exchange was credited to the next sample, at 132.05 s | An exchange lies between two samples, so the excuse starts in the second of the earlier one |
| The sweep did not test premises without time | Only a reply with time ended an excuse | A denial and a link-only reply end it too |
| It did not test edit times | Two lost disks around one edit were too rare | In a quarter of the edits, all relays lose their disks |
| With real daemons in a ring, two lost disks gave the radio 256 s without an edit | A relay without files heard a parent's premises before that parent had learned an old edit time. It took the rise for an edit, and counted a revocation. `none` missed this, because no configuration had an edit time. With old times, 300 of 300 schedules revoked | An edit time from a source that the node has not used is only passed down. Schedules start with old edit times: 0 of 300 |
| Seed 7311, index 151: 31 µs at a bound of 5 µs | A relay without files and without time reloaded a correction, and dated it 1 ms after its previous edit. The radio had seen a later time. The needless revocation above had hidden this | Without time, a revocation takes at least the configured time |
| Seed 9001, index 955: a radio refused a correction and kept 256 s | A relay returned to a snapshot and added the unknown shift of 256 s again, which repeated a sum that the radio had seen | That increment has a random part in each process |

The indices of the earlier tables belong to the generator before these changes.

| Mutant | Schedules | Unsafe |
|---|---|---|
| Premises count only in replies with time | 200, earlier generator | 6 |
| Link-only replies revoke nothing | 200, earlier generator | 3 |
| A later time revokes nothing; times are not merged; a configured time is ignored at a start | 150 each | 1 each, and 2 or 3 late locks. None in 200 of the earlier generator |
| Denials revoke nothing; counts revoke nothing; digests revoke nothing | 150 each, dated | 0, because link-only replies and times carry the same edits |
| Counts revoke nothing; digests revoke nothing | 200 each, undated | 3 and 9, against 3 without a mutant |

| `sweep --lifecycle` (`simulate`) | Unsafe; late locks |
|---|---|
| `dated --count 4000 --seed 9001`, before the last fix | 0; 1 |
| `dated --count 1200 --seed 6021` | 0; 0 |
| `none --count 500 --seed 55` | 0; 0, and no revocation |
| `undated --count 200 --seed 78`, with only the first fix of the product | 3; 1 |

Two of the undated failures are undetectable. In index 134, which also fails with edit times, a relay keeps a false bound for 10.3 s after packets
contradict a limit that is still declared; the checker allows 10 s. Its other parent gave no time until then. 0.7.0 passes it. It is open.

These held with real daemons: a correction in a ring with lost disks and edit times that were 30 s early, 20 s late or a day late; four mixed
chains with 0.7.0; upgrade, rollback and upgrade; 150 times SIGKILL; a deleted or truncated page file; a full tmpfs. Their costs:

- A configured time in the future revokes at each lost disk of that node.
- If the tmpfs fills before the checkpoint has its blocks, the next restart gives 256 s until a source answers. No alarm says so.
- A relay of 0.7.0 keeps that release's 256 s after a lost disk, and can refuse a corrected parent.
- A server with time that denies a client, as when it is full, sends no premises. This was read in the code, and not run.

**Can the 256 s during an outage be less?** Not by the shift: a polygon extrapolates from two false inequalities, so its error can exceed the edit.
The last exchange without any path limit, composed with the parent's set and grown at `max_offset_ppb`, would be sound for a node's own edit of a path limit.
It needs a second stored set for each source, and helps no client, because a relay without a chain narrows nothing. It was not built.

**Broken limits, seed 90777, index 391.** It has no `bound` violation now, but one of `frequency` and one of `traceability`, under a 33 ppb step in a one-way queue.
On the same schedule and 8 seeds, 0.7.0 has those two and also violates `bound` on all 8, with or without the lost disk, and this build on none. So it is no regression.
The generator of 0.7.0 draws another schedule for that index, with receivers on both relays. There `traceability` failed on 6 to 8 of 8 seeds, and in 0.7.0 on none:
a relay that loses its receiver picked its first usable parent, the grandmaster that later steps, where 0.7.0 picked the other relay. That grandmaster was healthy then,
and a step of 33 ppb for 14 s does not show in a bound of 2 µs. Later builds pick the other relay again, and pass on 8 of 8 seeds.

**Later.** Every denial now has the premises, and the page's file reserves the checkpoint's blocks. A future time still revokes at each lost disk, because the node cannot know
that its clients have heard of that edit; it has an expected-failure test.

A tighter bound after an edit was tried again on paper. By convexity, relaxing each inequality by d scales the set by 1 + d/m about any world that meets them all with a margin m.
A constant asymmetry gives such a world, but assumption 5 lets the asymmetry vary within its limit, so none need exist. Only the link's raw samples can rebuild the set.

The 400 schedules that 0.7.0 draws for `sweep --broken-limits --no-operations --seed 90777` were run on both versions, each with its own checker (`simulate`):

| Schedules that violate | `bound` | Of those, detectable | `accuracy` | `frequency` | `traceability` |
|---|---|---|---|---|---|
| 0.7.0 | 45 | 13 | 8 | 11 | 13 |
| With objections | 46 | 13 | 7 | 11 | 12 |
| And the step from the emptied set, and no set from a cut-off relay in a contradiction | 43 | 11 | 7 | 10 | 12 |

Other changes redrew the packet timings between the last two rows. Only index 198 is newly detectable: its bound is false for 1 to 2 s in both versions, and now until 0.25 s after the packets prove it.
