#!/usr/bin/python3
"""Prints when the nodes of a `simulate --log` run first locked, and what they waited for.

Usage: time_to_lock.py NODES_LOG
"""

import re
import sys
from collections import Counter, defaultdict
from collections.abc import Iterator

# The first of these that any parent has is what the node waits for.
WAITS_BY_CONDITION = {
    "usable": "majority or lease",
    "bound_over_budget": "bound or survey",
    "checking_frequency": "frequency check",
    "stale_chain": "lease",
    "denied": "ancestors",
    "no_response": "first answer",
}


def read_samples(path: str) -> Iterator[tuple[float, str, bool, set[str]]]:
    """Yields the time, node, lock and parents' conditions of each status in the log at `path`."""
    sample: tuple[float, str, bool, set[str]] | None = None
    with open(path) as log:
        for line in log:
            time_s, node, kind, fields = (line.split(" ", 3) + [""])[:4]
            if kind == "status":
                if sample:
                    yield sample
                sample = (float(time_s), node, fields.startswith("state=locked"), set())
            elif kind == "parent" and sample:
                sample[3].update(re.findall(r'condition="(\w+)"', fields))
    if sample:
        yield sample


def main() -> None:
    lock_times_s: dict[str, dict[str, float]] = defaultdict(dict)
    wait_counts: dict[str, Counter[str]] = defaultdict(Counter)
    for time_s, node, is_locked, conditions in read_samples(sys.argv[1]):
        role = node.partition("-")[0]
        if is_locked:
            lock_times_s[role].setdefault(node, time_s)
        elif node not in lock_times_s[role]:
            waits = [wait for name, wait in WAITS_BY_CONDITION.items() if name in conditions]
            wait_counts[role][waits[0] if waits else "other"] += 1
    for role, times_by_node in lock_times_s.items():
        times_s = sorted(times_by_node.values())
        quantiles = [f"{times_s[int(share * (len(times_s) - 1))]:.1f}" for share in (0.5, 0.9, 1)]
        counts = wait_counts[role]
        shares = [f"{wait} {count / counts.total():.0%}" for wait, count in counts.most_common()]
        print(f"| {role} ({len(times_s)}) | {'; '.join(quantiles)} | {', '.join(shares)} |")


if __name__ == "__main__":
    main()
