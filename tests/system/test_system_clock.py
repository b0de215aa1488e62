"""chronyd or phc2sys steers the simulated system clock of a radio through a live failover."""

import json
import shutil
import statistics
from subprocess import PIPE, STDOUT
from typing import NamedTuple

import pytest

from harness import BUILD_DIRECTORY, SYNCTREECTL, run_command, wait_until
from test_chrony_output import read_documented_directives
from test_phc2sys import create_private_host, read_node_environment
from test_ptp4l_lab import make_node, prepare_lab_command

FAILOVER_S, HOLDOVER_S, RECOVERY_S, END_S = 40, 45, 60, 75
EVENTS = [
    {"at_s": 4, "action": "crash", "nodes": ["radio"], "duration_s": 1},  # Applies chrony_socket.
    {"at_s": FAILOVER_S, "action": "crash", "nodes": ["gm-a"]},
    {
        "at_s": HOLDOVER_S,
        "action": "crash",
        "nodes": ["gm-b"],
        "duration_s": RECOVERY_S - HOLDOVER_S,
    },
]


class ProbeRow(NamedTuple):
    call: str
    time_s: float
    state: str
    error_ns: float
    bound_ns: int


def read_probe_rows(path):
    return [
        ProbeRow(call, float(time_s), state, abs(float(error_ns)), int(bound_ns))
        for call, time_s, state, error_ns, bound_ns in map(str.split, path.read_text().splitlines())
    ]


def make_steering_command(program, directory):
    if program == "phc2sys":
        return [shutil.which(program), "-mq", "-n", 44, "-ar", "-z", directory / "management.sock"]
    config_path = directory / "synctreed.toml"
    setting = '[output]\nchrony_socket = "/run/samples.sock"'
    config_path.write_text(config_path.read_text().replace("[output]", setting))
    return [
        *[shutil.which(program), "-d", "-U", "-u", "root"],
        *read_documented_directives("/run/samples.sock"),
        *["makestep 0.001 3", "cmdport 0", "bindcmdaddress /", "pidfile /run/chronyd.pid"],
    ]


@pytest.mark.parametrize("program, steer_phc", [("chronyd", False), ("phc2sys", True)])
def test_system_clock_and_timestamps_stay_within_their_bounds(
    network, tmp_path, program, steer_phc
):
    nodes = [make_node(name, "grandmaster") for name in ("gm-a", "gm-b")]
    nodes.append(make_node("radio", "radio", "gm-a", "gm-b"))
    command = prepare_lab_command(
        tmp_path, nodes, None, duration_s=END_S + 4, steer_phc=steer_phc, event=EVENTS
    )
    prefix = create_private_host(network)
    run_command(*prefix, "touch", "/dev/ptp2")
    lab = network.start_process(*prefix, *command, stderr=PIPE)
    directory = tmp_path / lab.stderr.readline().split()[-1] / "radio"
    environment = wait_until(lambda: read_node_environment(lab, directory), "the radio starts")
    wait_until((directory / "management.sock").exists, "the radio opens its socket")
    prefix += ["env", *environment, "SYNCTREE_LAB_STEER_SYSTEM_CLOCK=1"]

    def start_on_radio(name, *arguments):
        with (tmp_path / f"{name}.log").open("w") as log:
            return network.start_process(*prefix, *arguments, stdout=log, stderr=STDOUT)

    page_path = directory / "clock"
    start_on_radio(program, *make_steering_command(program, directory))
    start_on_radio("scheduler", BUILD_DIRECTORY / "bin/frame_scheduler", page_path)
    probe = start_on_radio("probe", BUILD_DIRECTORY / "test-bin/clock_probe", page_path, END_S)
    assert probe.wait(timeout=2 * END_S) == 0
    status = run_command(SYNCTREECTL, "--socket", directory / "control", "--json", "status").stdout
    errors = lab.communicate(timeout=60)[1]
    assert lab.returncode == 0, errors

    rows = read_probe_rows(tmp_path / "probe.log")
    assert [row for row in rows if row.state != "failed" and row.error_ns > row.bound_ns] == []
    for call in ("realtime", "tai", "timestamp"):
        selected = [row for row in rows if row.call == call and row.time_s > FAILOVER_S - 1]
        valid = [row for row in selected if row.state != "failed"]
        print(
            f"{program}, {call}: {len(valid)} of {len(selected)} calls succeeded,",
            f"worst error {max(row.error_ns for row in valid)} ns,",
            f"median bound {statistics.median(row.bound_ns for row in valid)} ns",
        )
        assert len(valid) > 0.99 * len(selected)
        for start_s, end_s, expected_state in [
            (FAILOVER_S, HOLDOVER_S, "locked"),
            (RECOVERY_S - 3, RECOVERY_S, "holdover"),
            (END_S - 2, END_S, "locked"),
        ]:
            states = [row.state for row in selected if start_s < row.time_s < end_s]
            assert statistics.mode(states) == expected_state, (call, start_s)

    assert json.loads(status)["system_clock"]["realtime"]["bound_ns"] < 1e6
    gate_changes = (tmp_path / "scheduler.log").read_text()
    assert gate_changes.startswith("muted") and "transmitting" in gate_changes
