"""Runs `synctree-lab sweep` as a user would."""

import json
import re
import subprocess
import tomllib
from collections import Counter

import pytest

from harness import SYNCTREE_LAB, run_command
from lab_commands import SCENARIO_DIRECTORY

SCRIPT_DIRECTORY = SCENARIO_DIRECTORY.parent / "bench/sweep"


def run_sweep(output_directory, *options):
    command = [SYNCTREE_LAB, "sweep", "--threads=2", "--output", output_directory, *options]
    assert subprocess.run(list(map(str, command)), timeout=900, check=False).returncode in (0, 1)


def save_schedules(output_directory, *options):
    run_sweep(output_directory, "--save-all", *options)
    return {path.name: path.read_text() for path in output_directory.glob("*.toml")}


def test_first_index_regenerates_one_schedule(tmp_path):
    expected = save_schedules(tmp_path / "both", "--count", 2)["sweep-1-1.toml"]
    actual = save_schedules(tmp_path / "second", "--count", 1, "--first-index", 1)
    assert actual == {"sweep-1-1.toml": expected}


def test_unwritable_output_is_refused_before_the_first_schedule(tmp_path):
    (tmp_path / "file").touch()
    command = [SYNCTREE_LAB, "sweep", "--count", 1, "--output", tmp_path / "file/failures"]
    result = run_command(*command, expected_status=2)
    assert "is not a writable directory" in result.stderr
    assert result.stdout == ""


def test_short_sweep_within_limits_finds_no_safety_violation(tmp_path):
    run_sweep(tmp_path, "--count=100", "--no-operations")
    totals = json.loads((tmp_path / "summary-1-0.json").read_text())["total"]
    assert (totals["schedules"], totals["unsafe"]) == (100, 0)
    assert totals["failed"] <= 1, "the ceiling of the known late locks"


def test_short_sweep_with_operations_finds_no_safety_violation(tmp_path):
    run_sweep(tmp_path, "--count=100")
    totals = json.loads((tmp_path / "summary-1-0.json").read_text())["total"]
    assert (totals["schedules"], totals["unsafe"]) == (100, 0)


@pytest.mark.parametrize(
    "option", ["--count=0", "--count=-1", "--count=ten", "--seed=-1", "--links=all"]
)
def test_sweep_rejects_a_bad_option(option):
    result = run_command(SYNCTREE_LAB, "sweep", option, expected_status=2)
    assert option.split("=")[0] in result.stderr


def test_summaries_of_shards_add_up_to_that_of_the_whole_sweep(tmp_path):
    for first_index, count in ((0, 1), (1, 2)):
        run_sweep(
            tmp_path / "shards",
            "--broken-limits",
            "--no-operations",
            f"--first-index={first_index}",
            f"--count={count}",
        )
    run_sweep(tmp_path / "whole", "--broken-limits", "--no-operations", "--count=3")
    result = run_command(SCRIPT_DIRECTORY / "sum_summaries.py", *tmp_path.glob("shards/*.json"))
    expected = json.loads((tmp_path / "whole/summary-1-0.json").read_text())
    assert json.loads(result.stdout) == expected
    assert (expected["proven"]["schedules"], expected["surveyed"]["schedules"]) == (2, 1)


def test_saved_schedules_give_the_counts_of_their_sweep(tmp_path):
    run_sweep(tmp_path, "--broken-limits", "--count=6", "--basic-keys", "--save-all")
    result = run_command(SCRIPT_DIRECTORY / "count_violations.py", SYNCTREE_LAB, tmp_path)
    expected = json.loads((tmp_path / "summary-1-0.json").read_text())
    actual = json.loads(result.stdout)
    assert actual.keys() == expected.keys() - {"proven"}
    for group, counts in actual.items():
        assert counts["violations"] == expected[group]["violations"], group


def test_reduction_keeps_only_the_cause_of_a_violation(tmp_path):
    (tmp_path / "failure.toml").write_text(
        """
duration_s = 60
node = [
  { name = "gm", role = "grandmaster", oscillator = "wrong" },
  { name = "radio", role = "radio", oscillator = "ideal", link = "direct", parents = ["gm"] },
]
event = [{ at_s = 10, action = "pause", nodes = ["radio"] }]
oscillator = { wrong = { phase_offset_ns = 900 }, ideal = {} }
link.direct = {}
"""
    )
    command = [SCRIPT_DIRECTORY / "reduce_scenario.py", tmp_path / "failure.toml"]
    reduced = tomllib.loads(run_command(*command, "--lab", SYNCTREE_LAB).stdout)
    assert reduced.pop("duration_s") < 60
    assert reduced == {
        "node": [{"name": "gm", "role": "grandmaster", "oscillator": "wrong"}],
        "oscillator": {"wrong": {"phase_offset_ns": 900}},
    }


@pytest.mark.parametrize("edits", ["dated", "none"])
def test_short_lifecycle_sweep_has_no_failure(edits, tmp_path):
    run_sweep(tmp_path, "--count=40", "--lifecycle", edits)
    totals = json.loads((tmp_path / "summary-1-0.json").read_text())["total"]
    assert (totals["schedules"], totals["failed"]) == (40, 0)


def test_disaster_sweep_is_safe_and_sums_the_figures_of_its_schedules(tmp_path):
    run_sweep(tmp_path, "--count=4", "--disasters", "--save-all")
    totals = json.loads((tmp_path / "summary-1-0.json").read_text())["total"]
    assert (totals["schedules"], totals["failed"]) == (4, 0)
    figures = [
        re.findall(r"# transmit_ratio (\S+), recovery (\w+)", path.read_text())[0]
        for path in tmp_path.glob("sweep-*.toml")
    ]
    ratios = [float(ratio) for ratio, _ in figures]
    assert min(ratios) < 1
    assert totals["transmit_ppm_sum"] / 1e6 == pytest.approx(sum(ratios), abs=1e-3)
    assert Counter(totals["recovery_s"]) == Counter(recovery for _, recovery in figures)
