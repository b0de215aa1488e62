"""Nothing on its own host stops the daemon's time service, and the watchdog sees if it stops."""

import contextlib
import fcntl
import json
import os
import resource
import select
import socket
import time
from pathlib import Path

import pytest

from harness import SYNCTREED
from monitoring import METRICS_PORT, enable_metrics, fetch_metrics

RELOAD_REQUEST = b'{"version":1,"command":"reload"}\n'


@pytest.fixture
def full_pipe():
    """The read and write ends of a pipe that is full of empty lines."""
    descriptors = os.pipe()
    os.write(descriptors[1], b"\n" * fcntl.fcntl(descriptors[1], fcntl.F_SETPIPE_SZ, 4096))
    with open(descriptors[0]) as read_end, open(descriptors[1], "w") as write_end:
        yield read_end, write_end


def connect_to_control_socket(daemon):
    connection = socket.socket(socket.AF_UNIX)
    connection.settimeout(10)
    connection.connect(str(daemon.socket_path))
    return connection


def test_full_log_pipe_blocks_neither_service_nor_exit(grandmaster, radio, full_pipe):
    grandmaster.start(stderr=full_pipe[1]).wait_for_status(state="locked")
    radio.start().wait_for_status(state="locked")
    for _ in range(300):
        with connect_to_control_socket(grandmaster) as connection:
            connection.sendall(RELOAD_REQUEST)
            assert "result" in json.loads(connection.recv(4096))
    assert grandmaster.get_counter("dropped_log_line_count") >= 300 - 256
    radio.wait_for_exchanges()
    assert grandmaster.stop() == 0


@pytest.mark.parametrize("is_blocking", [True, False])
def test_log_resumes_when_the_pipe_is_read(grandmaster, full_pipe, is_blocking):
    os.set_blocking(full_pipe[1].fileno(), is_blocking)
    grandmaster.start(stderr=full_pipe[1]).wait_for_status(state="locked")
    assert os.read(full_pipe[0].fileno(), 4096).isspace()
    assert select.select([full_pipe[0]], [], [], 30)[0]
    assert json.loads(full_pipe[0].readline())["event"] == "started"


def test_stalled_read_of_the_configuration_fails_only_the_reload(grandmaster, radio):
    slow_path = grandmaster.directory / "slow.toml"
    strace = ["strace", "--daemonize", "--follow-forks", "--output=/dev/null", "--trace=read"]
    grandmaster.start([*strace, "-P", slow_path, "--inject=read:delay_enter=6s:when=1", SYNCTREED])
    radio.start().wait_for_status(state="locked")
    grandmaster.config_path.rename(slow_path)
    grandmaster.config_path.symlink_to(slow_path)
    assert "within 4 s" in grandmaster.run_ctl("reload", expected_status=1).stderr
    assert radio.read_state_changes() == ["locked"]


def read_cpu_time_s(daemon):
    fields = Path(f"/proc/{daemon.process.pid}/stat").read_text().split()
    return (int(fields[13]) + int(fields[14])) / os.sysconf("SC_CLK_TCK")


def test_daemon_without_free_descriptors_idles_and_recovers(grandmaster, radio):
    enable_metrics(grandmaster)
    grandmaster.start()
    radio.start().wait_for_status(state="locked")
    pid = grandmaster.process.pid
    limits = resource.prlimit(pid, resource.RLIMIT_NOFILE)
    lowest_free = min(set(range(100)) - set(map(int, os.listdir(f"/proc/{pid}/fd"))))
    resource.prlimit(pid, resource.RLIMIT_NOFILE, (lowest_free, limits[1]))
    with connect_to_control_socket(grandmaster):
        with socket.create_connection((grandmaster.address, METRICS_PORT)):
            start_cpu_s, start_s = read_cpu_time_s(grandmaster), time.monotonic()
            radio.wait_for_exchanges(32)
            assert read_cpu_time_s(grandmaster) - start_cpu_s < (time.monotonic() - start_s) / 4
    resource.prlimit(pid, resource.RLIMIT_NOFILE, limits)
    assert fetch_metrics(grandmaster)["synctree_up"] == 1


def test_scrape_does_not_wait_for_idle_connections(grandmaster):
    enable_metrics(grandmaster)
    grandmaster.start().wait_for_status(state="locked")
    with contextlib.ExitStack() as stack:
        connections = []
        for request in [b"GET /metrics HTTP/1.1\r\n", b""] * 20:
            connections.append(socket.create_connection((grandmaster.address, METRICS_PORT)))
            stack.enter_context(connections[-1]).sendall(request)
        assert fetch_metrics(grandmaster)["synctree_up"] == 1
        # A server that takes its connections in turn has closed these by now.
        assert select.select(connections[20:], [], [], 0)[0] == []


def test_event_loop_resets_the_watchdog_without_blocking(grandmaster):
    path = str(grandmaster.directory / "notify")
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as manager:
        manager.bind(path)
        manager.settimeout(10)
        grandmaster.start(env={"NOTIFY_SOCKET": path, "WATCHDOG_USEC": "4000"})
        assert [manager.recv(99) for _ in range(3)] == [b"READY=1", b"WATCHDOG=1", b"WATCHDOG=1"]
        time.sleep(1)  # The unread messages fill the socket's queue.
        assert grandmaster.get_status()["state"] == "locked"
