"""The lab compares the steered PHCs with true time."""

import time
from pathlib import Path
from statistics import median
from subprocess import PIPE
from typing import cast

from harness import BUILD_DIRECTORY, SYNCTREE_LAB, format_toml, run_command, wait_until
from lab_commands import read_report, read_trace, run_lab
from test_phc2sys import read_node_environment
from test_ptp4l_lab import CLASSES, make_node


def test_steered_phc_keeps_the_promises_through_faults(tmp_path):
    run_lab("run", "steered-phc.toml", tmp_path, "--trace", "radio-a-[0-4]")
    assert not any(read_report(tmp_path)["violations"].values())
    last_rows = {row.node: row for row in read_trace(tmp_path)}
    assert len(last_rows) == 5
    for row in last_rows.values():
        assert row.state == "locked"
        assert abs(row.error_ns) <= 1100


def test_reader_reports_the_frequency_of_a_steered_phc_after_holdover(network, tmp_path):
    nodes = [make_node("gm", "grandmaster"), make_node("radio", "radio", "gm")]
    limits = {"max_offset_ppb": 9000, "max_drift_ppb_per_s": 20, "max_wander_ppb": 1}
    crystal = {"constant_offset_ppb": 4000, "declared": limits}
    crystal |= {"square_drift_ppb_per_s": 19, "square_drift_period_s": 120}
    outage = {"at_s": 25, "action": "partition", "nodes": ["gm"], "duration_s": 25}
    scenario = CLASSES | {"duration_s": 62, "warmup_s": 0, "steer_phc": True, "node": nodes}
    oscillators = cast(dict, CLASSES["oscillator"]) | {"ocxo": crystal}
    scenario |= {"oscillator": oscillators, "event": [outage]}
    (tmp_path / "scenario.toml").write_text(format_toml(scenario))
    command = [SYNCTREE_LAB, "run", tmp_path / "scenario.toml", "--output", tmp_path]
    lab = network.start_process(*command, stderr=PIPE)
    directory = Path(lab.stderr.readline().split()[-1]) / "radio"
    environment = wait_until(lambda: read_node_environment(lab, directory), "the radio starts")

    def read_locked_clock():
        program = [BUILD_DIRECTORY / "bin/read_clock", directory / "clock"]
        output = run_command("env", *environment, *program, expected_status=None).stdout
        return "locked" in output and dict(line.split() for line in output.splitlines())

    reading = wait_until(read_locked_clock, "the radio locks")
    assert abs(float(reading["frequency_ppb"])) < 1000, "the rate is against the steered PHC"
    magnitudes_ppb = []
    for _ in range(21):
        reading = wait_until(read_locked_clock, "the radio is locked")
        magnitudes_ppb.append(abs(float(reading["frequency_ppb"])))
        time.sleep(0.1)
    assert median(magnitudes_ppb) < 100
    errors = lab.communicate(timeout=120)[1]
    assert lab.returncode == 0, errors
    assert read_report(tmp_path)["max_abs_error_ns"] > 1500, "the return must need a fast slew"
