#!/usr/bin/python3
"""Prints the cause of the first `relock` violation of each schedule, and the counts by cause.

A wait for a parent is traced to that parent. The cause is the most frequent one in the seconds of
the wait after its first 10.
"""

import argparse
import json
import re
import subprocess
import tempfile
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

WAITS_FOR_PARENT = ("no_response", "denied", "stale_chain")
Statuses = dict[tuple[str, int], dict[str, Any]]


def read_statuses(path: Path) -> Statuses:
    """Returns each node's status and parents by name and second."""
    statuses: Statuses = {}
    for line in path.read_text().replace('"', "").splitlines():
        time_s, node, kind, *fields = line.split()
        if kind in ("status", "parent"):
            values = dict(field.split("=") for field in fields)
            if kind == "status":
                statuses[node, int(float(time_s))] = {**values, "parents": []}
            else:
                statuses[node, int(float(time_s))]["parents"].append(values)
    return statuses


def get_bound_ns(parent: dict[str, str]) -> float:
    return float(parent["bound_ns"].replace("-", "inf"))


def find_cause(statuses: Statuses, node: str, second: int, budget_ns: float) -> tuple[str, str]:
    """Returns the cause of a wait, and the node at which it arises."""
    for _ in range(10):
        status = statuses.get((node, second), {})
        if not status.get("parents"):
            return "no path", node
        if status["state"] == "locked":
            return "short locks", node
        if status["disputed"] == "true":
            return "dispute", node
        parent = min(status["parents"], key=lambda p: (p["active"] != "true", get_bound_ns(p)))
        if parent["condition"] not in WAITS_FOR_PARENT:
            break
        node = parent["name"]
    state = status["state"]
    bound_ns = get_bound_ns(parent) if state == "free-running" else float(status["bound_ns"])
    ratio = bound_ns / budget_ns
    width = next(
        name
        for name, limit in (("within", 1), ("near", 2), ("far over", 1e99))
        if min(ratio, 3) <= limit
    )
    return f"{state}, {parent['condition']}, {width} the budget", node


def classify_schedule(lab: Path, schedule: Path) -> tuple[str, str] | None:
    """Returns the cause of the first violation and a description, if there is a violation."""
    with tempfile.TemporaryDirectory() as directory:
        options = ["--output", directory, "--threads", "1", "--quiet", "--log", "*"]
        subprocess.run([lab, "simulate", schedule, *options], capture_output=True, check=False)
        report = json.loads(Path(directory, "report.json").read_text())
        statuses = read_statuses(Path(directory, "nodes.log"))
    miss = next(
        (entry for entry in report["first_violations"] if entry["promise"] == "relock"), None
    )
    if miss is None:
        return None
    start_s, end_s = (int(float(text)) for text in re.findall(r"[\d.]+", miss["detail"])[:2])
    causes = Counter(
        find_cause(statuses, miss["node"], second, report["phase_budget_ns"])
        for second in range(start_s + 10, min(end_s, start_s + 60))
    )
    cause, origin = causes.most_common(1)[0][0]
    return cause, f"{schedule.stem} {miss['node']} {start_s} to {end_s} s, at {origin}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("lab", type=Path)
    parser.add_argument("schedules", type=Path, nargs="+")
    parser.add_argument("--threads", type=int)
    arguments = parser.parse_args()
    descriptions = defaultdict(list)
    with ThreadPoolExecutor(arguments.threads) as executor:
        results = executor.map(
            lambda path: classify_schedule(arguments.lab, path), arguments.schedules
        )
        for cause, description in filter(None, results):
            descriptions[cause].append(description)
    for cause, members in sorted(descriptions.items(), key=lambda item: -len(item[1])):
        print(f"{len(members)}: {cause}", *members, sep="\n  ")


if __name__ == "__main__":
    main()
