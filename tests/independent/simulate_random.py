#!/usr/bin/env python3
"""Simulates random scenarios within their declared limits, and prints a JSON summary last.

Needs only the standard library. Exit status: 0 safe, 1 a safety violation, 2 a missing report.
"""

import argparse
import csv
import json
import subprocess
import sys
import tempfile
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

from audit.random_network import Table
from audit.random_scenario import draw_scenario, format_scenario, get_link_mode

LIVENESS_PROMISES = {"availability", "relock", "recovery"}
SCENARIO_START_NS = 1_800_000_000 * 10**9
SIMULATION_TIMEOUT_S = 500
LISTED_SEED_COUNT = 20


def count_trace_violations(scenario: Table, trace_path: Path) -> Counter[str]:
    """Checks each node's clock without NumPy, unlike `run check-trace`. Also counts the reads."""
    counts: Counter[str] = Counter()
    power_cuts = [
        (name, SCENARIO_START_NS + round(event["at_s"] * 1e9))
        for event in scenario["event"]
        if event.get("power_cycle")
        for name in event["nodes"]
    ]
    previous_reads: dict[tuple[str, int], tuple[int, int]] = {}
    with trace_path.open(newline="") as trace:
        for row in csv.DictReader(trace):
            counts["read_count"] += 1
            node, true_ns, time_ns = row["node"], int(row["true_time_ns"]), int(row["time_ns"])
            boot = node, sum(name == node and cut_ns <= true_ns for name, cut_ns in power_cuts)
            if row["state"] == "free-running":
                counts["slew"] += boot in previous_reads
                continue
            error_ns = time_ns - true_ns
            counts["bound"] += not row["bound_ns"] or abs(error_ns) > int(row["bound_ns"])
            if row["state"] == "locked":
                counts["accuracy"] += abs(error_ns) > scenario["phase_budget_ns"]
            previous_true_ns, previous_time_ns = previous_reads.get(boot, (true_ns, time_ns))
            elapsed_ns = true_ns - previous_true_ns
            counts["monotonic"] += time_ns < previous_time_ns
            counts["slew"] += abs(time_ns - previous_time_ns - elapsed_ns) > elapsed_ns / 1e4 + 8
            previous_reads[boot] = true_ns, time_ns
    return +counts


def simulate_seed(options: argparse.Namespace, seed: int) -> Table:
    scenario = draw_scenario(seed)
    is_traced = seed % options.trace_interval == 0
    result: Table = {"seed": seed, "links": get_link_mode(seed)}
    with tempfile.TemporaryDirectory(prefix="synctree-random-") as directory_name:
        directory = Path(directory_name)
        (directory / "scenario.toml").write_text(format_scenario(scenario))
        command = ["timeout", str(SIMULATION_TIMEOUT_S), options.lab, "simulate"]
        command += [directory / "scenario.toml", "--output", directory, "--quiet", "--threads", "1"]
        command += ["--trace", "*"] if is_traced else []
        process = subprocess.run(command, capture_output=True, text=True)
        if process.returncode not in (0, 1):
            detail = f"exit status {process.returncode}: {process.stderr[-300:]}"
            return result | {"outcome": "error", "detail": detail}
        report = json.loads((directory / "report.json").read_text())
        if report["broken_limits"]:
            return result | {"outcome": "broken_limit"}
        violations = {key: count for key, count in report["violations"].items() if count}
        if is_traced:
            counts = count_trace_violations(scenario, directory / "trace.csv")
            result["traced_read_count"] = counts.pop("read_count", 0)
            violations |= {f"trace_{key}": count for key, count in counts.items()}
    outcome = "unsafe" if violations.keys() - LIVENESS_PROMISES else "liveness_violation"
    result["outcome"] = outcome if violations else "pass"
    return result | {"violations": violations, "simulated_s": scenario["duration_s"]}


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("lab", type=Path, help="the path of synctree-lab")
    parser.add_argument("--first-seed", type=int, required=True)
    parser.add_argument("--count", type=int, required=True)
    parser.add_argument("--jobs", type=int, required=True)
    parser.add_argument("--trace-interval", type=int, default=23, help="check every Nth trace.csv")
    parser.add_argument("--output", type=Path, default=Path("sweep-failures"))
    return parser.parse_args()


def main() -> int:
    options = parse_options()
    options.output.mkdir(parents=True, exist_ok=True)
    seeds: dict[str, list[int]] = {"unsafe": [], "error": [], "liveness_violation": []}
    totals = dict.fromkeys(("pass", "broken_limit", *seeds, "simulated_s", "traced_read_count"), 0)
    seed_range = range(options.first_seed, options.first_seed + options.count)
    with ProcessPoolExecutor(options.jobs) as executor:
        for result in executor.map(partial(simulate_seed, options), seed_range):
            seed, outcome = result["seed"], result["outcome"]
            totals[outcome] += 1
            for key in ("simulated_s", "traced_read_count"):
                totals[key] += result.get(key, 0)
            if outcome in seeds:
                seeds[outcome].append(seed)
                text = f"# {json.dumps(result)}\n{format_scenario(draw_scenario(seed))}"
                (options.output / f"{outcome}-{seed}.toml").write_text(text)
                print(json.dumps(result), flush=True)
    first_seeds = {f"{key}_seeds": values[:LISTED_SEED_COUNT] for key, values in seeds.items()}
    print(json.dumps({"count": options.count, **totals, **first_seeds}))
    if seeds["unsafe"]:
        return 1
    return 2 if seeds["error"] else 0


if __name__ == "__main__":
    sys.exit(main())
