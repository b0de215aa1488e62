#!/usr/bin/python3
"""Reduces a failing scenario to what its violation needs, and prints the result."""

import argparse
import copy
import json
import math
import subprocess
import sys
import tempfile
import tomllib
from collections.abc import Iterator
from pathlib import Path
from typing import Any

Scenario = dict[str, Any]
KeyPath = tuple[str | int, ...]
CLASS_TABLES = ("oscillator", "link", "burst")
DEFAULT_LAB = Path(__file__).resolve().parents[2] / "build/bin/synctree-lab"


def format_value(value: Any) -> str:
    if isinstance(value, dict):
        return "{ " + ", ".join(f"{key} = {format_value(value[key])}" for key in value) + " }"
    return json.dumps(value)


def format_scenario(scenario: Scenario) -> str:
    """Returns TOML with one line for each node, event and class that is in use."""
    lines = []
    owners = scenario["node"] + scenario.get("event", [])
    for key, value in scenario.items():
        if key in CLASS_TABLES:
            used = [owner[name] for owner in owners for name in owner if name.startswith(key)]
            lines += [
                f"{key}.{name} = {format_value(value[name])}" for name in value if name in used
            ]
        elif key not in ("node", "event"):
            lines.append(f"{key} = {format_value(value)}")
        elif value:
            lines += [f"{key} = [", *(f"  {format_value(entry)}," for entry in value), "]"]
    return "\n".join(lines) + "\n"


def list_key_paths(value: Any, depth: int) -> Iterator[KeyPath]:
    """Yields the paths of `depth` keys, last first, so that a removal keeps later paths valid."""
    if depth == 0:
        yield ()
    elif isinstance(value, (dict, list)):
        for key in reversed(list(value) if isinstance(value, dict) else range(len(value))):
            yield from ((key, *path) for path in list_key_paths(value[key], depth - 1))


def remove_key(scenario: Scenario, path: KeyPath) -> Scenario:
    """The clients of a removed node that have no other parent inherit its parents."""
    result = copy.deepcopy(scenario)
    container: Any = result
    for key in path[:-1]:
        container = container[key]
    removed = container.pop(path[-1])
    if path[:-1] != ("node",):
        return result
    for owner in result["node"] + result.get("event", []):
        for key in {"parents", "nodes", "peers"} & owner.keys():
            owner[key] = [name for name in owner[key] if name != removed["name"]]
        if owner.get("parents") == []:
            owner["parents"] = [
                name for name in removed.get("parents", []) if name != owner["name"]
            ]
    return result


def simulate_text(lab: Path, text: str) -> dict[str, Any] | None:
    """Returns the report, or None if the lab rejects `text`."""
    with tempfile.TemporaryDirectory() as directory:
        path = Path(directory, "scenario.toml")
        path.write_text(text)
        command = [str(lab), "simulate", str(path), "--output", directory, "--quiet", "--threads=1"]
        if subprocess.run(command, capture_output=True, check=False).returncode not in (0, 1):
            return None
        return json.loads(Path(directory, "report.json").read_text())


def list_broken_limits(report: dict[str, Any]) -> set[tuple[str, str]]:
    return {(limit["key"], limit["cause"].split()[0]) for limit in report["broken_limits"]}


class Reducer:
    """Accepts a change if `promise` is violated as detectably, and no further limit is broken."""

    def __init__(self, lab: Path, scenario: Scenario, promise: str | None) -> None:
        self.lab = lab
        self.scenario = scenario
        self.tried_texts = {format_scenario(scenario)}
        report = simulate_text(lab, format_scenario(scenario))
        if report is None:
            sys.exit("the lab rejects the scenario; it must not use `extends` or a trace file")
        violations = [
            entry for entry in report["first_violations"] if promise in (None, entry["promise"])
        ]
        if not violations:
            sys.exit(f"the scenario does not violate {promise or 'any promise'}")
        self.violation = violations[0]
        self.detectability = report["detectability"].get(self.violation["promise"])
        self.broken_limits = list_broken_limits(report)

    def try_scenario(self, candidate: Scenario) -> None:
        if "node" not in candidate or (text := format_scenario(candidate)) in self.tried_texts:
            return
        self.tried_texts.add(text)
        report = simulate_text(self.lab, text)
        if report is None or list_broken_limits(report) - self.broken_limits:
            return
        if report["detectability"].get(self.violation["promise"]) != self.detectability:
            return
        for violation in reversed(report["first_violations"]):
            if violation["promise"] == self.violation["promise"]:
                self.scenario, self.violation = candidate, violation

    def reduce_scenario(self) -> None:
        previous = None
        while previous != self.scenario:
            previous = self.scenario
            end_s = min(previous["duration_s"], math.ceil(self.violation["time_s"]) + 15)
            self.try_scenario(previous | {"duration_s": end_s})
            for depth in (2, 1, 3, 4):
                for path in list(list_key_paths(self.scenario, depth)):
                    # The defaults of these keys are looser limits, which change the cause.
                    if "declared" not in path and "lock_required" not in path:
                        self.try_scenario(remove_key(self.scenario, path))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=argparse.FileType(encoding="utf-8-sig"))
    parser.add_argument("--promise", help="the promise that must stay violated; default: the first")
    parser.add_argument("--lab", type=Path, default=DEFAULT_LAB, help="path of synctree-lab")
    arguments = parser.parse_args()
    reducer = Reducer(arguments.lab, tomllib.loads(arguments.scenario.read()), arguments.promise)
    reducer.reduce_scenario()
    print("# {promise} at {time_s:.3f} s, {node}: {detail}".format(**reducer.violation))
    print(format_scenario(reducer.scenario), end="")


if __name__ == "__main__":
    main()
