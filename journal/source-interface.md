# One interface for sources, and the G.8275.1 client port

## Problem

A parent was a UDP endpoint from the configuration to the state file, and `Candidate` read `GrantClient`. A G.8275.1 port has neither an address
nor a grant. A local receiver shared no interface with the parents, so `ParentFollower` had each loop twice.

## Options

| Question | Options | Choice |
|---|---|---|
| Where the profiles differ | A second session class; a session with a strategy | `ParentService`. Of the session's 330 lines, the matching of timestamps, the Announce lease, the timescale checks and the wait for a confirming Announce are the same in both profiles, and each has had bugs. The client port has 110 lines |
| Addresses in the core | `PeerAddress` as a variant in 58 files; two functions | `format_source_address` and `compute_source_key`. The core needs only a name and a key. Both keep their values for UDP, so stored files need no migration |
| Routing of frames | A reserved `Endpoint`; a call of its own | `handle_frame`. A datagram from the unspecified address could have matched a reserved endpoint, and so bypassed the port's authentication |
| A grandmaster's reference | A `TimeSource` too; apart | Apart. `TimeSource` is an input of the combiner, and a grandmaster has none: its reference is trusted by declaration. Passing it through the vote would add a rule and remove no code |
| An edit of a port's latency | Fold it into `delay_asymmetry_ns`; make it part of the key | The key. Folding keeps both latencies in the round trip, and a negative one would then make the proven interval too narrow. With a new key, the edit is the removal of a parent, which already revokes |
| A silent server | Deselect it after three intervals; keep it until another qualifies | Keep it. The lease ends its use anyway, and a new selection discards the link's set and survey |
| A standby's rate | The standbys' share; 16 a second | 16, which the profile fixes |

## What a change of server must discard

Announce carries the health, and Delay_Resp the time. The filter for delayed Announce copies would have dropped the new server's messages for as long as their
sequenceId was behind, and the old server's class 6 would have vouched for the new server's timestamps. So `Admission::kNewParent` clears the filter, the record and the
unpaired timestamps. `SessionNeverJoinsOneServersClassWithAnothersTime` tests that. A frame with a synctree item is rejected, because the item would replace the declared limits.

## Wrong guesses

- A port with `local_priority = 1` was expected to win over a synctree grandmaster. ptp4l announces an unknown variance by default, which the profile compares first.
- The status reports a first lock a few milliseconds before the page's record takes effect. `wait-locked` waits for the page.

## Tested

Twelve tests on veth pass with linuxptp 3.1.1 and 4.4: a grandmaster, a boundary clock, two servers on a bridge, a failover to unicast, and a ring through two
boundary clocks. All share the host's clock, so they show no error below the software timestamps' 2 µs.
