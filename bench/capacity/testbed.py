"""Configures and starts the servers and the load of a trial."""

import json
import os
import secrets
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from network import FIRST_CLIENT_ADDRESS, GENERATOR_ADDRESS, SERVER_ADDRESS, create_network
from processes import Process, measure_cpu_use, pin_command, start_process
from split_topology import split_receive_work

BUILD_DIRECTORY = Path(
    os.environ.get("SYNCTREE_BUILD_DIRECTORY", Path(__file__).parents[2] / "build")
)
BIN_DIRECTORY = BUILD_DIRECTORY.resolve() / "bin"
ENDPOINTS = {
    "grandmaster": (GENERATOR_ADDRESS, 1319),
    "relay": (SERVER_ADDRESS, 319),
    "radio": (GENERATOR_ADDRESS, 2319),
}
SERVER_TABLE = '[server]\nallowed_networks = ["10.0.0.0/8"]\n'
SHORT_EXCHANGE = "--protocol=short"
DERIVED_KEYS = "derived"
KEY_ALGORITHMS = ["AES128", "SHA256-128", DERIVED_KEYS]
WARMUP_S = 5
CLIENT_RATE_HZ = 16

Result = dict[str, Any]
ServerFactory = Callable[[], AbstractContextManager[Process]]


@contextmanager
def start_daemon(command_prefix: list[str], config: Path) -> Iterator[Process]:
    """Start synctreed with a new clock page, and wait until it is locked."""
    for suffix in (".page", ".page.state.clients"):
        config.with_suffix(suffix).unlink(missing_ok=True)
    log_path = config.with_suffix(".log")
    command = [*command_prefix, BIN_DIRECTORY / "synctreed", f"--config={config}"]
    with log_path.open("w") as log, start_process(command, stderr=log) as process:
        wait_command = [str(BIN_DIRECTORY / "synctreectl"), f"--config={config}", "wait-locked"]
        if subprocess.call(wait_command, stdout=subprocess.DEVNULL) != 0:
            sys.exit(f"the {config.stem} did not lock:\n{log_path.read_text()}")
        yield process


def read_status(config: Path) -> Result:
    command = [f"{BIN_DIRECTORY}/synctreectl", f"--config={config}", "status", "--json"]
    status: Result = json.loads(subprocess.check_output(command))
    return status


def write_sa_file(directory: Path, algorithm: str) -> Path:
    path = directory / "keys"
    path.touch(0o600)
    if algorithm == DERIVED_KEYS:
        # The daemons share one peer key, and each generated client has its own derived key.
        peer_key = secrets.token_hex(32)
        path.write_text(
            "[link_association]\nspp 1\nactive_key_id 1\nlink_key 1 00000000\n"
            f"server HEX:{secrets.token_hex(32)}\n"
            f"peer {GENERATOR_ADDRESS} HEX:{peer_key}\npeer {SERVER_ADDRESS} HEX:{peer_key}\n"
        )
    else:
        key = secrets.token_hex(16)
        path.write_text(f"[security_association]\nspp 1\n1 {algorithm} HEX:{key}\n")
    return path


def format_parent(role: str) -> str:
    address, port = ENDPOINTS[role]
    return f'[[parent]]\naddress = "{address}"\nport = {port}\n'


@dataclass(frozen=True)
class Settings:
    """What all trials of one benchmark run share."""

    core_count: int = 1
    duration_s: int = 6
    timestamp_slot_count: int = 0
    key_algorithm: str | None = None
    uses_udp: bool = False
    random_intervals: bool = False


@dataclass
class Testbed:
    """The generator and the grandmaster run in this process's namespace."""

    settings: Settings
    directory: Path
    server_namespace: list[str]
    server_cpus: list[int]
    generator_cpus: list[int]
    sa_file: Path | None
    # In the split topology: the kernel thread that receives for the server.
    receive_thread_ids: list[int] = field(default_factory=list)

    def write_config(self, role: str, tables: str, index: int = 0) -> Path:
        """`index` distinguishes several daemons of one role."""
        address, port = ENDPOINTS[role]
        name = f"{role}-{index}" if index else role
        if self.sa_file:
            tables += f'[authentication]\nsa_file = "{self.sa_file}"\nspp = 1\nactive_key_id = 1\n'
        path = self.directory / f"{name}.toml"
        path.write_text(
            f'role = "{role}"\nphase_budget_ns = 50000\n'
            f'[paths]\nclock_page = "{name}.page"\ncontrol_socket = "{name}.sock"\n'
            f'[network]\naddress = "{address}"\nport = {port + 2 * index}\n{tables}'
        )
        return path

    def write_relay_config(self, **server_settings: int) -> Path:
        table = {
            "worker_count": self.settings.core_count,
            **({"fast_path": False} if self.settings.uses_udp else {}),
            **server_settings,
        }
        lines = "".join(f"{key} = {json.dumps(value)}\n" for key, value in table.items())
        return self.write_config(
            "relay",
            f"transmit_timestamp_slot_count = {self.settings.timestamp_slot_count}\n"
            f'interface = "server"\n{format_parent("grandmaster")}{SERVER_TABLE}{lines}',
        )

    def get_server_prefix(self) -> list[str]:
        return self.server_namespace + pin_command(self.server_cpus)

    def start_grandmaster(self) -> AbstractContextManager[Process]:
        tables = f'[reference]\nsource = "system_clock"\n{SERVER_TABLE}'
        return start_daemon(
            pin_command(self.generator_cpus), self.write_config("grandmaster", tables)
        )

    def start_relay(self, **server_settings: int) -> AbstractContextManager[Process]:
        return start_daemon(self.get_server_prefix(), self.write_relay_config(**server_settings))

    @contextmanager
    def start_in_split_topology(self, start_server: ServerFactory) -> Iterator[Process]:
        """Charge the server's core for its own receive work, and not for that of its clients."""
        cpus = self.generator_cpus
        # The relay starts first, because it takes 15 s longer to lock behind the receive threads.
        with (
            start_server() as server,
            split_receive_work(self.server_namespace, self.server_cpus[0], cpus) as thread_id,
        ):
            self.receive_thread_ids, self.generator_cpus = [thread_id], cpus[1:] or cpus
            try:
                yield server
            finally:
                self.receive_thread_ids, self.generator_cpus = [], cpus

    @contextmanager
    def start_alternative_relay(self, packet_path: str) -> Iterator[Process]:
        command = [
            *self.get_server_prefix(),
            BIN_DIRECTORY / "synctree-packet-io",
            packet_path,
            f"--config={self.write_relay_config()}",
        ]
        with start_process(command, stdout=subprocess.PIPE) as process:
            if b"locked\n" not in (process.stdout or ()):
                raise RuntimeError(f"the {packet_path} relay exited before it locked")
            yield process
        # io_uring closes its sockets some time after the process has exited.
        while subprocess.check_output(
            [*self.server_namespace, "ss", "--no-header", "--udp", "--all"]
        ):
            time.sleep(0.1)

    def has_lost_lock(self, name: str) -> bool:
        """Return whether the daemon has logged a holdover, and if so print its log."""
        log = (self.directory / f"{name}.log").read_text()
        if all(json.loads(line).get("state") != "holdover" for line in log.splitlines()):
            return False
        print(f"the {name} lost its lock:\n{log}", file=sys.stderr)
        return True

    def read_relay_status(self) -> Result:
        return read_status(self.directory / "relay.toml")

    def make_load_command(self, client_count: int, duration_s: int, *options: object) -> list[str]:
        command = pin_command(
            self.generator_cpus,
            BIN_DIRECTORY / "synctree-load",
            f"--server={SERVER_ADDRESS}",
            f"--first-address={FIRST_CLIENT_ADDRESS}",
            f"--clients={client_count}",
            f"--threads={min(len(self.generator_cpus), 6 * len(self.server_cpus))}",
            f"--warmup-s={WARMUP_S}",
            f"--duration-s={duration_s}",
            f"--random-intervals={self.settings.random_intervals}",
            f"--seed={time.time_ns()}",
            *options,
        )
        if self.sa_file:
            command.append(f"--sa-file={self.sa_file}")
        return command

    def run_load(self, server: Process, client_count: int, *options: object) -> Result:
        """Return the result of synctree-load, with the server's mean CPU use."""
        command = self.make_load_command(client_count, self.settings.duration_s, *options)
        with start_process(command, stdout=subprocess.PIPE) as generator:
            time.sleep(WARMUP_S)
            cores = measure_cpu_use(server, self.settings.duration_s, *self.receive_thread_ids)
            result: Result = json.loads(generator.communicate()[0])
        exchange_rate_hz = CLIENT_RATE_HZ * result["granted_count"] * result["exchange_ratio"]
        return {
            "client_count": client_count,
            **result,
            "server_cores": cores,
            "exchange_cpu_us": 1e6 * cores / max(1, exchange_rate_hz),
        }


@contextmanager
def create_testbed(settings: Settings) -> Iterator[Testbed]:
    """Call `enter_namespace` first."""
    cpus = sorted(os.sched_getaffinity(0), reverse=True)
    if not 0 < settings.core_count < len(cpus):
        sys.exit(f"--cores must be from 1 to {len(cpus) - 1}, got {settings.core_count}")
    with tempfile.TemporaryDirectory() as directory, create_network() as server_namespace:
        algorithm = settings.key_algorithm
        testbed = Testbed(
            settings,
            Path(directory),
            server_namespace,
            cpus[: settings.core_count],
            cpus[settings.core_count :],
            write_sa_file(Path(directory), algorithm) if algorithm else None,
        )
        with testbed.start_grandmaster():
            yield testbed
