# Overload lowers rates

A full relay denied radios, which then left the air, although at 2 Hz their p99 bound is 861 ns at two hops (`simulate`). One core
admitted 5,400 of 30,000, and 12 ptp4l clients at 128 Hz left 68 of 200 radios unlocked on a NIC with 1,667 timestamps a second.

## How a client is told

| Option | Verdict |
|---|---|
| An unsolicited grant for each change | Powers of two only. An estimate that moves by 10% would send 3,000 messages in 250 ms to 30,000 radios, and a lost one lasts until the renewal. Kept for the clients that can read nothing else |
| Answer only some requests | The server still pays for each request, and a client takes the gaps for loss: it sends replacements and renegotiates. Not built, so 0.7.0 stays at 16 Hz |
| A limit in every reply | Ships. Seven spare bits give eighths of an octave, and it costs no packet and no state for each client |

The limit first went into two more bytes of the session item. The lab's `early_service` check counts any longer item as leaked time, and
failed at once. The limit now shares the octet of the need, and the check is unchanged.

ptp4l 4.4 takes an interval only from its first grant, by its source. So the server lowers the Sync that it sends, and answers only the granted
share of Delay_Req. A CANCEL would make ptp4l take a new interval, but interrupts its service for each change. Not built.

## Who gets what

The old rule halved one client after another, in slot order, and stopped at 16 Hz. Now one service level for each resource sets every limit.
The table keeps a count for each distinct stream, so the level is a bisection over a few entries, whatever the number of clients.

- Admission counts least rates, with standbys as active, and the level counts present rates. Reserving 16 Hz for each standby would
  have slowed active radios for load that does not exist.
- Timestamps used to be converted into a limit on work by a measured ratio, which let the first clients keep 128 Hz. They are now a resource of their own.
  A lower rate would not help a radio there, because its unstamped replies are free. So radios lose timestamps down to one in eight, and then standard clients lose rate.
- The slow rise of the limit protects clients that cannot be slowed. Rates use the estimate without it.
- A grant used to survive a dip of the estimate. Base rates keep that property for a dip of 10%, or a relay near its limit would slow its radios at every dip.
- Clients that vanish hold their grants for 10 s, which would have restored rates too late. After 5 s of silence a client keeps only its reservation.
- A rate limiter with a fixed burst count stays blocked for seconds when its period shrinks. The burst is now a fixed duration.
- Each change of a standard client's grant restarted its burst of 64 replies, which undid the change for 8 s. With 7,000 such clients that keep sending at 16 Hz, the median latency
  was 99 ms. With a burst of 4 it is 2.8 ms, and the slowest gets 5.5 Hz (`run`, one trial each, on a saturated host).

## Figures

`./run bench capacity degradation --clients 30000` (`run`, default settings, plain veth, one core of a 32-vCPU EPYC machine, beside two capacity searches).
No client was denied or cancelled, no reply was invalid, and neither the relay nor one of the four real daemons lost its lock.

| | Run 1 | 2 | 3 | On a saturated host |
|---|---|---|---|---|
| Lowest rate of a client; mean, Hz | 4.15; 4.22 | 4.20; 4.25 | 3.95; 4.04 | 2.35; 2.67 |
| Reply latency: median; p99, ms | 4.9; 48 | 4.7; 56 | 5.6; 85 | 11; 99 |
| A real daemon's start to its lock, s | 1.9 | 2.0 | 1.9 | 2.1 |
| Reads outside their bound, of about 12,000 | 0 | 0 | 0 | 0 |
| End of the load to 16 Hz, s | 5.1 | 5.0 | 5.0 | 4.8 |

5 Hz needs 6.0 µs an exchange at 90% of the core, and one costs about 6.7. At 4 Hz, one request in seven renews its permit through UDP, against one in 27 at 16 Hz.
The p99 latency is not traced. All clients start within a second, so they also renew within one.

`scenarios/faults/overloaded-relay.toml` (`simulate`) gives 40 radios 128 exchanges a second for over a minute: the widest bound is 706 ns, and `transmit_ratio` is 1.
The 12 ptp4l clients and 200 radios (`run`) end with every radio locked at 16 Hz, and a p99 bound of 404 ns.

The sweep limits the servers of a fifth of its schedules on proven links. It leaves out surveyed links, because the checker's duration of a survey assumes its full rate.
`sweep --count 1500 --links proven --seed 3902` had no unsafe schedule. Of the 37 with an avoidable miss, 8 had a limited server, which is their share of all.

## Independent test

No wrong time, false bound or starved client was found. The live runs were on a shared machine, one trial each.

| Case | Result |
|---|---|
| 64 radios at 2 Hz (`simulate`): the relay's parent or grandmaster dies; 5% loss | No radio loses its lock, and the mean rate stays at 2.0 Hz. The widest bound is 974 ns, against 486 at 16 Hz |
| The same, and the relay is power-cycled | All lock again in 1.1 s, against 0.5 s |
| 15,000 generated radios (`run`): the grandmaster, and then the relay, is stopped for 3 s | No cancellation. A real radio locks again 0.1 and 0.3 s after the relay |
| 20,000 generated radios, of which about 30% or 70% ignore their limit (`run`) | No cancellation, and a real radio stays locked. The slowest client gets 4.9 or 4.3 Hz, and the p99 latency is 100 ms, where requests are dropped |
| 70,000 radios on two workers, 20,000 further grant requests a second, and two reloads (`run`) | 65,536 are admitted, in 65 MB. The relay and a real radio stay locked. 11,278 grants were cancelled while other programs took the cores |
| The end of those three loads | A real radio is back at 16 Hz within about 6 s |
| carrier at `radio_scale` 0.01, seed 77, without overload (`simulate`) | The median and p99 bounds are 712 and 998 ns, against 712 and 995 before |
| Release 0.7.0 at 64 Hz, in both exchanges (`run`) | It falls to 16 Hz and returns, and keeps its lock |
| ptp4l 3.1 and ptpd (`run`) | Sync falls to 4 Hz and returns. If the first grant was in the overload, both keep sending Delay_Req at 4 Hz |
| A first survey (`simulate`) | The first lock takes 211, 409 and 818 s at 8, 4 and 2 Hz. Radios that failed over to a standby with an incomplete survey held over for 415 s. One new radio among 19 locked ones, at a mean of 3 Hz, takes 280 s |
| Complete surveys, then 2 Hz for 30 minutes (`simulate`) | No radio loses its lock, and the widest bound is 982 ns |

Finishing first surveys one after another would halve their mean duration, but not that of the last. Not built.
The generator does not retry at the end of a lease, so the radios that ignore their limit stand in for that burst.
