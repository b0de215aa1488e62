# A false edit is noticed late, and a large correction is refused (open)

- **A false edit.** Index 3700 of `sweep --seed 260037`, once the checker had stopped excusing a false edit that packets contradict. A relay at
  a `delay_asymmetry_ns` that is 28.4 µs false stays locked with a false bound until the correction, 15 s later. The cause is not traced.
  The test is scenarios/known-failures/contradicted-false-edit.toml.
- **A correction.** An independent test of the revocation: `rebooted_correction_leaves_client_unlocked`. A relay restarts with that key
  corrected by 1 or 4 ms, and its only client refuses it with a true bound; 200 µs passes. By reading, the revocation does not shift the
  checkpoint that finds suspects. It has no test.

No fix has been attempted for either.
