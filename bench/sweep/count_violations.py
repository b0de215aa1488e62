#!/usr/bin/python3
"""Simulates saved schedules with any release of the lab, and counts the runs with violations.

The output has the keys of a sweep's summary. `sweep --basic-keys --save-all` saves schedules
that release 0.4.0 reads.
"""

import argparse
import json
import os
import re
import sys
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any

from reduce_scenario import simulate_text
from sum_summaries import add_counts


def count_schedule(lab: Path, path: Path) -> dict[str, Any]:
    text = path.read_text()
    report = simulate_text(lab, text)
    if report is None:
        sys.exit(f"{lab} cannot simulate {path}")
    violations = {promise: int(count > 0) for promise, count in report["violations"].items()}
    counts = {"schedules": 1, "failed": max(violations.values()), "violations": violations}
    links = "surveyed" if "floor_window_s" in text else "proven"
    kinds = re.findall(r"^# fault: (\w+)$", text, re.MULTILINE)
    return dict.fromkeys(["total", *(f"{links}/{kind}" for kind in kinds)], counts)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("lab", type=Path, help="path of synctree-lab")
    parser.add_argument("directory", type=Path, help="the --output of a sweep")
    parser.add_argument("--jobs", type=int, default=os.cpu_count())
    arguments = parser.parse_args()
    paths = sorted(arguments.directory.glob("*.toml"))
    if not paths:
        parser.error(f"{arguments.directory} has no scenario file")
    total: dict[str, Any] = {}
    with ThreadPoolExecutor(arguments.jobs) as executor:
        for counts in executor.map(partial(count_schedule, arguments.lab), paths):
            add_counts(total, counts)
    print(json.dumps(total, indent=2))


if __name__ == "__main__":
    main()
