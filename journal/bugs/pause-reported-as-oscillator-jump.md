# A pause is reported as an oscillator jump (open)

- **Found by** `synctree-lab run scenarios/carrier-chaos.toml --set radio_scale=0.7` on d90c4bb. It was seen in that one run, which broke no promise.
- **Symptom.** At the end of a pause of 25 s, 2 of 33 radios logged "the oscillator moved by up to 10149 ns against the host clock" (10336 ns for the other),
  although the scenario moves no oscillator. One was 5,691 ns off 0.4 s later, in holdover and within its bound, and locked after 0.8 s. The other locked after 8.2 s.
  `simulate` of the full scenario on 273240e had a worst error of 244 ns.
- **Cause.** Not traced. The error is about half of the reported jump, so the estimate may move to the middle of the widened set.
- **Fix and test.** None.
