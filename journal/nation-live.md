# 300,000 radios, live

## Questions

One machine holds 30,000 live radios, so only more machines can answer these.

1. Does carrier on six machines pass with the datagram transport, where three runs over TCP were void? Its cold start is also the base of the next question.
2. With 300,000 radios below 4,000 relays, is there no violation, a worst locked error within 200 ns, and a cold start within 1.5 times that of 30,000?
   Where does the time go after a cold start, a grandmaster's death and a power cut of a third?

The smallest cluster for the second has about 60 machines of 8 cores, at 5,000 radios each. It is started only if the first passes.
