# A live lab on several hosts

**Problem.** carrier took 23 to 25 of 32 cores, so 300,000 radios need many machines. The checker must still know
true time to the nanosecond, although machines agree only to a millisecond and a crossing takes a hundred times a link's delay.

## Design

A packet carries its egress time, and is stamped at egress plus the modelled delay. It is never delivered before that time on the
receiver's clock. So every run is a valid history in scenario time, whatever the skew: each message arrives after it left. Skew and crossing
time only add latency between a simulated NIC and its host.

| Question | Chosen | Rejected, and why |
|---|---|---|
| How do clocks stay together? | Each host steps true time forward when a status from another host is from its future | Slewing toward the first host needs a rate in every clock read, a lock-free segment list that survives a stopped runner, and a filter. Every node clock is a function of true time, so a forward step is the same as a stall |
| Transport | One TCP connection for each pair of hosts | UDP needs its own loss detection, fragments at an MTU of 1,500, and a second channel for the records |
| Who sends to another host? | A gateway thread in the runner | A socket in each node process listens outside `--hosts`, and cannot batch |
| From a node to the gateway | Loopback UDP | A shared ring must survive a writer that is killed or stopped at any instruction |
| What reaches host 0? | Each node's monitors after the run, about 7 KB | The samples are 5 million a second at 300,000 radios |
| Placement | Equal loads along a depth-first order of the preferred parents | A graph partitioner would cut fewer standby links, but the gateway is not the limit |

The hidden latency has three limits, each of which only adds delay to the packet: 100 ms, the bind of the socket, and the last event of the
receiver's oscillator. Without the last two, a packet could be stamped with the phase from before a power cycle or a PHC reset, and be read after it.

## Does carrier run on six machines?

**Question, written before the test.** Does carrier, with 30,000 radios, run live on six machines of 8 cores? With what skew, delivery latency
and load, and where does its time go? One machine cannot show clocks that drift apart, a real network's latency under load, or unequal machines.
