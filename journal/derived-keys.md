# A key for each link

## Problem

Every radio of a fleet held the one key, so a radio taken from a lamp post could impersonate a grandmaster, or forge any report.
Shutting it out meant a rotation of all 300,000 nodes.

## What selects a key

| Option | Verdict |
|---|---|
| A random key for each link, listed on both ends | Rejected. A relay's file changes with each client, and the plan directory would store 608,000 secrets |
| Derive from the key ID, which is unique to a client | Rejected. Nothing ties the ID to an address, and replay state, reports and grants are all by address. Each unknown ID would cost a derivation |
| Derive from the clock identity | Rejected for the same reason. It would admit a radio from an address pool, see below |
| **Derive from the client's address and a generation** | Chosen. The key ID stays one number for the whole fleet, so the order of a rotation in `apply` did not change at all |

The chain is root key, server secret, client key, each by one block of HKDF-Expand. Two neighboring radios get a key straight from the root, so no relay has it.
The root's fingerprint stands in each key file as a public label, which lets `apply` compare the nodes as it does for shared keys. The digest covers the secrets themselves.

Two relays that are each other's client have two keys. Selecting one by the order of the addresses would change the key when one stops being the other's parent, without an overlap.
So each signs with its key as a client, and accepts both.

## Where the keys are stored

| Option | Verdict |
|---|---|
| In each configuration | One atomic file, and old installers keep working. Rejected: configurations are readable by all, and are kept in version control |
| A key file for each node in the plan directory | Rejected. It doubles the files of a plan, and `sa_file` would differ between the directory and the node |
| The root key in `configs/sa.cfg` | Rejected. Each script of 0.7.0 would copy it to every radio |
| **`apply` formats a node's key file when it installs it** | Chosen. `plan` does no derivation. The file names its own signing key, so one configuration serves for both kinds of keys |

The cost: an installation by hand from `configs/` has the shared key until the first `apply`. The documented command of 0.7.0's `commission --apply`
installs no key file, so only `apply` starts the migration.

A daemon of 0.7.0 has one key for all peers, and a node signs with one key ID. Migrating around such a daemon needs a planned state that depends on nodes two hops away, and leaves
the fleet key valid on its relays for every address. So the migration waits for the last upgrade. Once one node has link keys it never reverses by itself, and a node
that has dropped the shared key does not get it back because a peer's metrics, which are not authenticated, claim to sign with it.

## Shutting a node out

Removing the address from `allowed_networks` is not enough: a prefix of the settings can cover it, and the next radio at that address would get the stolen key. Hence the generation.

| When the generation of a removed address rises | Verdict |
|---|---|
| In `plan` | Rejected. A truncated inventory, corrected before any `apply`, would cut off every restored radio. A replaced relay would lose its clients before its successor locks |
| At each change of the name | Rejected. Renaming a region would cut it off. `plan` prints a notice instead |
| **In `apply`, once no planned node can use the address** | Chosen. It is stored before the first command. A server with a covering prefix rejects the address at once |

## Impersonation above the signature

A client chooses its clock identity, and two tables were keyed by that alone:

- An objection counted as a parent's if it had that parent's identity, so a radio could make a relay of a ring widen its bound, or erase another's objection. With link keys, the address must match too.
- The replay state of a third party's messages was by identity, so a client could block that stream with a late timestamp. It is now by address too.

A relay still relays its clients' reports to the fleet tool without their signatures, and so can misreport them.

## Cost

`protocol_benchmark` (`run`) has the CPU time of a signed exchange without sockets. A derivation happens once for a client and reload, so the cost is that of finding its 64 bytes of hash state.

| Cache | Host | Clients | Shared key, µs | Link keys, µs |
|---|---|---|---|---|
| `std::unordered_map`, prefetched | Loaded, median of five | 4,096; 30,000 | 1.58; 1.94 | 1.96; 2.28 |
| **Open addressing** | Loaded, median of seven | 4,096 | 1.80 | 1.90 |
| The same | Idle, two runs | 4,096 | 0.89, 0.92 | 0.91, 0.99 |
| The same | Idle, two runs | 30,000 | 0.94, 0.98 | 1.01, 1.05 |

I expected the prefetch to hide the map's nodes, but each lookup still follows two dependent pointers. A third idle run, whose host stalled, gave 1.14 against 1.35, and 1.14 against 1.07.
The remaining 0.07 µs comes on top of the kernel's share of an exchange; it is [2.4% of a whole daemon's cost](capacity-gap.md#derived-keys).

Each signed packet also compared its source with every allowed network in turn, a byte at a time. That is one entry for each client in a planned fleet. It is now a binary search in merged ranges.

## On real daemons

`./run bench fleet operate` (`run`): 200 daemons, at a load average of 60 to 85 on 32 cores. Each first `apply` is killed about halfway. No radio lost its lock, and no exit status was false.

| Change | Commands | Both runs, s |
|---|---|---|
| Migrate from the shared key | 404 | 6.2 |
| Add a radio | 3 | 1.9 |
| Replace a relay with 48 radios; a core relay | 103; 21 | 4.4; 3.9 |
| Rotate every key | 406 | 6.3 |
| Revoke the keys of a running relay | 51 | 2.1 |
| A setting that restarts both links of every radio; every relay | 378; 10 | 5.7; 9.6 |
| A looser limit on every link | 398 | 10.3 |

## Not built: a radio from an address pool

The surveys and their premises, the reports, the metrics endpoint and the former links are all stored by address. A radio without one needs a key that is bound to its identity for the first contact,
and then some record of which address that identity may use, or any pool radio could sign as any other. That is a lease table in the relays, which the fleet tool would have to read and store.

## Independent test

On trees of nine real daemons (`run`), unless a row says otherwise.

| Attempt | Result |
|---|---|
| An old `plan-link-keys.json`, or an old copy of the whole directory | **Broke**: `apply` reinstalled the stolen keys and exited with 0. See bugs/fleet-backup-undoes-revocation.md |
| A lost `plan-link-keys.json` | **Broke**: `plan` and `keys` generated another root key and exited with 0. The same fix |
| `--revoke-keys` for a row with a new address | **Broke**: only the new address was revoked, and the stolen radio stayed locked. Each former address of the name is now revoked too |
| A new row at the address that another row left in an earlier, unapplied plan (no daemons) | **Broke**: it inherited the keys without the notice |
| A node's `sa.cfg` copied into `configs/`, as the error message and the manual of 0.7.0 advised (no daemons) | **Broke**: a `KeyError`. It is now named |
| Revoking one relay, both relays, both grandmasters or every node, in a tree, a ring and a chain | Held: exit status 0, and no loss of lock with commands of 0.1 s |
| The same with `--jobs 1` and commands of 2 s | One parent: no loss. Both parents: their radios hold over until they are reloaded. An overlap would keep the stolen keys valid, so the manual says to use two runs |
| A command that installs only the key file, or only the configuration, in a rotation, revocation, removal and migration | Held: exit status 1, except for the migration with the key file alone, which is complete |
| Removing a radio while a paused one blocks a rotation | Held: it is shut out at once |
| 16 kills of `plan`, 8 of them after the commit, and 6 full disks, with 5,000 rewritten files (no daemons) | Held: all old or all new after the next command |
| Directories of 0.7.0, and of the last commit without link keys (no daemons) | Held: no configuration changes |
| 50 variants of an inventory with `neighbors` (no daemons) | Held: none is misread |

A new name at the same address, in one edit, still keeps the keys with a notice: the tool cannot tell it from a renaming.
