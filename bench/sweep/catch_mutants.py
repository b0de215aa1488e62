#!/usr/bin/python3
"""Prints the first schedule in which each mutant of tests/mutation breaks a bound.

Exits with 1 if a mutant survives all schedules.
"""

import argparse
import os
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from reduce_scenario import simulate_text

MUTANT_LAB = Path(__file__).resolve().parents[2] / "build/test-bin/mutant-lab"


def has_false_bound(path: Path) -> bool:
    report = simulate_text(MUTANT_LAB, path.read_text())
    if report is None:
        sys.exit(f"{MUTANT_LAB} cannot simulate {path}")
    return bool(report["violations"]["bound"] or report["violations"]["frequency"])


def find_exposing_schedule(mutant_name: str, paths: list[Path], job_count: int) -> Path | None:
    os.environ["SYNCTREE_MUTANT"] = mutant_name
    with ThreadPoolExecutor(job_count) as executor:
        results = zip(paths, executor.map(has_false_bound, paths))
        path = next((path for path, is_exposed in results if is_exposed), None)
        executor.shutdown(cancel_futures=True)
    os.environ["SYNCTREE_MUTANT"] = ""
    return path


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("schedules", type=Path, nargs="+")
    parser.add_argument("--mutants", required=True, help="names, separated by commas")
    parser.add_argument("--jobs", type=int, default=os.cpu_count())
    arguments = parser.parse_args()
    has_survivor = False
    for name in arguments.mutants.split(","):
        path = find_exposing_schedule(name, arguments.schedules, arguments.jobs)
        if path and has_false_bound(path):
            sys.exit(f"{path} has a false bound without a mutant")
        print(f"{name}: {path or 'survives'}", flush=True)
        has_survivor |= path is None
    sys.exit(has_survivor)


if __name__ == "__main__":
    main()
