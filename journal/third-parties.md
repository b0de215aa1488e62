# Third-party parents

## What the real programs do

`run`, over veth with software timestamps, or in the lab for phc2sys.

| Program | Behaviour | 0.4.0 | Now |
|---|---|---|---|
| ptpd 2.3.1, `clock_class=6` | Stamps UTC, but announces the PTP timescale with offset 0 | Locks 37 s off | `ambiguous_timescale`; locks with `tai_offset_s` |
| ptpd 2.3.1 with UTC data | Grants 0.5 Hz Announce and 1 Hz Sync | No lock in 60 s | Locks |
| ptpd 2.3.1 as a client | | Works | Works |
| ptp4u 2920b41, IPv4 and IPv6 | Drops a message with an unknown TLV, sends from ephemeral ports, grants 1 Hz | No lock in 60 s | Locks |
| phc2sys 3.1.1 and 4.4 (0424405) | `-a` needs a subscription and the port properties | | Follows a steered PHC only |

No package has ptp4u. It was built against Debian's Go libraries, which lack the calls for hardware timestamps, so
those functions were removed. Its protocol code was unchanged. The suite has a mock of it.

## Negotiation

A silent server may be ptp4u or a synctree server that is down. If the latter gets plain requests, it serves the
client as a standard one, without a bound.

| Option | Verdict |
|---|---|
| Alternate plain and extended requests | A returning synctree server is taken for a third party half the time. Not built |
| A configuration key | The default stays wrong. Not built |
| Probe with a plain Announce request, and end every attempt with the extended request | Ships. A mistake needs four losses in a row, and ends at the next renewal |

The first rate search kept whatever rate it had reached when a server became ready, and one client stayed at 0.5 Hz
Announce. The preferred rate is now tried again after such a grant, and at each renewal.

## Timescale flags

Requiring timeTraceable would refuse ptp4u, which never sets it, and ptp4l's defaults. Both announce class 6, the
PTP timescale and an offset of 37 that is not valid. So that combination is believed, and only a missing or impossible
offset is refused. ptpd with `utc_offset=37` but without `utc_offset_valid` sends the same flags and, by its
source, still stamps UTC. No packet tells it apart, so it needs `tai_offset_s` or a majority of other parents.

## The lease and the samples

The lease runs from the Announce. A lease of 1.75 s cannot span Announces 2 s apart, so slower rates get the period
plus 0.75 s. The alternative, never to lock, would exclude ptpd's defaults and some routers.

A shorter lease did not protect the bound. A grandmaster that lost its reference and moved by 300 ppb gave 41 to 164
`bound` violations among 40 radios (`simulate`, 5 seeds), from samples between two Announces at 8 Hz. Holding each sample
until the next Announce gave none, and changed the p99 bound by under 20 ns.

## Two-step transparent clocks

A clock such as linuxptp's creates a Follow_Up for a one-step Sync, which was the first way to detect one. One that does
not is invisible in the short exchange, and in the lab no radio locked through it. Starting every session with the standard
exchange would raise the load when a whole network boots. One Follow_Up in 128 replies costs under 1% more packets.

## UTC data

A reference that reports 51 or 18 after a cold boot is refused, so nothing needs correcting. Recovery from a wrong
second would cost 10,000 s of slewing.

A grandmaster on the system clock could refuse service whenever its reference omits the offset, but the manual promises
phase service then. It uses its own record and tzdata's table. That leaves one case: an unannounced leap second
while the host is off, with outdated tzdata, makes the declared `utc_offset_s` false.
