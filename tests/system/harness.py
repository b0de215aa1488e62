"""Starts and observes synctreed processes on loopback, with software timestamps and no lab."""

import json
import os
import random
import signal
import socket
import subprocess
import time
from pathlib import Path
from typing import Any, Callable, Sequence, TypeVar

SOURCE_DIRECTORY = Path(__file__).resolve().parents[2]
BUILD_DIRECTORY = Path(os.getenv("SYNCTREE_BUILD_DIRECTORY", SOURCE_DIRECTORY / "build")).resolve()
SYNCTREED = BUILD_DIRECTORY / "bin/synctreed"
SYNCTREECTL = BUILD_DIRECTORY / "bin/synctreectl"
SYNCTREE_LAB = BUILD_DIRECTORY / "bin/synctree-lab"

EVENT_PORT, GENERAL_PORT = 10319, 10320
UTC_OFFSET_S = 37
# It keeps that offset until 2099, so that no test depends on the date or on tzdata.
LEAP_TABLE_PATH = Path(__file__).resolve().parent / "fixtures/leap-seconds.list"
# Software timestamps on a loaded host cannot prove the default budget of 5 us.
PHASE_BUDGET_NS = 1_000_000

Result = TypeVar("Result")


def wait_until(condition: Callable[[], Result], description: str, timeout_s: float = 60) -> Result:
    """Returns the first true result of `condition`."""
    deadline = time.monotonic() + timeout_s
    while not (result := condition()):
        assert time.monotonic() < deadline, f"timed out after {timeout_s} s: {description}"
        time.sleep(0.05)
    return result


def run_command(
    *arguments: object, expected_status: int | None = 0, timeout_s: float = 120, **options: Any
) -> "subprocess.CompletedProcess[str]":
    """Captures the command's output, and checks its exit status unless that is None."""
    command = [str(argument) for argument in arguments]
    result = subprocess.run(command, capture_output=True, text=True, timeout=timeout_s, **options)
    assert expected_status in (None, result.returncode), (
        f"{command} exited with {result.returncode}, expected {expected_status}\n"
        f"{result.stdout[-4000:]}{result.stderr[-4000:]}"
    )
    return result


def format_toml_value(value: object) -> str:
    if isinstance(value, dict):
        return "{ " + ", ".join(format_toml(value).splitlines()) + " }"
    if isinstance(value, list):
        return "[" + ", ".join(map(format_toml_value, value)) + "]"
    return json.dumps(value, default=str, ensure_ascii=False)


def format_toml(table: dict[str, Any]) -> str:
    return "".join(f"{key} = {format_toml_value(value)}\n" for key, value in table.items())


def allocate_address() -> str:
    """Returns one of 8 million loopback addresses, so that parallel tests can share ports."""
    return f"127.{random.randint(128, 254)}.{random.randint(0, 255)}.{random.randint(1, 254)}"


class Daemon:
    """One synctreed. `config` may be edited before `start` or `write_config`."""

    def __init__(self, directory: Path, role: str, parents: Sequence["Daemon"]) -> None:
        directory.mkdir()
        self.name = directory.name
        self.directory = directory
        self.address = allocate_address()
        self.config_path = directory / "synctreed.toml"
        self.page_path = directory / "clock"
        self.socket_path = directory / "control.sock"
        self.log_path = directory / "log"
        self.process: subprocess.Popen[bytes] | None = None
        self.config: dict[str, Any] = {
            "role": role,
            "phase_budget_ns": parents[0].config["phase_budget_ns"] if parents else PHASE_BUDGET_NS,
            "network": {"address": self.address, "port": EVENT_PORT},
            "paths": {
                "clock_page": "clock",
                "control_socket": "control.sock",
                "leap_table": str(LEAP_TABLE_PATH),
            },
        }
        if role == "grandmaster":
            self.config["reference"] = {"source": "system_clock"}
        else:
            self.config["parent"] = [parent.make_parent_table() for parent in parents]
        if role != "radio":
            self.config["server"] = {"allowed_networks": ["127.0.0.0/8"]}

    def make_parent_table(self) -> dict[str, Any]:
        return {"name": self.name, "address": self.address, "port": EVENT_PORT}

    def write_config(self) -> None:
        self.config_path.write_text(format_toml(self.config))

    def start(self, command: Sequence[object] = (SYNCTREED,), **options: Any) -> "Daemon":
        """Returns once the control socket accepts connections. `options` go to `Popen`."""
        self.write_config()
        arguments = [*map(str, command), "--config", str(self.config_path)]
        with self.log_path.open("a") as log:
            options.setdefault("stderr", log)
            self.process = subprocess.Popen(arguments, **options)
        wait_until(self.is_listening, f"{self.name} opens its control socket")
        return self

    def is_running(self) -> bool:
        return self.process is not None and self.process.poll() is None

    def is_listening(self) -> bool:
        assert self.is_running(), f"{self.name} exited: {self.log_path.read_text()}"
        with socket.socket(socket.AF_UNIX) as connection:
            return connection.connect_ex(str(self.socket_path)) == 0

    def send_signal(self, signal_number: int) -> None:
        assert self.process is not None
        self.process.send_signal(signal_number)

    def stop(self, signal_number: int = signal.SIGTERM) -> int:
        """Returns the exit status."""
        assert self.process is not None
        self.send_signal(signal_number)
        return self.process.wait(timeout=30)

    def run_ctl(self, *arguments: object, **options: Any) -> "subprocess.CompletedProcess[str]":
        return run_command(SYNCTREECTL, "--socket", self.socket_path, *arguments, **options)

    def query_json(self, command: str) -> Any:
        return json.loads(self.run_ctl(command, "--json").stdout)

    def get_status(self) -> dict[str, Any]:
        return self.query_json("status")

    def get_counter(self, name: str) -> int:
        return self.get_status()["counters"][name]

    def wait_for_counter(self, name: str, min_count: int) -> None:
        wait_until(lambda: self.get_counter(name) >= min_count, f"{name} reaches {min_count}")

    def wait_for_exchanges(self, exchange_count: int = 8) -> None:
        """Waits for `exchange_count` more exchanges with the active parent."""
        self.wait_for_counter("exchange_count", self.get_counter("exchange_count") + exchange_count)

    def reload_config(self) -> None:
        self.write_config()
        self.run_ctl("reload")

    def wait_for_status(self, **expected: object) -> dict[str, Any]:
        """Returns the first status that has the `expected` members."""
        status: dict[str, Any] = {}

        def has_expected_members() -> bool:
            status.update(self.get_status())
            return all(status[key] == value for key, value in expected.items())

        wait_until(has_expected_members, f"{self.name} reports {expected}")
        return status

    def wait_for_usable_sources(self) -> None:
        wait_until(
            lambda: all(source["condition"] == "usable" for source in self.query_json("sources")),
            f"every source of {self.name} is usable",
        )

    def read_state_changes(self) -> list[str]:
        return [event["state"] for event in self.read_events("state_changed")]

    def read_events(self, event_name: str) -> list[dict[str, Any]]:
        events = map(json.loads, self.log_path.read_text().splitlines())
        return [event for event in events if event["event"] == event_name]

    def wait_for_events(self, event_name: str) -> list[dict[str, Any]]:
        return wait_until(lambda: self.read_events(event_name), f"{self.name} logs {event_name}")

    def wait_for_alarm(self, name: str) -> str:
        """Returns the alarm's message."""
        return wait_until(lambda: self.get_status()["alarms"].get(name), f"{name} is raised")

    def expect_start_failure(self, expected_status: int = 1) -> str:
        """Returns the error message."""
        self.write_config()
        command = [SYNCTREED, "--config", self.config_path]
        return run_command(*command, expected_status=expected_status, timeout_s=20).stderr


class Network:
    """Owns the daemons of one test, and the other processes that it starts."""

    def __init__(self, directory: Path, uses_fast_path: bool = False) -> None:
        """With `uses_fast_path`, the caller must be in a network namespace of its own."""
        self.directory = directory
        self.uses_fast_path = uses_fast_path
        self.daemons: list[Daemon] = []
        self.processes: list[subprocess.Popen[str]] = []

    def add_daemon(self, name: str, role: str, parents: Sequence[Daemon] = ()) -> Daemon:
        self.daemons.append(Daemon(self.directory / name, role, parents))
        if self.uses_fast_path and role != "radio":
            self.daemons[-1].config["network"]["interface"] = "lo"
            self.daemons[-1].config["server"]["fast_path"] = True
        return self.daemons[-1]

    def start_process(self, *arguments: object, **options: Any) -> "subprocess.Popen[str]":
        self.processes.append(subprocess.Popen(list(map(str, arguments)), text=True, **options))
        return self.processes[-1]

    def create_namespace(self, *unshare_command: str) -> tuple[int, list[str]]:
        """Returns the process ID that holds the namespace, and a command prefix that enters it."""
        pid = self.start_process(*unshare_command, "--net", "sleep", "infinity").pid
        wait_until(lambda: Path(f"/proc/{pid}/comm").read_text() == "sleep\n", "unshare finishes")
        assert os.readlink(f"/proc/{pid}/ns/user") != os.readlink("/proc/self/ns/user")
        return pid, ["nsenter", f"--target={pid}", "--user", "--net", "--preserve-credentials"]

    def create_loopback_namespace(self) -> list[str]:
        """Returns a command prefix that enters a network namespace with only loopback."""
        _, prefix = self.create_namespace("unshare", "--map-root-user")
        # Without this limit, loopback passes a segmented send to a capture as one datagram.
        run_command(*prefix, "ip", "link", "set", "lo", "up", "gso_max_segs", "1")
        return prefix

    def close(self) -> None:
        """Kills every process, and prints the logs and statuses for a failure report."""
        for process in self.processes:
            process.kill()
            process.wait()
        for daemon in self.daemons:
            if daemon.is_running():
                daemon.send_signal(signal.SIGCONT)
                for command in ("status", "sources"):
                    print(daemon.run_ctl(command, expected_status=None).stdout)
                daemon.stop(signal.SIGKILL)
            if daemon.log_path.exists():
                print(f"Log of {daemon.name}:\n{daemon.log_path.read_text()}")
