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

## The small files

`.reset`, `.second` and `.subscribers` last one boot, so each became a section of the page's file, with two slots of its own. One shared record would have
been rewritten with every checkpoint, and would have tied three components to the checkpoint's codec. The sections keep their bytes, so the migration is one
function that moves a file into a section. That removed three copies of the code that opens, checks and replaces a file.

Two files stay apart. `.pulses` belongs to the feeder, which is another process. `state.json.clients` must outlast a power cut but not a restore from a backup, changes
whenever a standard client arrives, and can have megabytes. As a section of the state file, each arrival would rewrite the calibrations, and a full disk would lose those first. Its loss only delays a lock.

## A failed write of a section

It truncates the file, and so discarded the later sections until their next change. A verdict on the second changes rarely, so a restart could miss it. Now the next write of any section writes all of them again.
