# Wire format and grant table

## Problem

The codec and the server run once for each packet, on a relay and in the simulator. The probes put
one receive and one stamped send at 8.6 µs, so the target was a few percent of that, in 256 bytes a
client. The status also carries guaranteed intervals, which encoding must never narrow.

Figures are `run`: `build/bin/protocol_benchmark` on one core of a 32-core AMD EPYC VM with a load
average near 50. They vary by a factor of two with the load, so all three runs are given.

## Numbers on the wire

Fixed point or binary32 would save about 44 of the reply's 232 bytes. Either needs outward rounding,
and an estimate that is moved back inside its rounded interval. binary64 is exact, so the property
test asserts equality. The smaller formats were not built.

The price is that a sender can supply NaN, so the decoder checks the range of every number.

## Codec

| ns, three alternating runs | Plain | With `gnu::flatten` |
|---|---|---|
| Encode Delay_Req | 15.9, 8.3, 8.8 | 11.4, 6.5, 12.1 |
| Decode Delay_Req | 18.7, 14.6, 12.6 | 16.1, 11.6, 16.8 |
| Encode short reply | 40.7, 31.1, 27.4 | 21.3, 16.0, 21.9 |
| Decode short reply | 86.7, 60.5, 58.8 | 59.1, 59.0, 87.9 |

Only the gain on encoding the reply is outside the noise. Caching the encoded status for each
snapshot could save at most that 20 ns, and was not built.

## Grant table

One slot holds a client's grants and the hooks of three intrusive indexes: a hash by endpoint, a tree
by deadline and a list by rank. A slot is always in all three, so a grant cannot exist without its
timer. A heap with lazy deletion was rejected because a flood of renewals would grow it.

| Clients | Heap bytes a client | One short exchange without sockets, ns |
|---|---|---|
| 4,096 | 253 | 172, 322, 346 |
| 30,000 | 250 | 467, 577, 558 |

| Change, by itself | Before | After |
|---|---|---|
| Two flags of the slot moved into the grantee's padding | 261 B | 253 B |
| Inlined comparison of endpoints, 4,096 clients | 174, 196, 174 ns | 170, 244, 198 ns |

The second was a wrong guess and was reverted. `perf` put 31% of the time in `memcmp`, but that was
the cache miss on the slot, and it moved to the caller.

## Duplicated requests

A short-exchange reply has the sequenceId of its request. If the network duplicates the request,
there are two replies. The client could pair the receive time of the first with the transmit time of
the second, and see a delay below the true floor, which breaks the bound. Only the first reply is
therefore stamped. Every other pairing lengthens the delay, which is safe. Dropping old sequenceIds
would also be safe, but would silence a restarted client that starts inside the window.

## Forged requests

ptp4l holds an Announce grant with a standby server and sends nothing until it renews.

| Option | Result |
|---|---|
| Stop a stream when its client is silent | Starves ptp4l's standby. Used for synctree clients, which always send |
| A short first grant, then the full duration | Two forged packets buy 1,000 s |
| 10 s plus twice the client's age | Chosen: a stream outlasts the requests by at most twice their span, plus 10 s |

A client that renews at three quarters gets 10, 24, 60, 150, 376, 940 and 1,000 s. `run`: ptp4l 3.1.1
and 4.4 each kept their service and their standby for 45 s, with four grant messages from the active
server.

`run`, drain: ptp4l 4.4 moved its Sync grant to the standby when Announce changed to class 165.
ptp4l 3.1.1 with `free_running` selected the standby but requested no Sync from it, which is its known
fault in the UNCALIBRATED state.

## What the field-report tests found

A third-party server that denied every request while it started left the client at 8 exchanges a
second for good: 800 in 100 s where 1,600 were due (`simulate`). The client took each denial of Sync
as a refusal of its rate. It now does so only while it holds an Announce grant.
