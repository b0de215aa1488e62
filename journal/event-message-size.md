# One size for event messages, and dithered departures

## The problem

The short exchange had a Sync of 236 bytes and a Delay_Req of 44. Each store-and-forward switch at 1 Gbit/s
turned that into 768 ns of error outside the bound. Signed links to a third party were unequal too, by the 42 bytes of the
freshness item.

## Options

| Option | Verdict |
|---|---|
| Pad each Delay_Req to the size of the last Sync | The first request is too short, and so falls below the floor. Authentication would move every floor. Not built |
| Move the status to a general message | A third packet for each exchange. Not built |
| 344 bytes, the largest message today | Any new field would move every floor again. Not built |
| 368 bytes, agreed in the session item | Ships |

Third parties get no padding, because some reject it. Version 0.4 ignores a PAD TLV but sends none. A new client
therefore pads to that version's Sync, and a new server grants that version only the standard exchange, which admission counts as 2.5 times the
work. Real daemons, upgraded in both orders with and without keys, locked and had equal sizes at every step (`run`).

## Results

carrier with `radio_scale=0.02`, seeds 7101 to 7110 (`simulate`):

| Links | Worst error, ns | Largest difference on one seed, ns |
|---|---|---|
| No delay by size | 285 | |
| `ns_per_byte = 16` | 284 | 11 |
| The same, with authentication | 293 | 15 |

## Dithering

On a slotted link, requests arrive at the start of the upstream slot, so prompt replies meet one phase of the
downstream cycle. A reply now waits for up to 6 ms. The daemon's 4 ms poll counts toward that, because the sum of both
would approach the 10 ms latency limit of the capacity benchmark. Deadlines are no longer rounded to 1 ms, which
beat with 1 ms frames.

A relay with 2,500 clients, in four alternating runs on a busy 32-core machine (`run`):

| Version | CPU time of an exchange, µs | p99 reply latency, ms |
|---|---|---|
| 0.4.0 | 12.3, 12.1, 11.6, 11.9 | 6.4, 4.5, 4.3, 4.6 |
| Padding, and delayed replies sent after a poll's new requests | 12.5, 11.5, 11.1, 12.9 | 8.7, 8.8, 8.9, 8.6 |
| 0.4.0 again | 11.7, 11.3, 10.4, 9.8 | 4.1, 4.1, 6.5, 5.9 |
| Sent before them (ships), with a Follow_Up for one reply in 128 | 12.6, 11.7, 11.3, 12.4 | 6.0, 5.5, 8.0, 7.6 |

The first pair shows no cost and the second 11%. The machine was too noisy to separate padding from dithering.
