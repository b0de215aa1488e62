# Route changes and oscillator faults on one link

**Problem.** Both show as packets below the expected floor, or as a floor that has gone. A route
change must not move the time. A fault must be reported within the 10 s that descendants are excused.
Bursts hide either direction a third of the time.

**Choice.** Hold a checkpoint, collect samples, and compare the new round trip with the old one.
`docs/error-bound.md` has the decision table.

Figures are `simulate`: `estimation_benchmark --count 1000 --seed 10001`. Each event is undone later.

| Event | Trials with the truth outside the interval | Other results |
|---|---|---|
| 20 µs step, no bursts, 32 Hz | 0 | Counted after 0.5 s |
| 20 µs step, access link | 0 | 4.8 s |
| The same at 2 Hz | 17 | 23 s |
| 8 µs step, 10 µs exponential jitter | 5 | 6.9 s |
| 500 ppb step | 0 | 5.7 s |
| 300 ppb step, 10 µs exponential jitter | 85, by up to 3.7 µs | 17 s |
| 30 ppb step of a TCXO | 127, by up to 157 ns | Some are not counted before the undo |
| 20 µs one-way route change, longer or shorter | 0 | Worst error 40 and 560 ns |
| 200 µs standing queue | 0 | 336 ns |
| 50 µs longer or 30 µs shorter in both directions | 0 | 56 ns; bound over 5 µs for 5 s on average |
| 20 µs ramp in 30 s, one way or both | 0 | 158 and 2,045 ns |
| 30 ns/s ramp in both directions | 42, by up to 4.4 µs | |
| 15 ns/s one-way ramp | 105, by up to 1.4 µs | |

Slow delay ramps are the open problem. The filter has no state for a moving round trip, so it follows
one direction, and the next diagnosis starts from a dragged phase. A fifth state should be tried.

## What failed

- **Taking the phase shift from a free-rate fit at the present time.** A fit through a burst
  extrapolates badly, and route changes became faults with errors of 100 µs. The shift is now measured
  where each envelope has its samples.
- **Rolling the polygon back at each suspicion.** That discarded the evidence of small frequency
  faults. The polygon now keeps every sample, and only the result comes from the checkpoint.
- **Adopting a longer route from any sharp window.** One direction's envelope rested on packets from
  before the change, so a symmetric change looked one-way and moved the time by 10 µs for good. The
  envelopes must now overlap in time. A strict form of that rule stalled diagnoses for 40 s.
- **Learning a floor during a frequency ramp.** Curved phase shortens the round trip of a linear fit,
  and bounds stayed at 5 to 300 µs after the ramp had ended. Such fits now count as faults, and a
  return to the first floor restores the declared asymmetry.
- **Suspecting a fault from an extrapolated envelope without its margin.** Healthy chain-9 links had
  bounds over 5 µs for up to 13 s.
- **Trusting the kept floor after a phase reset.** A burst hid a route that had become shorter.
