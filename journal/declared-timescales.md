# A declared timescale and the leap table, in place of stored UTC offsets

## Problem

Three wrong times and one limit of 0.7.0 had one cause: an undated UTC offset was part of TAI. It came from `tai_offset_s`, from the
`.utc` file, or from an option. A restored file brought back a corrected offset, a declaration outlasted a leap second, and
the edit that each leap second needed excused a step of the parent.

## Decision

A source declares its timescale. UTC is converted by tzdata's table, or by an offset that is known to be present. Nothing is stored.

| Question | Choice | Why |
|---|---|---|
| The host's table has expired | A built-in table, to 1 July 2027 | Debian 12's first tzdata 2025b expired in June 2026, so a plain table gave no lock on the development machine. tzdata 2026f confirms the built-in one |
| When a table ends | At the first possible leap second after its expiry | Nothing can change earlier |
| TAI and GPS sources after that | Keep their lock | They do not depend on UTC |
| A running reference on UTC | Keeps its lock if it is healthy across the midnight | Otherwise stale tzdata ends the lock of every grandmaster in the same second |
| A running third party on UTC | No lock without a valid offset | Its late step would be adopted after an hour. Not built: following its steps as for a reference |
| A fixed option after the table's end | Counts only if it has changed once for each missing half-year | Otherwise a reboot after an unlisted leap second gives the wrong time that the file prevented |
| An option that contradicts the table | Followed, with an alarm | 0.7.0 documents it, and a table can be wrong. Refusing it is safer, and remains open |
| A first declaration of a timescale | No edit | It corrects no earlier declaration, so a step beside it is refused. If it does move the time, the operator adopts it |
| The `.utc` file | Read once. It can only refuse, and is deleted when the offset is known | A restored file and a true one are the same bytes |

## Rejected

- **The offset in the state file.** It is the same defect in another file.
- **A pure function of the date for references.** The kernel repeats a second, so the date is ambiguous there, and a time daemon can
  step late. The tracker still changes the offset with the step, in memory.
- **A PHC on UTC.** Its step at a leap second is an oscillator jump.

## Wrong guesses

- An unannounced step at an unlisted midnight first only suspended the offset. A caller that still reported the old offset then moved
  TAI by 1 s, so the step counts as a leap second, as it did in 0.7.0.
- A grandmaster on TAI kept its offset valid across an unlisted midnight, because its reference was healthy. A live run with an
  unannounced leap second showed 37 as valid. TAI shows no leap second, so only a caller's report now carries the offset across.
- A wrong option that was removed stayed in force, and became valid. The table now replaces it.
- Near midnight, an outdated report's flag was taken as new, and announced a second leap second.

## Cost

A node on UTC that learned an unlisted leap second forgets it at a restart, and has no lock until tzdata or a report supplies it.
A false offset that is reported once no longer outlasts a restart. `source = "system_clock"` never expires, so that test networks keep
running; after a missed leap second it is 1 s off. A step during a change or removal of `timescale` is still a step during an edit.

## Independent test

| Tried | Result |
|---|---|
| A table that differs from the built-in one, as current tzdata does | Each restart of a grandmaster logged a holdover, because the table was applied by a reload before the first lease. It is now read before the node exists |
| The date of the system tests | They used the host's tzdata, so those with a feeder, the kernel or a parent on UTC would have failed from July 2027. The harness now supplies a table |
| The kernel reports 36 s | It was followed, 1 s off. Nobody declares that value, so the table now overrides it |
| `system_clock` after the table's end | It had no alarm, and now has one. It still keeps its lock: this source checks nothing about the clock, and a test network must start on any date |
| `reference.timescale` edited on a running tree | Held. Each bound covers the new time, and `reset-clock` gives the lock |
| An option that contradicts the table | Still followed, as a false declaration with an alarm. Overriding it would remove the only remedy for a wrong table |
| Storing a reported offset again | Rejected. After the table's end, a reboot without a report gives no lock and an alarm, so no second is lost silently. Before it, the table is right. A lock on a stored offset is the fault of the restored file |
