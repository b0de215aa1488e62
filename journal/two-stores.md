# Two stores with named fields

## Problem

The checkpoint was a file of its own beside the clock page. A page without it proved nothing, so deleting one file
gave a bound of 256 s without any edit. The file was a copy of structs with `std::optional`, in five layouts that were migrated by `offsetof`.

## Options

| Question | Options | Choice |
|---|---|---|
| Where | After the mapped page, in the same file | Two slots of 1 MiB at 64 KiB, sparse. One slot would be torn by a kill during a write of several pages |
| How to write | `pwrite`, or a second mapping | `pwrite`. It wakes a reader's monitor once a second, which wakes twice a second anyway. A mapping raises SIGBUS on a truncated file or a full tmpfs |
| Format | JSON text; CBOR through a JSON value; CBOR written directly | The last, read back by the JSON library. Text has no infinity. A JSON value allocates for each of about 300 fields, each second on every radio; that was not built |
| Field names | One macro for each format; one table | One table for both stores. A structured binding in it fails to compile if a struct gains a member that the table lacks |

A store of 2 sources has 3.2 KB and takes 6.5 µs of CPU; that of 16 takes 36 µs. The earlier CRC, `open` and `pwrite` took 7.0 and 41 µs.

The state file keeps version 1. Its evidence moved to the section `integrity`, so 0.7.0 still reads the surveys and calibrations after a rollback.

The files `.reset`, `.clients`, the subscribers and the check of the pulses' second are still separate. Their loss only delays a lock or a notification.
