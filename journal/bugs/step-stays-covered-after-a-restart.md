# A repaired grandmaster's step stayed covered for an hour

A radio with a plain crystal saw gm-a step by 7 µs, 8 s after its start. gm-a was stopped, repaired and started. When gm-b failed later, the radio held
over with a bound of 7 µs, although gm-a was right and `usable`. 0.7.0 locked. Both results repeat in `simulate` on three seeds.

The first guess was the rewrite of the source's states. A print of the detector showed otherwise: the step was 6,907 ns and the checkpoint's radius 8,281 ns, so the
source was not refused, and rule 9 covered the step. The likely reason why 0.7.0 passes is its later first lock (1.3 s against 0.7 s), with a narrower rate. That was not confirmed.
A refusal has evidence that ends it. A covered step had none but a second measured step, and a repair during a restart empties no set, so nothing measured one.

| Option | Result |
|---|---|
| Delay the first lock again | Only moves the size at which the step is refused |
| Measure a step at each new oscillator epoch | After 22 s, a crystal's checkpoint is 7 µs wide, so the measurement says nothing |
| End the cover when another grandmaster's source agrees with the set and excludes the time without the step | Chosen first, and corrected below. Two grandmasters that agree are what rule 5 needs for an adoption |

A source of the same grandmaster is no evidence: it can inherit the step without having measured it. With one grandmaster, the cover still lasts an hour.
`scenarios/broken-limits/step-repaired-during-restart.toml` fails without the change.

## Ending the cover was unsound

A review found a false bound that the change had added. The step is an estimate, which the node's own drift can make too large. A wide set of the other grandmaster,
as behind a one-way queue, then excludes the estimate and still contains both true time and the stepped time. With a real step of 2 µs and estimates of 2.8 to 3.7 µs,
7 of 27 scenarios went from no `bound` violation to 82 to 1,141 (`simulate`). `sweep --broken-limits --no-operations --count 200 --seed 7741` showed no difference.

The step now shrinks to the largest offset that the two sets allow, which contains the real step if the other source is true. All 7 have no violation again.
The rest, about the sum of the two radii, stays for the hour: the median bound in the first scenario is 633 ns, against 213 ns with no cover and 6,031 ns with all of it.
`scenarios/broken-limits/overestimated-step-and-wide-standby.toml` has the case. In 15 of the 27, the drift makes the estimate too small, and the bound is false with or without either change.

## The estimate was too small

The checkpoint's midpoint has 15 s of the node's own drift. The set that became empty has none, so a new set's offset from it, within 1 s, is a second estimate,
and the larger one is covered. It decides no refusal, because a ramp drags that set along. `scenarios/broken-limits/underestimated-step.toml` went from 1,876 `bound` violations to none.
