#!/usr/bin/python3
"""Simulates saved schedules with one build of the lab, and counts their `relock` misses.

`sweep --save-all` of the older release writes schedules that both releases read. Each schedule
with a miss or a violation is printed as one line of JSON, and the last line has the totals.
"""

import argparse
import json
import subprocess
import tempfile
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path


def count_failures(lab: Path, schedule: Path) -> Counter[str]:
    """Returns the violations of `schedule` by promise, and `relock_misses`, avoidable or not."""
    with tempfile.TemporaryDirectory() as directory:
        command = [str(lab), "simulate", str(schedule), "--output", directory, "--threads", "1"]
        result = subprocess.run([*command, "--quiet"], stdout=subprocess.DEVNULL, check=False)
        if result.returncode > 1:
            return Counter(not_run=1)
        report = json.loads(Path(directory, "report.json").read_text())
    counts = Counter(report["violations"])
    counts["relock_misses"] = counts["relock"] + report["unavoidable"].get("relock", 0)
    return +counts


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("lab", type=Path)
    parser.add_argument("schedules", type=Path, nargs="+")
    parser.add_argument("--threads", type=int)
    arguments = parser.parse_args()
    totals: Counter[str] = Counter()
    schedule_counts: Counter[str] = Counter()
    with ThreadPoolExecutor(arguments.threads) as executor:
        results = executor.map(
            lambda path: count_failures(arguments.lab, path), arguments.schedules
        )
        for schedule, counts in zip(arguments.schedules, results):
            totals.update(counts)
            schedule_counts.update(counts.keys())
            if counts:
                print(json.dumps({"schedule": str(schedule), **counts}), flush=True)
    print(json.dumps({"totals": totals, "schedule_counts": schedule_counts}))


if __name__ == "__main__":
    main()
