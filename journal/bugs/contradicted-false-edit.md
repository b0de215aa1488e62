# A false edit is noticed late (open)

Index 3700 of `sweep --seed 260037`, once the checker had stopped excusing a false edit that packets contradict. A relay at
a `delay_asymmetry_ns` that is 28.4 µs false stays locked with a false bound until the correction, 15 s later. The cause is not traced.
The test is scenarios/known-failures/contradicted-false-edit.toml.

No fix has been attempted.
