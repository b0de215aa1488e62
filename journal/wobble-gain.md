# Wobble gain

**Problem.** A 1 ppb frequency wobble with a period of 10 to 1,000 s may gain at most 0.1 dB in one
hop. Below a synctree relay it passes no filter, because maps are composed. On the link to a
grandmaster it passes the link's filter, which peaked at 2.7 dB on fibre and 4.9 dB on a loaded link.
All figures are `simulate`.

**The limit.** For a filter that follows a frequency offset without error, the integral of the
logarithm of the gain over all periods is zero. The attenuation of short periods must be repaid, and
0.1 dB up to 1,000 s repays a time constant of only about 1 s. The rest has to lie beyond 1,000 s. So
in the measured band the output must lag, and the node cannot tell whose oscillator moved: it also
lags behind its own wobble, by the time constant times that wobble.

**Choice.** `WobbleDamper` is a first-order low-pass filter after the link's filter, relative to the
mean rate over up to 300 time constants. The link's filter, the polygon and the diagnosis never see it.

| Option | Highest gain, quiet and fibre links, 10 to 1,000 s |
|---|---|
| None | +3.15 dB |
| More white noise in the link's filter | +0.37 dB |
| Damp the phase and publish the best rate; time constant 1 / bandwidth | +2.23 dB |
| The same, 2 / bandwidth | +1.49 dB |
| Damp phase and rate, 1.5 / bandwidth | +0.13 dB |
| **Damp phase and rate, 1.75 / bandwidth** | **-0.07 dB** |
| Damp phase and rate, 2 / bandwidth | -0.11 dB |

We expected the best rate to be harmless. But the published clock applies the rate at once and the
phase over 16 s, so the rate's own peaking passes through.

`bench/accuracy/wobble_gain.py`, highest gain of the first hop over nine periods:

| Link | Before | After |
|---|---|---|
| quiet | +2.74 dB at 50 s | -0.19 dB |
| fibre | +2.75 dB at 50 s | -0.13 dB |
| microwave | +4.91 dB at 100 s | -0.03 dB |
| shared, with bursts (chain-9) | +3.99 dB at 300 s | -0.07 dB |

After two and three hops the highest gain is -0.02 dB. Between neighbouring hops the amplitude
differs by each link's own noise: up to 0.05 dB on fibre for periods of 20 s or more, and up to 0.9 dB
on the shared link where the wobble is not already attenuated by 20 dB.

## Cost

| Figure | Without | With |
|---|---|---|
| chain-9 worst error, mean of seeds 1 to 400 | 292 ns | 306 ns |
| RMS error of a fibre first hop whose OCXO has its own 1 ppb wobble | about 2 ns | 4 to 12 ns |

A TCXO's 10 ppb would cost ten times that. So a change of more than 4 ppb restarts the mean and turns
the damper off for 50 to 100 s. Cheap oscillators and temperature ramps then keep the undamped
filter, and its peaking.

The mean adds a gain of its own while it is young. Measured from 200 to 1,400 s after boot, a
microwave link still showed +0.81 dB at a period of 600 s, and a fibre link +0.06 dB.
