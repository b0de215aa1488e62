# A false edit that packets contradicted still gives a false bound

Open. Two of 20,000 schedules of `sweep --seed 770300` (`simulate`) are unsafe. In both, a radio has a false `delay_asymmetry_ns` for one of its two parents from its start, and the oracle finds a contradiction in the packets within 6 s.

| Index, scenario in `known-failures/` | The edit | Result | 0.7.0 |
|---|---|---|---|
| 13964, `contradicted-edit-after-partition` | 48 µs | 48 µs off at 45.1 s, just after a partition ends | Violates too |
| 6906, `contradicted-small-edit-stays-locked` | 736 ns | Locked at 30.5 s, with a bound that is false by up to 456 ns | Its bound is false too, for 293 reads, but its checker excuses them. It ran without the neighbour pairs |

Both also violate before this release's last changes. They were found after the freeze, and the causes are not traced.
