# The steered time's error on carrier

**Problem.** carrier's worst error was 126 to 166 ns over ten seeds. All figures are `simulate`, in ns.

## The roofline

With exact filters and equal weights, the same ten seeds' drawn asymmetries give 99 to 125. Seed 7710's
worst radio has 125 of that kind: its three access links have -71, -65 and -69, and its parents -64, -58
and -46. A node cannot tell that from the truth. Worst radio of 300 draws in a model without noise:

| Estimator | Median | 93rd percentile, a typical worst of ten | 99th | RMS |
|---|---|---|---|---|
| Equal weights | 111 | 125 | 131 | 33.2 |
| Weights from propagated variance | 111 | 124 | 130 | 33.1 |
| That, and one of each two sibling relays also uses the other | 108 | 122 | 129 | 33.0 |
| Radios take the midrange, the centroid of the intersection | 113 | 127 | 135 | 32.7 |

We expected the midrange to win on bounded errors. But the worst radio is one whose three links agree, and
there the midrange only averages fewer parents. None of these was built: the other 41 ns were the filters'.

## The other 41 ns

A copy of carrier without asymmetry showed four causes. Single links ran on the lab's models in a temporary
harness. Each row is that change alone.

| Cause | Change | Effect |
|---|---|---|
| A slot's minimum selects timestamp noise, more so in the idle direction. At depth 8 the mean error was -12 | Average the samples near a slot's lowest | Fibre at 32 Hz: mean -1.9 → -0.2, RMS 2.4 → 1.4 |
| The wobble damper lags behind the first relay's OCXO, and all radios share that error | Raise the bandwidth of a damped link | First hop's RMS: fibre 12.3 → 3.3, microwave 23 → 10 |
| The clock adds 16 s times the rate's error, and the rate came through active parents only | Fuse the rates | Worst of two seeds without asymmetry: 37, 39 → 25, 29 |
| The same | Remove small offsets in 4 s, at up to 10 ppb | 37, 39 → 25, 28; with the row above 21, 27 |

- The higher bandwidth leaves the first hop's RMS error after 90 s of holdover at 59, but raises its worst
  from 107 to 171. On chain-9's first hop it gave 26 instead of 37 RMS, and a measured wobble gain of up to
  0.2 dB, so a noisy link gets only a fifth of it.
- [slew-policy.md](slew-policy.md) found no gain from a fast stage, with a noisier estimator. It now takes
  chain-9's mean worst error from 281 to 268 (32 seeds), and its mean worst frequency error from 19 to 21 ppb.
  On `demo.toml` that figure rises from 4 to 10 ppb. 2 s or 20 ppb gained nothing more.
- Wrong guess: slow standbys. Of 4,000 links at 1.5 Hz, the worst was 45 off, at a third of the weight.

Mean worst error of eight seeds, before and after: metro 126, 126; demo 92, 95; cold-front 139, 133;
slotted-links 150, 130; gnss-loss 144, 141; software-timestamps 57,066, 56,939.
`sweep --broken-limits --basic-keys --count 3000 --seed 14` has 445 and 446 unsafe schedules, 119 of them `accuracy` in both.

## After an outage

A filter reported the deviations of its last sample. After 70 s without one, it claimed 2 ns for an
extrapolation that was hundreds off, and the unlocked clock followed that at once. Our first guess, an honest but
noisy source, led to the gradual handover, which alone gained under 20 ns.

| storm, full size | Seed 7701 | Seed 2 |
|---|---|---|
| Before | 867 | 853 |
| Deviations as of the estimate | 710 | 581 |
| And a handover of 4 s, which starts with the offset beyond three deviations | 649 | 582 |

The rest is the TCXO's holdover: seed 7701's worst radio is 638 off when the partition ends.

## A network in holdover

Without a grandmaster no standby has a weight, so each radio returned to the asymmetry of one path. And the first
relays kept their last rate, which the higher bandwidth had made noisier. carrier-chaos at `radio_scale=0.05`:

| Change | Worst error, seeds 1 to 4 |
|---|---|
| 0.5.0 | 283, 271, 250, 250 |
| The changes above | 513, 185, 307, 271 |
| In holdover, add each source's learned offset from the fused time | 416, 135, 225, 204 |
| Hold a low-passed rate; this build also has unrelated changes | 219, 174, 187, 169 |

Alone, the low-pass takes a first hop's worst error after 80 s from 140 to about 90, and adds 3% to a TCXO's RMS.

## The bound

carrier at `radio_scale=0.01`, seed 1, 260 s. No split within the rate limits comes near a p99 of 930, so none ships.

| Change | `bound_p99_ns` | Worst and RMS error |
|---|---|---|
| None | 990 | 95, 35 |
| A radio's standbys share 21% instead of 19%, the most that leaves room for probes | 988 | 98, 35 |
| Each standby of a relay gets 90%, twice the limit | 979 | 101, 35 |
| Each standby of a radio gets 16 Hz, eight times the limit | 933 | 96, 35 |
| Steer to the middle of the set | 953 | 162, 58 |
| No bursts at all | 957 | 95, 35 |

The filters' old bias pointed toward the middle of the set, so its removal cost seed 7710 11 ns of bound.
