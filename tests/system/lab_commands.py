"""Runs synctree-lab and reads its output files."""

import csv
import json
import subprocess
from pathlib import Path
from typing import Any, NamedTuple

from harness import SOURCE_DIRECTORY, SYNCTREE_LAB, run_command

SCENARIO_DIRECTORY = SOURCE_DIRECTORY / "scenarios"
SCENARIO_EPOCH_S = 1_800_000_000


class TraceRow(NamedTuple):
    time_s: float  # True time since the start of the scenario.
    node: str
    error_ns: int
    bound_ns: int | None
    state: str
    parent: str
    grandmaster: str


def run_lab(
    mode: str,
    scenario_path: Path | str,
    output_directory: Path,
    *options: object,
    expected_status: int | None = 0,
) -> "subprocess.CompletedProcess[str]":
    """`scenario_path` is absolute or relative to scenarios/. Status 0 means no violation."""
    command = [SYNCTREE_LAB, mode, *options, SCENARIO_DIRECTORY / scenario_path]
    command += ["--output", output_directory]
    return run_command(*command, expected_status=expected_status, timeout_s=1200)


def simulate_scenario(
    scenario_path: Path | str,
    output_directory: Path,
    *options: object,
    expected_status: int | None = 0,
    thread_count: int = 1,
) -> dict[str, Any]:
    """Returns the report."""
    options = ("--threads", thread_count, *options)
    run_lab("simulate", scenario_path, output_directory, *options, expected_status=expected_status)
    return read_report(output_directory)


def read_report(output_directory: Path) -> dict[str, Any]:
    return json.loads((output_directory / "report.json").read_text())


def read_trace(output_directory: Path) -> list[TraceRow]:
    with (output_directory / "trace.csv").open(newline="") as file:
        return [
            TraceRow(
                time_s=(int(row["true_time_ns"]) - SCENARIO_EPOCH_S * 10**9) / 1e9,
                node=row["node"],
                error_ns=int(row["time_ns"]) - int(row["true_time_ns"]),
                bound_ns=int(row["bound_ns"]) if row["bound_ns"] else None,
                state=row["state"],
                parent=row["parent"],
                grandmaster=row["grandmaster"],
            )
            for row in csv.DictReader(file)
        ]
