#!/usr/bin/python3
"""Simulates chain-9 with one random relay restart, and prints the distribution of the lock time."""

import argparse
import json
import random
import subprocess
import tempfile
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

REPOSITORY = Path(__file__).resolve().parents[2]
RELOCK_TIMEOUT_S = 30


def simulate_restart(lab: Path, seed: int, is_surveyed: bool) -> Any:
    """Returns the report of one restart or power cycle that lasts 1 to 300 s."""
    generator = random.Random(seed)
    warmup_s, recovery_s = (1800, 600) if is_surveyed else (300, 200)
    crash_time_s = warmup_s + generator.uniform(0, 60)
    outage_s = generator.uniform(1, 300)
    scenario = f"""
extends = {json.dumps(str(REPOSITORY / "scenarios/chain-9.toml"))}
seed = {seed}
commissioned = {json.dumps(not is_surveyed)}
warmup_s = {warmup_s}
duration_s = {crash_time_s + outage_s + recovery_s:.0f}
[[event]]
at_s = {crash_time_s:.3f}
action = "crash"
nodes = ["relay-{generator.randint(1, 8)}"]
duration_s = {outage_s:.3f}
power_cycle = {json.dumps(generator.random() < 0.5)}
"""
    with tempfile.TemporaryDirectory() as directory:
        path = Path(directory, "scenario.toml")
        path.write_text(scenario)
        command = [str(lab), "simulate", str(path), "--output", directory, "--threads", "1"]
        subprocess.run([*command, "--quiet"], stdout=subprocess.DEVNULL, check=False)
        return json.loads(Path(directory, "report.json").read_text())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--count", type=int, default=600)
    parser.add_argument("--first-seed", type=int, default=1)
    parser.add_argument("--threads", type=int)
    parser.add_argument("--surveyed", action="store_true")
    parser.add_argument("--lab", type=Path, default=REPOSITORY / "build/bin/synctree-lab")
    arguments = parser.parse_args()
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.count)
    with ThreadPoolExecutor(arguments.threads) as executor:
        reports = list(
            executor.map(
                lambda seed: simulate_restart(arguments.lab, seed, arguments.surveyed), seeds
            )
        )
    times_s = sorted(report["max_restart_lock_s"] for report in reports)
    summary = {
        "run_count": len(reports),
        "over_30_s_count": sum(time_s > RELOCK_TIMEOUT_S for time_s in times_s),
        "median_s": times_s[len(times_s) // 2],
        "max_s": times_s[-1],
        "slowest_seeds": [
            report["seed"]
            for report in sorted(reports, key=lambda report: -report["max_restart_lock_s"])[:3]
        ],
        "violating_run_counts": Counter(
            promise
            for report in reports
            for promise, count in report["violations"].items()
            if count
        ),
    }
    print(json.dumps(summary))


if __name__ == "__main__":
    main()
