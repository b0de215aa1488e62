#!/usr/bin/env python3
"""Prints the terms of the published bound at each depth, in ns, from a run's trace.csv.

The scenario must be commissioned and have no `extends`. Constant terms are means over the chains
of active parents, which must be traced too. Intersecting standbys can make the remainder negative.
"""

import argparse
import csv
import statistics
import tomllib
from collections import defaultdict
from pathlib import Path
from typing import Any

COLUMNS = (
    "Depth",
    "Role",
    "Grandmaster",
    "Asymmetry",
    "Timestamps",
    "Floor slack",
    "Remainder p50",
    "Remainder p99",
    "Bound p50",
    "Bound p99",
)
# A read's grandmaster limit, sum of asymmetry limits, and bound.
Read = tuple[float, float, float]


def collect_reads(scenario: dict[str, Any], trace_path: Path) -> dict[tuple[str, int], list[Read]]:
    """Returns the locked reads after the warm-up, by role and depth."""
    nodes = {node["name"]: node for node in scenario["node"]}
    for node in scenario["node"]:
        nodes |= {f"{node['name']}-{index}": node for index in range(node.get("count", 0))}
    chains = {
        name: (0, scenario["oscillator"][node["oscillator"]]["declared"]["max_error_ns"], 0)
        for name, node in nodes.items()
        if node["role"] == "grandmaster"
    }
    reads: dict[tuple[str, int], list[Read]] = defaultdict(list)
    with trace_path.open(newline="") as trace:
        rows = csv.DictReader(trace)
        start_ns = int(next(rows)["true_time_ns"]) + scenario["warmup_s"] * 10**9
        for row in rows:
            if row["parent"] not in chains:
                continue
            node = nodes[row["node"]]
            parent_depth, grandmaster_ns, asymmetry_ns = chains[row["parent"]]
            asymmetry_ns += scenario["link"][node["link"]]["declared"]["max_asymmetry_ns"]
            chains[row["node"]] = (parent_depth + 1, grandmaster_ns, asymmetry_ns)
            if row["state"] == "locked" and int(row["true_time_ns"]) >= start_ns:
                read = (grandmaster_ns, asymmetry_ns, float(row["bound_ns"]))
                reads[node["role"], parent_depth + 1].append(read)
    return reads


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("trace", type=Path)
    parser.add_argument("--max-timestamp-error-ns", type=float, default=21)
    arguments = parser.parse_args()
    scenario = tomllib.loads(arguments.scenario.read_text())
    if not scenario.get("commissioned") or "extends" in scenario:
        parser.error(f"{arguments.scenario} needs commissioned = true and no extends key")
    print(f"| {' | '.join(COLUMNS)} |\n{'|---' * len(COLUMNS)}|")
    for (role, depth), reads in sorted(collect_reads(scenario, arguments.trace).items()):
        grandmasters_ns, asymmetries_ns, bounds_ns = zip(*reads)
        timestamps_ns = depth * 2 * arguments.max_timestamp_error_ns
        slack_ns = depth * scenario.get("round_trip_slack_ns", 50) / 2
        remainders_ns = [
            bound_ns - grandmaster_ns - asymmetry_ns - timestamps_ns - slack_ns
            for grandmaster_ns, asymmetry_ns, bound_ns in reads
        ]
        terms_ns = [statistics.fmean(grandmasters_ns), statistics.fmean(asymmetries_ns)]
        terms_ns += [timestamps_ns, slack_ns]
        for values_ns in (remainders_ns, bounds_ns):
            percentiles = statistics.quantiles(values_ns, n=100)
            terms_ns += [percentiles[49], percentiles[98]]
        print(f"| {depth} | {role} | {' | '.join(str(round(term)) for term in terms_ns)} |")


if __name__ == "__main__":
    main()
