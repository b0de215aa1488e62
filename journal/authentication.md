# Authentication and replay protection

## Problem

The AUTHENTICATION TLV proves that a key holder wrote a message, but not when or for whom. A
sequenceId wraps after 68 minutes at 16 messages a second, so a recorded reply eventually matches a
new request. A short-exchange reply does not name its receiver, and a recorded CANCEL works for ever.
The protection must survive loss bursts, and restarts with an empty disk and no knowledge of time.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| A sequenceId window, as in ptp4l | Blocks after a gap. `run`: ptp4l 4.4 with `free_running` changed parent and then logged 22 rejected messages before the trial ended |
| A counter that starts at the time of day | A booting node does not know the time |
| A counter on disk | The disk may be stale or empty |
| A random nonce for each start, accepted when it changes | A recording of an earlier start is accepted again |
| Nonce, counter and echo, with a challenge for an unknown nonce | Chosen. It costs 42 bytes a message, and one retry at first contact |

The local nonce is a hash of the start seed and the peer's address. A challenge therefore needs no
table entry, and replays from forged addresses cannot fill the table.

A port has no clock, so idle entries are evicted by message count. The first design evicted whenever
the table doubled. It was dropped before it ran: when 30,000 clients join in turn, each pass would
evict the previous batch before its second message, and the table would never grow.

A property test replays recorded packets across random restarts of both sides. With the check of
the echoed counter removed, it fails on its first case.

## Cost

`run`, on a 32-core AMD EPYC VM with a load average of 50 to 70, OpenSSL 3.0, three alternating runs.
The first column is `protocol_benchmark` with 4,096 clients. The second is the CPU time of
`synctreed` with 3,000 clients on the testbed of `bench/capacity`, where every exchange completed.

| Key | µs an exchange, without sockets | µs an exchange, over veth | Heap bytes a client |
|---|---|---|---|
| None | 0.17, 0.32, 0.35 | 10.8, 11.6, 12.2 | 253 |
| SHA256-128 | 1.81, 2.27, 2.12 | 14.0, 14.3, 14.3 | 359 |
| SHA256 | 1.49, 2.14, 2.18 | | 358 |
| AES128 | 1.49, 2.18, 2.12 | 14.5, 14.0, 14.5 | 358 |
| AES256 | 1.39, 2.34, 2.29 | | 358 |

Authentication adds 24% to the CPU time, which is 19% fewer clients a core. The choice of algorithm
makes no measurable difference.

## Interoperation

`run`: ptp4l 4.4 over veth for 45 s with each of the four algorithms, as the client and as the
grandmaster. `synctreed` locked to it, ptp4l measured offsets from `synctreed`, and `synctreed`
counted no authentication failure or replay. One captured message for each algorithm is a unit test,
because Debian's ptp4l 3.1.1 cannot sign.

## Replay state expires by time

State was evicted after a number of checked messages, so copies of one recorded packet evicted live peers. The
threshold also grew with the table, so client churn could outrun it. A least-recently-used table of fixed size
would never forget a third party that stepped its clock back. State now expires after 32 to 64 s, and has a fixed
limit. A rate limit on challenges would let a flood starve new clients, so each message is challenged once instead.

## Turning it on in a running tree

A link was down while only one end had keys.

| Option | Reloads of each node | Drawback |
|---|---|---|
| Accept, then sign, then require | 3 | The first step is needless: a node without keys ignores the TLV |
| Require a signature from each peer that has signed once | 2 | A rollback of one node cuts it off |
| Sign and accept everything, then require | 2 | No protection in between; chosen, with an alert |

A permissive node also accepts a wrong signature. Dropping it would stop no attacker, who can omit the
TLV, and would turn a mistyped key file into holdover.
