"""Prints how far the surveys of carrier's links are below the true round trips (`simulate`).

Usage: survey_slack.py SYNCTREE_LAB SEED [LAB_OPTION...]
"""

import json
import re
import statistics
import subprocess
import sys
import tempfile
import tomllib
from collections import defaultdict
from pathlib import Path

SCENARIO_DIRECTORY = Path(__file__).resolve().parents[2] / "scenarios"
SURVEY_DURATION_S = 900
PARENT_LINE = re.compile(r"(\S+) (\S+) parent name=(\S+) .* assumed_round_trip_ns=([\d.]+)")


def read_assumed_round_trips(log_path: Path) -> list[tuple[float, str, str, float]]:
    """Returns (time_s, node, parent, assumed_round_trip_ns) for each parent line of nodes.log."""
    with log_path.open() as log:
        matches = filter(None, map(PARENT_LINE.match, log))
        return [(float(match[1]), match[2], match[3], float(match[4])) for match in matches]


def simulate_links(scenario_name: str, *options: str) -> list[tuple[float, str, str, float]]:
    with tempfile.TemporaryDirectory() as directory:
        command = [sys.argv[1], "simulate", str(SCENARIO_DIRECTORY / scenario_name), "--quiet"]
        command += ["--seed", sys.argv[2], "--set", "radio_scale=0.01", "--output", directory]
        command += ["--log", "*", "--log-interval-s", "10", *options, *sys.argv[3:]]
        subprocess.run(command, stdout=sys.stderr)
        return read_assumed_round_trips(Path(directory, "nodes.log"))


def main() -> None:
    exact_links = simulate_links("carrier.toml", "--duration-s=90", "--set=round_trip_slack_ns=0")
    true_round_trips_ns = {(node, parent): value_ns for _, node, parent, value_ns in exact_links}
    nodes = tomllib.loads((SCENARIO_DIRECTORY / "carrier.toml").read_text())["node"]
    class_names = {node["name"]: node.get("link") for node in nodes}
    start_times_s: dict[tuple[str, str], float] = {}
    slacks_ns: dict[tuple[str, str], float] = {}
    for time_s, node, parent, value_ns in simulate_links(
        "carrier-surveyed.toml", "--duration-s=1700"
    ):
        if time_s >= start_times_s.setdefault((node, parent), time_s) + SURVEY_DURATION_S:
            slacks_ns.setdefault((node, parent), true_round_trips_ns[node, parent] - value_ns)
    groups = defaultdict(list)
    for (node, _), slack_ns in slacks_ns.items():
        for group in ("all", class_names.get(node) or class_names[node.rsplit("-", 1)[0]]):
            groups[group].append(round(slack_ns))
    print(f"{len(slacks_ns)} of {len(true_round_trips_ns)} links have {SURVEY_DURATION_S} s")
    for group, values_ns in groups.items():
        summary = {"min_ns": min(values_ns), "median_ns": statistics.median(values_ns)}
        print(group, json.dumps(summary | {"max_ns": max(values_ns), "count": len(values_ns)}))


if __name__ == "__main__":
    main()
