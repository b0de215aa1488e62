"""The lab compares the steered PHCs with true time."""

import csv
import json

from harness import SOURCE_DIRECTORY, SYNCTREE_LAB, run_command


def test_steered_phc_keeps_the_promises_through_faults(tmp_path):
    scenario = SOURCE_DIRECTORY / "scenarios/steered-phc.toml"
    arguments = ["run", scenario, "--output", tmp_path, "--trace", "radio-a-[0-4]"]
    run_command(SYNCTREE_LAB, *arguments, timeout_s=600)
    assert not any(json.loads((tmp_path / "report.json").read_text())["violations"].values())

    with (tmp_path / "trace.csv").open() as trace:
        last_rows = {row["node"]: row for row in csv.DictReader(trace)}
    assert len(last_rows) == 5
    for row in last_rows.values():
        assert row["state"] == "locked"
        assert abs(int(row["time_ns"]) - int(row["true_time_ns"])) <= 1100
