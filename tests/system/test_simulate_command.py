"""Runs `synctree-lab simulate` as a user would."""

import pytest

from harness import SYNCTREE_LAB, format_toml, run_command
from lab_commands import SCENARIO_DIRECTORY, read_report, read_trace, run_lab

CHAIN_PATH = "chain-9.toml"
OUTPUT_NAMES = ["report.json", "report.html", "trace.csv", "nodes.log"]


def read_outputs(scenario_path, output_directory, *options):
    run_lab("simulate", scenario_path, output_directory, "--trace", "*-1", "--log", "*-1", *options)
    return [(output_directory / name).read_bytes() for name in OUTPUT_NAMES]


def test_thread_count_changes_no_output_byte(tmp_path):
    scenario = {
        "extends": SCENARIO_DIRECTORY / "carrier.toml",
        "duration_s": 30,
        "warmup_s": 10,
        "radio_scale": 0.02,
        "event": [
            {"at_s": 20, "action": "crash", "nodes": ["gm-a", "relay-2-1?"], "duration_s": 3},
            {"at_s": 22, "action": "pause", "nodes": ["relay-1-1"], "duration_s": 3},
        ],
    }
    scenario_path = tmp_path / "scenario.toml"
    scenario_path.write_text(format_toml(scenario))
    expected = read_outputs(scenario_path, tmp_path / "serial", "--threads", 1)
    actual = read_outputs(scenario_path, tmp_path / "parallel", "--threads", 5)
    for name, actual_bytes, expected_bytes in zip(OUTPUT_NAMES, actual, expected):
        assert actual_bytes == expected_bytes, name


def test_packet_rate_counts_both_directions_after_the_warmup(tmp_path):
    options = "--duration-s 200 --set warmup_s=180 --set commissioned=true --set relay_rate_hz=128"
    run_lab("simulate", CHAIN_PATH, tmp_path, *options.split(), "--set=radio_rate_hz=128")
    report = read_report(tmp_path)
    link_count = report["relay_count"] + report["radio_count"]
    assert report["packets_per_s"] == pytest.approx(2 * 128 * link_count, rel=0.15)


def test_seed_changes_every_output(tmp_path):
    first = read_outputs(CHAIN_PATH, tmp_path, "--duration-s", 20, "--seed", 1)
    second = read_outputs(CHAIN_PATH, tmp_path, "--duration-s", 20, "--seed", 2)
    assert all(left != right for left, right in zip(first, second))


def test_options_reach_the_report_trace_and_log(tmp_path):
    options = "--duration-s 30 --set timestamping=kernel --trace gm --trace radio --log relay-1"
    run_lab("simulate", CHAIN_PATH, tmp_path, *options.split())
    report = read_report(tmp_path)
    assert (report["mode"], report["timestamping"]) == ("simulate", "kernel")
    rows = read_trace(tmp_path)
    assert {row.node for row in rows} == {"gm", "radio"}
    assert len(rows) == 2 * 16 * 30
    assert (tmp_path / "nodes.log").read_text().count(" relay-1 status ") == 30


@pytest.mark.parametrize(
    "options, expected_message",
    [
        ("--set speed=1", "unknown key speed"),
        ("--seed many", "seed"),
        ("--duration-s 0", "duration_s"),
        ("--threads 0", "--threads"),
        ("--trace absent", "--trace matches no node"),
        ("--unknown", "--unknown"),
    ],
)
def test_bad_option_exits_with_status_2_and_writes_nothing(tmp_path, options, expected_message):
    result = run_lab(
        "simulate", CHAIN_PATH, tmp_path / "output", *options.split(), expected_status=2
    )
    assert expected_message in result.stderr
    assert not (tmp_path / "output").exists()


def test_cycle_of_extends_names_file_line_and_key(tmp_path):
    (tmp_path / "cycle.toml").write_text('\nextends = "cycle.toml"\n')
    result = run_lab("simulate", tmp_path / "cycle.toml", tmp_path, expected_status=2)
    assert "cycle.toml:2: extends forms a cycle" in result.stderr


def test_output_path_that_is_a_file_is_refused_and_kept(tmp_path):
    (tmp_path / "file").write_text("content")
    result = run_lab("simulate", CHAIN_PATH, tmp_path / "file", expected_status=2)
    assert "is not a writable directory" in result.stderr
    assert (tmp_path / "file").read_text() == "content"


def test_run_within_the_warmup_says_why_it_has_no_metrics(tmp_path):
    assert (
        "within warmup_s = 1800"
        in run_lab("simulate", CHAIN_PATH, tmp_path, "--duration-s", 5).stdout
    )
    assert read_report(tmp_path)["max_abs_error_ns"] is None


def test_unwritable_summary_is_not_a_pass(tmp_path):
    command = [SYNCTREE_LAB, "simulate", SCENARIO_DIRECTORY / "demo.toml", "--output", tmp_path]
    result = run_command("sh", "-c", '"$@" >/dev/full', "sh", *command, expected_status=3)
    assert "No space left" in result.stderr
