"""Runs the daemons and the reader of one host from power-on, and injects its process faults."""

import json
import signal
import subprocess
import tempfile
import time
from dataclasses import dataclass, field
from pathlib import Path

from .deployment import FIRST_IDENTITY, Deployment, Step


@dataclass
class Launcher:
    deployment: Deployment
    host_index: int
    first_daemon_path: Path | None
    build_directory: Path
    boot_directory: Path
    state_directory: Path
    page_directory: Path
    daemons: dict[int, "subprocess.Popen[bytes]"] = field(default_factory=dict)
    first_state_files: dict[int, bytes] = field(default_factory=dict)

    def get_state_path(self, index: int) -> Path:
        return self.state_directory / f"{index}.json"

    def format_endpoint(self, index: int) -> str:
        node = self.deployment.nodes[index]
        return f'address = "{self.deployment.addresses[node.host_index]}", port = {node.port}'

    def format_config(self, index: int) -> str:
        nodes = self.deployment.nodes
        lines = [
            f'role = "{nodes[index].role}"',
            f'clock_identity = "{FIRST_IDENTITY + index:016x}"',
            f"phase_budget_ns = {self.deployment.phase_budget_ns}",
            f"network = {{ {self.format_endpoint(index)} }}",
            f'paths.clock_page = "{index}.clock"',
            f'paths.control_socket = "{index}.sock"',
            f"paths.state_file = {json.dumps(str(self.get_state_path(index)))}",
        ]
        if nodes[index].role == "grandmaster":
            lines.append('reference.source = "system_clock"')
        else:
            tables = (
                f'{{ name = "{nodes[parent].name}", {self.format_endpoint(parent)} }}'
                for parent in nodes[index].parents
            )
            lines.append(f"parent = [{', '.join(tables)}]")
        if nodes[index].role != "radio":
            lines.append(f"server.allowed_networks = {json.dumps(self.deployment.addresses)}")
        return "\n".join(lines) + "\n"

    def log_event(self, action: str, index: int) -> None:
        with (self.boot_directory / "events.txt").open("a") as events:
            print(time.clock_gettime_ns(time.CLOCK_MONOTONIC_RAW), action, index, file=events)

    def record_first_state_files(self) -> None:
        for index in self.daemons.keys() - self.first_state_files.keys():
            if (path := self.get_state_path(index)).exists():
                self.first_state_files[index] = path.read_bytes()

    def find_similar_node(self, index: int) -> int:
        """Returns the other node on this host whose saved floors name most of the same parents."""
        nodes = self.deployment.nodes
        return max(
            self.first_state_files.keys() - {index},
            key=lambda other: len(set(nodes[index].parents) & set(nodes[other].parents)),
            default=index,
        )

    def replace_state_file(self, index: int, disk: str) -> None:
        contents = {
            "empty": None,
            "corrupt": b'{"version":\xff',
            "stale": self.first_state_files.get(index),
            "foreign": self.first_state_files.get(self.find_similar_node(index)),
        }[disk]
        if contents is None:
            self.get_state_path(index).unlink(missing_ok=True)
        else:
            self.get_state_path(index).write_bytes(contents)

    def start_daemon(self, index: int, daemon_path: Path | None = None) -> None:
        daemon_path = daemon_path or self.build_directory / "bin/synctreed"
        config_path = self.page_directory / f"{index}.toml"
        config_path.write_text(self.format_config(index))
        self.log_event("start", index)
        with (self.boot_directory / f"{self.deployment.nodes[index].name}.log").open("a") as log:
            self.daemons[index] = subprocess.Popen(
                [daemon_path, "--config", config_path], stderr=log
            )

    def start_reader(self, indices: list[int]) -> "subprocess.Popen[bytes]":
        command: list[object] = [self.build_directory / "test-bin/audit_reader"]
        command += ["--page-directory", self.page_directory, "--nodes", *indices]
        command += ["--output-directory", self.boot_directory, "--host-index", self.host_index]
        command += ["--addresses", *self.deployment.addresses, "--port", self.deployment.first_port]
        for index in indices:
            if self.deployment.nodes[index].role == "relay":
                command += ["--relay", self.deployment.nodes[index].port, index]
        return subprocess.Popen(list(map(str, command)))

    def log_unexpected_exit(self, index: int) -> None:
        if self.daemons[index].poll() is not None:
            self.log_event("exit", index)

    def apply_step(self, step: Step) -> None:
        """Logs a fault after it starts and before it ends, so it holds throughout that interval."""
        self.record_first_state_files()
        daemon = self.daemons[step.node]
        if step.action == "start":
            daemon.wait()
            if step.disk != "kept":
                self.replace_state_file(step.node, step.disk)
            self.start_daemon(step.node)
        elif step.action == "resume":
            self.log_event(step.action, step.node)
            daemon.send_signal(signal.SIGCONT)
        else:
            self.log_unexpected_exit(step.node)
            daemon.send_signal(signal.SIGKILL if step.action == "kill" else signal.SIGSTOP)
            self.log_event(step.action, step.node)

    def run_schedule(self, start_time_s: float) -> None:
        """Skips the faults that started before this boot. `start_time_s` is a Unix time."""
        indices = self.deployment.list_host_nodes(self.host_index)
        boot_s = time.time() - start_time_s
        faulted_nodes = set()
        reader = self.start_reader(indices)
        try:
            for index in indices:
                self.start_daemon(index, self.first_daemon_path)
            for step in self.deployment.steps:
                if step.node in self.daemons and boot_s < step.at_s < self.deployment.duration_s:
                    time.sleep(max(0, start_time_s + step.at_s - time.time()))
                    if step.action in ("kill", "pause"):
                        faulted_nodes.add(step.node)
                    if step.node in faulted_nodes:
                        self.apply_step(step)
            time.sleep(max(0, start_time_s + self.deployment.duration_s - time.time()))
            if reader.poll() is not None:
                raise ChildProcessError(f"audit_reader exited with status {reader.returncode}")
            for index in indices:
                self.log_unexpected_exit(index)
            (self.boot_directory / "complete").touch()
        finally:
            processes = [reader, *self.daemons.values()]
            for process in processes:
                process.kill()
            for process in processes:
                process.wait()


def launch_host(
    deployment: Deployment,
    host_index: int,
    first_daemon_path: Path | None,
    build_directory: Path,
    record_directory: Path,
    state_directory: Path,
) -> None:
    """A later call with the same `record_directory` continues the run after a power cycle."""
    state_directory.mkdir(parents=True, exist_ok=True)
    boot_count = len(list(record_directory.glob("boot-*")))
    boot_directory = record_directory / f"boot-{boot_count:03}"
    boot_directory.mkdir(parents=True)
    start_time_path = record_directory / "start_time.txt"
    if boot_count == 0:
        start_time_path.write_text(str(time.time()))
    # Like /run, this directory is in memory and is empty after a power cycle.
    with tempfile.TemporaryDirectory(prefix="synctree-audit-", dir="/dev/shm") as page_directory:
        directories = boot_directory, state_directory.resolve(), Path(page_directory)
        launcher = Launcher(
            deployment, host_index, first_daemon_path, build_directory, *directories
        )
        launcher.run_schedule(float(start_time_path.read_text()))
