# Status item version 2

## Problem

The signed short-exchange Sync was full: 44 bytes of message, 30 of reply, 14 of generation, 192 of status, 42 of freshness, 42 of
signature and a 4-byte PAD make 368. That size cannot grow, because every commissioned floor depends on it. Version 1 had already
folded the chain's pause into the last octet of the expiry, and the confirmed radius into the followed set's field. The second of
these caused a false bound. Four mechanisms need more: premises, link-only replies, limits under a SyncE lease, and a healthy holdover.

## Options

| Option | Frees | Result |
|---|---|---|
| The four limits as binary32, rounded up (the design review's proposal) | 16 bytes | Rejected. A client stores its parent's limits and compares them. A parent that is upgraded would send 0.100000001 in place of 0.1, which reads as a widened limit and voids the client's time in the middle of an upgrade |
| The four intervals and the estimated rate as binary32 | 36 bytes | Chosen. The time intervals are relative to the estimate, so outward rounding adds 2^-23 of the radius. A rate of 100 ppm gains 0.008 ppb a hop, and one of 2 ppm 0.0002 ppb, beside widths of 30 ppb and more |
| The generation at the end of the reply item, not in an item of its own | 10 bytes | Chosen |
| Two TLVs in every reply, one for the link and one for the time | -10 bytes | Rejected: with the SyncE fields it came to 181 of 182 bytes, and only with limits of 16 bits and a 48-bit expiry |
| One TLV: item 9 is the time fields and then the link fields, item 8 the link fields alone | | Chosen. Both grow at their end, and a check on the wire needs only the item's code |

## Result

The status has 166 bytes, and no field has two meanings. That alone ended the false bound of `bugs/reference-loss-between-renewals.md`.
It has 18 bytes for premises and 4 for a branch identifier. 26 bytes remain,
of which limits under a SyncE lease need 24: three binary32 limits, and the lease's start and end as 48-bit raw times. Those limits may
be rounded, because no earlier release stored them.

A link-only reply is a different C++ type, `LinkStatus`, which has no time in it. The prototype used a flag in `SourceStatus`, where
one missed test of the flag would serve time.

The version is negotiated by a session flag, which 0.7.0 neither sets nor echoes. A client decodes both versions without state, so
a server can be upgraded or rolled back under a grant.
