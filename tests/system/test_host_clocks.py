"""Suspend and time namespaces, which move the clock behind software timestamps."""

import signal
import time

import pytest

from harness import BUILD_DIRECTORY, SYNCTREED, run_command, wait_until
from mock_kernel import MockKernel


def run_reader(command_prefix, daemon):
    result = run_command(
        *command_prefix, BUILD_DIRECTORY / "bin/read_clock", daemon.page_path, expected_status=None
    )
    return result.stdout + result.stderr


def wait_for_right_time(command_prefix, daemon):
    wait_until(lambda: "  locked" in run_reader(command_prefix, daemon), "the page is locked")
    earliest_ns = time.time_ns()
    status = daemon.get_status()
    utc_ns = status["time_ns"] - 37 * 10**9
    assert earliest_ns - status["bound_ns"] <= utc_ns <= time.time_ns() + status["bound_ns"]


def make_namespace_prefix(monotonic_s, boottime_s):
    offsets = [f"--monotonic={monotonic_s}", f"--boottime={boottime_s}"]
    return ["unshare", "--map-root-user", "--time", *offsets, "--kill-child"]


@pytest.mark.parametrize("role", ["radio", "grandmaster"])
def test_suspend_fails_reads_until_a_new_lock(tmp_path, grandmaster, radio, role):
    kernel = MockKernel(tmp_path)
    daemon = radio if role == "radio" else grandmaster
    if daemon is radio:
        grandmaster.start()
    daemon.start([*kernel.command_prefix, SYNCTREED])
    wait_for_right_time(kernel.command_prefix, daemon)

    daemon.send_signal(signal.SIGSTOP)
    time.sleep(1.1)
    kernel.set_state(suspended_ns=10**9)
    assert "host was suspended" in run_reader(kernel.command_prefix, daemon)

    daemon.send_signal(signal.SIGCONT)
    wait_for_right_time(kernel.command_prefix, daemon)
    assert len(daemon.read_events("oscillator_reset")) == 1


@pytest.mark.parametrize("offsets_s", [(1, 0), (1, 1)])
def test_reader_in_another_time_namespace_gets_an_error(grandmaster, offsets_s):
    grandmaster.start()
    wait_for_right_time(make_namespace_prefix(0, 0), grandmaster)
    assert "time namespace" in run_reader(make_namespace_prefix(*offsets_s), grandmaster)


def test_restart_in_another_time_namespace_replaces_the_page(grandmaster, radio):
    grandmaster.start()
    wait_for_right_time([], radio.start())
    radio.stop()
    grandmaster.stop()
    prefix = make_namespace_prefix(1, 1)
    assert radio.start([*prefix, SYNCTREED]).get_status()["state"] == "free-running"
    grandmaster.start()
    wait_for_right_time(prefix, radio)
