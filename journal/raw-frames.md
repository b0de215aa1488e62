# Raw frames

The [first comparison](packet-io.md#alternatives) of packet paths left three gaps. AF_XDP had no
timestamps, no path changed the receive side, and the winner, AF_PACKET, did not ship. All figures
are `run`, on an 8-vCPU AMD EPYC virtual machine with Linux 7.3, over veth.

## The completed comparison

`./run bench capacity alternatives --duration-s 3`: three alternating runs with 4,000 short or 2,000
standard clients. The prototypes do not join Follow_Up to Delay_Resp. "Sync delay" is the receive
time minus the reported transmit time in the short exchange, from the lowest first to the highest
99th percentile.

| Path | Short, µs per exchange | Standard, µs per exchange | Sync delay, µs |
|---|---|---|---|
| UDP, `sendmmsg` | 10.8, 9.6, 10.4 | 25.7, 25.9, 21.5 | 0.28 to 0.83 |
| UDP, one call for each send | 11.4, 9.9, 10.0 | 29.3, 26.5, 21.4 | 0.29 to 0.84 |
| io_uring | 9.8, 10.5, 11.0 | 28.8, 26.1, 20.0 | 0.29 to 1.20 |
| Segmentation, Follow_Up held | | 22.1, 23.1, 16.6 | As UDP |
| One-step Sync in software | | 17.5, 18.7, 14.3 | Spread of 2.0 to 6.8 in a run, against 0.5 |
| AF_PACKET sends | 8.1, 7.8, 6.5 | 18.0, 18.2, 15.9 | 0.26 to 0.58 |
| AF_PACKET sends and receive ring | 6.9, 6.6, 6.3 | 17.9, 16.7, 14.7 | 0.26 to 0.59 |
| AF_XDP sends, completion timestamps | 5.7, 5.5, 4.6 | 13.7, 15.2, 12.5 | **-4.6 to -0.38** |

- **AF_XDP** in copy mode stamps a frame when its buffer is released, which is after its delivery.
  A delay below the true one breaks the bound: a few stamps were over 100 µs late, and a relay that
  sent its own requests this way never locked. NICs with zero-copy metadata may do better; we have
  none.
- **The receive ring** saves 3 to 16% more in the short exchange. Part of that is only moved: the
  copy now runs on the core that delivers the packet. It would also feed the daemon packets that the
  input firewall has not seen. It shipped [later](packet-rings.md), as a separate setting.
- **AF_PACKET sends** ship as `server.raw_frames`.

## Finding the next hop

The first objection to AF_PACKET was a copy of the route and neighbour tables.

| Option | Verdict |
|---|---|
| Mirror the tables through netlink | Knows nothing of the firewall or IPsec, and the kernel stops confirming a neighbour that it sends nothing to. Not built |
| Reply to the source MAC address of the request | Needs the receive ring, and ignores asymmetric routes. Not built |
| Copy the next hop from the frame that a UDP transmit timestamp returns | Ships. One event packet in 24 takes the whole kernel path, and whatever that path changes keeps the client on UDP |

It is off by default. `CAP_NET_RAW` would let a compromised daemon capture traffic, the lab's device
does not model packet sockets, and it has never met a NIC with hardware timestamps.

## What each change gains

The speed of a vCPU drifts by up to 35% within minutes, probably with the load on its sibling
hardware thread. So four relays ran at once, and moved to the next of four cores every 250 ms. Each
figure is µs per exchange in one 5 s window, with 3,500 short or 1,800 standard clients.

| Change, by itself | Exchange | Without | With | Saving |
|---|---|---|---|---|
| Raw frames, next hops in `std::unordered_map` | Short | 11.4, 11.1, 11.2 | 9.6, 9.8, 9.7 | 14% |
| | Standard | 24.0, 23.7, 23.2 | 21.1, 20.8, 21.2 | 11% |
| Prefetch the grantees of a batch, on UDP | Short | 11.4, 11.1, 11.2 | 10.8, 10.9, 10.7 | 4% |
| | Standard | 24.0, 23.7, 23.2 | 24.3, 23.2, 22.7 | 1% |
| That and a prefetched flat table of next hops, on raw frames | Short | 9.6, 9.8, 9.7 | 9.3, 9.1, 9.3 | 5% |
| | Standard | 21.1, 20.8, 21.2 | 20.9, 20.4, 20.1 | 3% |
| Batches of 32 instead of 64, on UDP | Short | 10.6, 11.1, 10.5 | 10.7, 10.9, 10.4 | 0% |
| | Standard | 22.4, 21.6, 22.6 | 22.0, 21.8, 21.9 | 1% |
| Search the whole batch for a Follow_Up's Delay_Resp, on raw frames | Standard | 18.3, 18.5, 18.3 | 17.6, 17.5, 17.2 | 5% |

We had expected the prototype's 25% from the first row. Cache misses in the two tables took 10% of
the time, and the UDP packets 4%. The last row fixed a mistake: the search began after the previous
match, so one timestamp from the UDP socket made it skip the earlier part of the batch.
