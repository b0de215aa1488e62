"""Applies the independent check to real daemons on one machine, and to the lab's traces."""

import json
import random
import subprocess
import sys
import time
from contextlib import ExitStack

import numpy as np
import pytest

from audit.deployment import load_deployment
from audit.model import HOLDOVER, LOCKED, SECOND_NS
from audit.records import ARRIVAL, READING
from audit.testbed.oscillator import generate_oscillator
from harness import BUILD_DIRECTORY, SOURCE_DIRECTORY, SYNCTREE_LAB, allocate_address, run_command

AUDIT = [sys.executable, SOURCE_DIRECTORY / "tests/independent/run"]
HOST_COUNT = 4


def run_audit(*arguments, expected_status=0):
    return run_command(*AUDIT, *arguments, expected_status=expected_status).stdout


def list_host_arguments(directory, host_index):
    options = ["--host-index", str(host_index), "--record-directory", directory / str(host_index)]
    return [directory / "deployment.json", *options]


def launch_hosts(directory):
    options = ["--build-directory", BUILD_DIRECTORY, "--state-directory", directory / "state"]
    with ExitStack() as stack:
        launchers = []
        for index in range(HOST_COUNT):
            command = [*AUDIT, "launch", *list_host_arguments(directory, index), *options]
            launchers.append(stack.enter_context(subprocess.Popen(command)))
            stack.callback(launchers[-1].terminate)
        assert [launcher.wait() for launcher in launchers] == [0] * HOST_COUNT


def check_records(directory, expected_status):
    summaries = [directory / f"summary-{index}.json.gz" for index in range(HOST_COUNT)]
    for index, summary in enumerate(summaries):
        run_audit("summarize", *list_host_arguments(directory, index), "--output", summary)
    arguments = ["check", directory / "deployment.json", *summaries]
    return json.loads(run_audit(*arguments, expected_status=expected_status))


def list_violated_promises(report):
    return {promise for promise, count in report["violations"].items() if count}


def falsify_records(directory):
    """Makes one relay read 10 s ahead, and serve while it is in holdover from its start."""
    node = load_deployment(directory / "deployment.json").list_host_nodes(1)[0]
    boot_directory = directory / "1/boot-000"
    for readings in (
        np.memmap(boot_directory / "readings.bin", READING),
        np.memmap(boot_directory / "service.bin", READING),
        np.memmap(boot_directory / "arrivals.bin", ARRIVAL)["sent"],
    ):
        is_selected = (readings["node"] == node) & (readings["state"] >= LOCKED)
        readings["time_ns"][is_selected] += 10 * SECOND_NS
        readings["state"][is_selected] = HOLDOVER


def test_daemons_keep_promises_through_kills_and_pauses(tmp_path):
    addresses = [allocate_address() for _ in range(HOST_COUNT)]
    options = (
        "--relay-count 12 --depth 3 --radio-count 40 --phase-budget-ns 1000000 "
        "--first-fault-s 30 --last-fault-s 58 --fault-interval-s 4 --duration-s 100"
    )
    run_audit("generate", tmp_path / "deployment.json", "--hosts", *addresses, *options.split())
    launch_hosts(tmp_path)

    report = check_records(tmp_path, expected_status=0)
    assert report["finally_unlocked_count"] == 0
    assert report["relock_count"] >= 52, "every client loses lock when both grandmasters are killed"
    assert report["causality_pair_count"] > 1000
    assert report["service_packet_count"] > 100
    assert report["ignored_state_file_count"] > 0

    falsify_records(tmp_path)
    report = check_records(tmp_path, expected_status=1)
    assert list_violated_promises(report) >= {"bound", "causality", "early_service"}


def check_scenario(mode, name, directory, expected_status=0):
    scenario = SOURCE_DIRECTORY / "scenarios" / name
    command = [SYNCTREE_LAB, mode, scenario, "--output", directory, "--trace", "*"]
    run_command(*command, expected_status=expected_status, timeout_s=300)
    arguments = ["check-trace", scenario, directory / "trace.csv"]
    return json.loads(run_audit(*arguments, expected_status=expected_status))


@pytest.mark.parametrize(
    "mode, name",
    [
        ("run", "demo.toml"),
        ("simulate", "faults/failover-then-loss.toml"),
        ("simulate", "faults/refusal-across-restarts.toml"),
        ("simulate", "faults/restarts.toml"),
        ("simulate", "faults/ring.toml"),
        ("simulate", "faults/wrong-relay.toml"),
        ("simulate", "cases/restart-in-queue.toml"),
    ],
)
def test_lab_trace_keeps_promises(mode, name, tmp_path):
    assert check_scenario(mode, name, tmp_path)["locked_read_count"] > 1000


def test_generated_scenario_of_eight_hops_keeps_promises(tmp_path):
    run_audit("generate-scenario", tmp_path / "deep.toml", "--seed", "1")
    report = check_scenario("simulate", tmp_path / "deep.toml", tmp_path / "output")
    assert report["relock_count"] > 32
    assert report["finally_unlocked_count"] == 0


def test_preloaded_oscillator_follows_the_formula_of_the_checker():
    oscillator = generate_oscillator(random.Random(1), time.monotonic_ns())
    clocks = time.CLOCK_MONOTONIC, time.CLOCK_MONOTONIC_RAW, time.CLOCK_MONOTONIC
    program = f"import time; print(*map(time.clock_gettime_ns, {clocks} * 100))"
    output = run_command(
        "env",
        f"LD_PRELOAD={BUILD_DIRECTORY}/test-bin/libaudit_oscillator.so",
        f"AUDIT_OSCILLATOR={' '.join(map(repr, oscillator))}",
        *(sys.executable, "-c", program),
    ).stdout
    before_ns, raw_ns, after_ns = np.array(output.split(), int).reshape(-1, 3).T
    assert (np.abs(oscillator.compute_phase_ns(before_ns)) > 100_000).all()
    monotonic_ns = oscillator.convert_to_monotonic(raw_ns)
    assert ((before_ns - 1 <= monotonic_ns) & (monotonic_ns <= after_ns + 1)).all()


def test_trace_with_undeclared_asymmetry_fails(tmp_path):
    name = "controls/undeclared-asymmetry.toml"
    report = check_scenario("simulate", name, tmp_path, expected_status=1)
    assert list_violated_promises(report) == {"bound", "accuracy"}
