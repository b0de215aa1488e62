"""synctreed as a process: start, stop, restart, privileges and files."""

import json
import os
import re
import shutil

import pytest

from harness import SYNCTREED, run_command, wait_until
from keys import configure_keys

NOBODY_ID = 65534


def test_bad_configuration_exits_with_file_line_and_key(tmp_path):
    path = tmp_path / "synctreed.toml"
    path.write_text('role = "radio"\n[[parent]]\naddress = "::1"\nmax_asymmetry_ns = -40\n')
    result = run_command(SYNCTREED, "--config", path, expected_status=2)
    assert result.stderr == f"{path}:4: parent[0].max_asymmetry_ns must be >= 0, got -40\n"


def test_locks_without_root(network, grandmaster, radio):
    network.directory.chmod(0o755)
    executable = shutil.copy(SYNCTREED, network.directory)
    options = {"user": NOBODY_ID, "group": NOBODY_ID, "extra_groups": []}
    for daemon in (grandmaster, radio):
        daemon.directory.chmod(0o777)
        daemon.start([executable], **(options if os.geteuid() == 0 else {}))
    radio.wait_for_status(state="locked")
    assert radio.page_path.stat().st_uid != 0
    assert radio.socket_path.stat().st_mode & 0o777 == 0o660
    assert len(os.listdir(f"/proc/{radio.process.pid}/task")) == 2  # The event loop and the log.


def test_sigterm_cancels_grants_and_keeps_the_page(grandmaster, radio):
    grandmaster.start()
    radio.start().wait_for_status(state="locked")
    assert radio.stop() == 0
    assert not radio.socket_path.exists()
    wait_until(lambda: grandmaster.query_json("clients") == [], "the grant ends", timeout_s=10)
    grandmaster.stop()
    assert radio.start().get_status()["state"] == "holdover"


def test_second_instance_fails_and_leaves_the_first_running(radio):
    radio.start()
    result = run_command(SYNCTREED, "--config", radio.config_path, expected_status=1)
    assert "in use by another daemon" in result.stderr
    assert radio.get_status()["role"] == "radio"


def test_file_at_the_socket_path_is_not_removed(radio):
    radio.socket_path.write_text("data")
    radio.write_config()
    result = run_command(SYNCTREED, "--config", radio.config_path, expected_status=1)
    assert str(radio.socket_path) in result.stderr
    assert radio.socket_path.read_text() == "data"


def test_state_file_sets_the_free_running_frequency(radio):
    radio.config["paths"]["state_file"] = "state"
    (radio.directory / "state").write_text('{"version": 1, "frequency_ppb": 1234.5}')
    radio.start().wait_for_status(state="free-running", frequency_ppb=1234.5, bound_ns=None)


@pytest.mark.parametrize(
    "contents, warning_count",
    [(b"", 1), (b"\xff\x00{" * 5000, 1), (b'{"version": 1, "frequency_ppb": -99999}', 0)],
    ids=["empty", "corrupt", "stale"],
)
def test_bad_state_file_is_harmless_and_replaced(grandmaster, radio, contents, warning_count):
    state_path = radio.config["paths"]["state_file"] = radio.directory / "state"
    state_path.write_bytes(contents)
    grandmaster.start()
    radio.start().wait_for_status(state="locked")
    wait_until(lambda: state_path.read_bytes() != contents, "the state file is replaced")
    assert json.loads(state_path.read_text())["version"] == 1
    assert len(radio.read_events("state_file_ignored")) == warning_count


def test_unwritable_state_file_only_warns(grandmaster):
    grandmaster.config["paths"]["state_file"] = "absent/state"
    grandmaster.start()
    wait_until(lambda: grandmaster.read_events("state_file_not_saved"), "a warning is logged")
    grandmaster.wait_for_status(state="locked")


def test_state_file_may_not_replace_the_key_file(radio):
    configure_keys(radio, [1], 1)
    radio.config["paths"]["state_file"] = radio.directory / "sa.cfg"
    radio.write_config()
    result = run_command(SYNCTREED, "--config", radio.config_path, expected_status=2)
    assert "paths.state_file must be a file of its own" in result.stderr


def test_fifo_as_the_state_file_is_ignored(radio):
    radio.config["paths"]["state_file"] = "state"
    os.mkfifo(radio.directory / "state")
    [event] = radio.start().wait_for_events("state_file_ignored")
    assert "not a regular file" in event["error"]


def start_with_state_file_trace(daemon, *strace_options):
    """Returns the path of strace's record of the daemon's fsync and rename calls."""
    daemon.config["paths"]["state_file"] = "state"
    trace_path = daemon.directory / "trace"
    strace = ["strace", "--daemonize", "--follow-forks", "--decode-fds", "--trace=fsync,/^rename"]
    daemon.start([*strace, f"--output={trace_path}", *strace_options, SYNCTREED])
    return trace_path


def test_state_file_and_its_directory_are_flushed_in_order(grandmaster, radio):
    grandmaster.start()
    trace_path = start_with_state_file_trace(radio)
    wait_until(lambda: f"<{radio.directory}>)" in trace_path.read_text(), "the save ends")
    calls = re.findall(r'(fsync|rename).*/([^/]+)[>"]\)', trace_path.read_text())
    assert calls[-3:] == [("fsync", "state.new"), ("rename", "state"), ("fsync", radio.name)]


def test_reload_that_times_out_on_a_stalled_disk_is_reported_as_unconfirmed(grandmaster, radio):
    grandmaster.start()
    trace_path = start_with_state_file_trace(radio, "--inject=fsync:delay_enter=12s:when=1")
    wait_until(lambda: "fsync" in trace_path.read_text(), "the save starts")
    radio.config["parent"][0]["max_correction_error_ppm"] = 300
    radio.write_config()
    result = radio.run_ctl("reload", expected_status=1)
    assert radio.get_status()["limits"]["parents"][0]["max_correction_error_ppm"] == 300
    radio.process.kill()
    radio.process.wait()
    assert "may have taken effect" in result.stderr


def test_daemon_answers_while_the_disk_stalls(grandmaster, radio):
    grandmaster.start()
    trace_path = start_with_state_file_trace(radio, "--inject=fsync:delay_enter=8s:when=1")
    wait_until(lambda: "fsync" in trace_path.read_text(), "the save starts")
    assert radio.get_status()["state"] == "locked"
    assert not (radio.directory / "state").exists()
    assert radio.stop() == 0
    assert json.loads((radio.directory / "state").read_text())["version"] == 1
