# A read without a system call

## Problem

A thread that faults with SIGBUS blocked is killed, and anyone who may write the page's file can truncate it. So 0.7.0 unblocked
SIGBUS in each read, and `synctree_read` went from 60 to 290 ns: 12 times the vDSO's `clock_gettime`.

## Options

| Option | Result |
|---|---|
| Check the mask once for each thread | A signal handler with a full mask still dies. That is a weaker promise |
| A flag of `synctree_open` | The default stays slow or unsafe |
| A private copy in the reader, renewed under the guard | A record may be committed 100 µs before it activates, so only a tight loop would gain |
| A sealed memfd, passed over a socket | `synctree_open` would wait for the daemon, and a read would have to connect again after a restart |
| System V shared memory (chosen) | It has no `ftruncate`, needs no running daemon to attach, and ends with its last user |

The segment is the writer's existing private copy, so the daemon does no more work. The file stays the durable copy, and the one that
0.7.0 and containers with their own IPC namespace read.

## What keeps it safe

| Case | Mechanism |
|---|---|
| The writer stops between the two copies | Both get the pending mark before the one clock read. The file commits first, and any failure on the mirror falls back to the file |
| The writer dies | Its successor retires the mirror. If that cannot reach it, as after a rollback to 0.7.0, the mirror expires 250 ms after its last record |
| The file is damaged, deleted or replaced | The writer changes the key in its next record, so readers of the old file return to it, and get its error |
| The identifier names another segment, or a local user's forgery | The segment's creator must own the file, and its newest record must have the random key |
| A second daemon starts on a copy of the file | It retires a mirror only if that mirror's creator has exited, and otherwise waits 265 ms for it to expire |
| The host has 4,096 segments | Only `synctreed` asks for one, not the lab's hosts of many radios. Without one, readers use the file |

The key is in each record, and not in the header: 0.7.0 writes zeros there, so a rollback leaves no stale key.

## Measurements

`run`: a C loop on the page of a locked radio with software timestamps, three alternating runs on a loaded VM, in ns of CPU.

| Library | `synctree_read` | vDSO | Ratio |
|---|---|---|---|
| 0.7.0 | 297, 287, 297 | 24.7, 23.8, 24.4 | 12.0 to 12.2 |
| Without the mask call alone (measured earlier) | 89 to 115 | 24 to 26 | About 4 |
| The mirror, without checksums | 77, 76, 79 | 23.5, 24.1, 24.2 | 3.2 to 3.3 |
| The three clock reads and a linear map, with no page | 39, 40 | 22.5, 22.2 | 1.8 |

The goal was 2.5. Two coarse clock reads exclude a suspend and a time namespace, and cost about 11 ns. The other 37 ns are the record's
validation and the arithmetic of time, bound and leap second, which the next ordered read of the TSC cannot overlap.

## What failed

- I took the copy of the 208-byte record for that cost. A path on which the compiler copies only the used fields gave 3.15 to 3.29.
- By analysis, one coarse read would do if its value were cached for each tick. But a fork into another time namespace within that tick would go unnoticed.

## Independent test

A C loop read through 60 restarts in each of four cases: kills, rollbacks to 0.7.0, damaged files and a steered mock PHC. Of 680 million
reads, none went back or had a false bound, and no segment was left. The unit's system call filter allows the calls, and it has no `PrivateIPC`.

| Found | Fix |
|---|---|
| A killed writer seems to run while it is a zombie, or if it was in another PID namespace. Readers then kept its mirror beside the successor's records | The successor waits for that mirror to expire |
| A user namespace shows all unmapped users as 65534, so the creator's check accepted any of them | Such a reader uses the file |
| A reader attached a reused identifier before it checked size and creator. Under `mlockall` that faults in the whole segment | It checks before and after |

The segment has mode 0644, like the file, but no directory protects it. It holds the time and the node's identities.
