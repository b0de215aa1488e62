#!/usr/bin/python3
"""Prints when the nodes of a `trace.csv` left `locked`, by role, second and cause.

Usage: list_lock_losses.py TRACE_CSV
"""

import csv
import sys
from collections import defaultdict
from collections.abc import Iterator
from typing import NamedTuple

PHASE_BUDGET_NS = 5000


class LockLoss(NamedTuple):
    duration_s: float
    time_s: float
    node: str
    cause: str


def read_losses(path: str) -> Iterator[LockLoss]:
    """Yields each loss that has ended. Times count from the first row."""
    locked_nodes: set[str] = set()
    open_losses: dict[str, LockLoss] = {}
    start_ns = None
    with open(path, newline="") as trace:
        for row in csv.DictReader(trace):
            start_ns = start_ns or int(row["true_time_ns"])
            time_s = (int(row["true_time_ns"]) - start_ns) / 1e9
            node = row["node"]
            if row["state"] == "locked":
                locked_nodes.add(node)
                if loss := open_losses.pop(node, None):
                    yield loss._replace(duration_s=time_s - loss.time_s)
            elif node in locked_nodes:
                locked_nodes.remove(node)
                cause = "bound" if float(row["bound_ns"]) > PHASE_BUDGET_NS else "chain"
                open_losses[node] = LockLoss(0, time_s, node, cause)


def main() -> None:
    groups: dict[tuple[int, str, str], list[LockLoss]] = defaultdict(list)
    for loss in read_losses(sys.argv[1]):
        groups[int(loss.time_s), loss.node.partition("-")[0], loss.cause].append(loss)
    for (second, role, cause), losses in sorted(groups.items()):
        longest = max(losses)
        print(f"{second} s, {role}, {cause}: {len(losses)};", end=" ")
        print(f"{longest.node} at {longest.time_s:.2f} for {longest.duration_s:.2f} s")


if __name__ == "__main__":
    main()
