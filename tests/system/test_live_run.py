"""`synctree-lab run`: real processes and faults, the verdicts, and cleanup."""

import os
import re
import signal
import subprocess
import sys
import time
from pathlib import Path

import pytest

from harness import SYNCTREE_LAB, SYNCTREECTL, run_command, wait_until
from lab_commands import SCENARIO_EPOCH_S, read_report, read_trace, run_lab
from live_scenario import make_event, write_scenario


class LiveRun:
    def __init__(self, network, output_directory, *arguments, **scenario_keys):
        output_directory.mkdir(exist_ok=True)
        scenario = write_scenario(output_directory, **scenario_keys)
        self.output_directory = output_directory
        self.process = network.start_process(
            *(SYNCTREE_LAB, "run", scenario, "--output", output_directory, *arguments),
            stderr=subprocess.PIPE,
            start_new_session=True,
        )
        self.run_directory = Path(self.process.stderr.readline().split()[-1])
        assert "0 s of" in self.process.stderr.readline()

    def list_pids(self):
        """Returns the lab, the cleanup process and every node process that is still alive."""
        pattern = f"{self.run_directory}|{self.output_directory}".encode()
        pids = []
        for directory in Path("/proc").glob("[0-9]*"):
            try:
                text = (directory / "cmdline").read_bytes() + (directory / "environ").read_bytes()
            except OSError:
                continue
            if re.search(pattern, text):
                pids.append(int(directory.name))
        return pids

    def wait_for_lock(self, node):
        run_command(SYNCTREECTL, "--socket", self.run_directory / node / "control", "wait-locked")

    def wait_for_exit(self, expected_status):
        """Checks the cleanup, and returns the rest of standard error."""
        errors = self.process.communicate(timeout=120)[1]
        assert self.process.returncode == expected_status, errors
        assert not self.run_directory.exists()
        wait_until(lambda: not self.list_pids(), "every process of the run exits")
        return errors

    def read_report(self):
        return read_report(self.output_directory)


def list_changes(trace, node, column):
    """Returns the successive distinct, non-empty values from the node's first lock on."""
    rows = [row for row in trace if row.node == node]
    first_lock = [row.state for row in rows].index("locked")
    values = [value for row in rows[first_lock:] if (value := getattr(row, column))]
    return [value for value, previous in zip(values, [None, *values]) if value != previous]


def test_faults_take_effect_and_every_promise_holds(network, tmp_path):
    events = [
        make_event(20, "crash", "radio-0", duration_s=4, disk="corrupt"),
        make_event(20, "crash", "radio-1", duration_s=1, disk="empty", power_cycle=True),
        make_event(20, "pause", "radio-2", duration_s=4),
        make_event(20, "partition", "radio-3", duration_s=4),
        make_event(30, "reference_loss", "gm-a", step_ppb=5),
        make_event(35, "crash", "relay-0"),
    ]
    keys = dict(duration_s=45, warmup_s=18, event=events, max_radio_processes=3)
    run = LiveRun(network, tmp_path, "--trace", "radio-*", **keys)
    assert "20 s: pause radio-2" in run.wait_for_exit(0)

    report = run.read_report()
    assert (report["mode"], report["process_count"]) == ("run", 4 + 3 + 1)
    assert report["lab"]["sample_rate_hz"] >= 16
    assert report["max_abs_error_ns"] <= 1100
    trace = read_trace(tmp_path)
    for node in ("radio-0", "radio-2", "radio-3"):
        assert list_changes(trace, node, "state")[:3] == ["locked", "holdover", "locked"], node
    assert list_changes(trace, "radio-1", "state")[:3] == ["locked", "free-running", "locked"]
    assert list_changes(trace, "radio-7", "grandmaster")[-1] == "gm-b"
    assert list_changes(trace, "radio-7", "parent")[-1] == "relay-1"


def test_concurrent_runs_are_independent(network, tmp_path):
    variants: dict[str, dict] = {
        "kernel": {"timestamping": "kernel"},
        "one-slot": {
            "transmit_timestamp_slots": 1,
            "transmit_timestamp_loss": 0.05,
            "transmit_timestamp_delay_ns": [10_000, 200_000],
        },
        "standard-exchange": {"short_exchange": False},
        "undeclared-asymmetry": {"asymmetry_ns": 3000},
    }
    runs = {
        name: LiveRun(network, tmp_path / name, duration_s=25, warmup_s=20, **keys)
        for name, keys in variants.items()
    }
    for name, run in runs.items():
        is_control = name == "undeclared-asymmetry"
        run.wait_for_exit(1 if is_control else 0)
        report = run.read_report()
        assert report["all_locked_s"] is not None, name
        assert report["packets_per_s"] > 2 * 16 * report["radio_count"], name
        assert (report["violations"]["bound"] > 0) == is_control, name


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGTERM, signal.SIGKILL])
def test_signal_leaves_no_process_or_file(network, tmp_path, signal_number):
    events = [make_event(0, "pause", "relay-0")]
    run = LiveRun(network, tmp_path, event=events, max_radio_processes=0)
    wait_until(lambda: len(run.list_pids()) == 2 + 4 + 1, "every process starts")
    os.killpg(run.process.pid, signal_number)
    run.wait_for_exit(-signal_number)


def test_hosted_radio_stores_a_checkpoint_only_if_an_event_names_it(network, tmp_path):
    events = [make_event(500, "crash", "radio-0", duration_s=1)]
    run = LiveRun(network, tmp_path, event=events, max_radio_processes=0)

    def has_checkpoint(node):
        path = run.run_directory / node / "clock"
        return path.exists() and b"page_epoch" in path.read_bytes()

    # A node stores its first checkpoint long before a relay can lock.
    wait_until(lambda: has_checkpoint("radio-0"), "radio-0 stores a checkpoint")
    wait_until((run.run_directory / "relay-0/control").exists, "relay-0 starts")
    run.wait_for_lock("relay-0")
    assert (run.run_directory / "radio-1/clock").exists()
    assert not has_checkpoint("radio-1")
    run.process.terminate()
    run.wait_for_exit(-signal.SIGTERM)


def test_stalled_lab_is_void(network, tmp_path):
    run = LiveRun(network, tmp_path, duration_s=6)
    run.process.send_signal(signal.SIGSTOP)
    time.sleep(5)
    run.process.send_signal(signal.SIGCONT)
    run.wait_for_exit(3)
    assert "sampling fell" in run.read_report()["void_reason"]


def test_late_power_cycle_is_no_violation(network, tmp_path):
    """The oscillators get their new phase on schedule, before the lab has killed the daemons."""
    events = [
        make_event(20, "crash", "radio-??", duration_s=0),  # These restarts delay the next event.
        make_event(20.001, "crash", "r*-?", duration_s=0, power_cycle=True),
    ]
    run = LiveRun(network, tmp_path, duration_s=25, event=events, radio_scale=5)
    run.wait_for_exit(0)
    assert run.read_report()["all_locked_s"] < 20


def test_power_cycle_keeps_only_the_configuration_and_the_disk(network, tmp_path):
    run = LiveRun(network, tmp_path, event=[make_event(4, "crash", "gm-a", power_cycle=True)])
    directory = run.run_directory / "gm-a"
    wait_until(lambda: list(directory.glob("clock.*")), "the daemon has files beside its page")
    for name in ("unknown", "state.unknown"):
        (directory / name).touch()
    wait_until(
        lambda: {path.stem for path in directory.iterdir()} == {"synctreed", "state"},
        "the power cycle removes the other files",
    )
    assert (directory / "state.unknown").exists()


def test_unscheduled_exit_of_a_node_is_reported(network, tmp_path):
    run = LiveRun(network, tmp_path)
    for pid in run.list_pids():
        if b"/relay-1/" in Path(f"/proc/{pid}/cmdline").read_bytes():
            os.kill(pid, signal.SIGKILL)
            break
    assert "relay-1 was ended by signal 9" in run.wait_for_exit(3)


def test_observer_compares_a_page_with_true_time(network, tmp_path):
    run = LiveRun(network, tmp_path)
    run.wait_for_lock("relay-0")
    script = (
        "import sys, time, pathlib, page_reader\n"
        "before = time.clock_gettime_ns(time.CLOCK_TAI)\n"
        "reading = page_reader.read_page(pathlib.Path(sys.argv[1]))\n"
        "print(before, reading.time_ns, reading.bound_ns, time.clock_gettime_ns(time.CLOCK_TAI))"
    )
    environment = {
        "LD_PRELOAD": str(run.run_directory / ".device.so"),
        "SYNCTREE_LAB_STATE": str(run.run_directory / ".lab-state"),
        "PYTHONPATH": str(Path(__file__).parent),
    }
    page_path = run.run_directory / "relay-0/clock"
    output = run_command(sys.executable, "-c", script, page_path, env=environment).stdout
    before_ns, time_ns, bound_ns, after_ns = map(int, output.split())
    assert before_ns - bound_ns <= time_ns <= after_ns + bound_ns
    assert 0 < time_ns / 1e9 - SCENARIO_EPOCH_S < 600


def test_operations_take_effect_and_every_promise_holds(network, tmp_path):
    events = [
        make_event(14, "reconfigure", "radio-0", peers=["relay-0"], remove=True),
        make_event(14, "delete_files", "radio-1", files=["page", "checkpoint", "state"]),
        make_event(14, "crash", "radio-2", duration_s=2),
        make_event(15, "delete_files", "radio-2", files=["page"]),
        make_event(14, "crash", "radio-3", duration_s=2),
        make_event(15, "restore_files", "radio-3", files=["page", "state"], backup_s=12),
        make_event(14, "crash", "radio-4", duration_s=0, orderly=True),
        make_event(0, "reconfigure", "relay-1", peers=["gm-a"], remove=True, duration_s=14),
    ]
    run = LiveRun(
        network, tmp_path, "--trace", "r*", duration_s=25, event=events, max_radio_processes=0
    )
    run.wait_for_exit(0)
    trace = read_trace(tmp_path)
    assert list_changes(trace, "radio-0", "parent")[-1] == "relay-1"
    assert list_changes(trace, "relay-1", "parent")[0] == "gm-b"
    assert list_changes(trace, "radio-1", "state") == ["locked"]
    assert "free-running" in list_changes(trace, "radio-2", "state")
    for node, event in [
        ("relay-1", "reloaded"),
        ("radio-1", "clock_page_restored"),
        ("radio-3", "state_file_copied"),
        ("radio-4", "stopped"),
    ]:
        assert event in (tmp_path / f"logs/{node}.log").read_text(), node


def test_too_many_nodes_is_bad_input(tmp_path):
    scenario = write_scenario(tmp_path, radio_scale=8000)
    result = run_lab("run", scenario, tmp_path, expected_status=2)
    assert "at most 60000 nodes" in result.stderr
