"""Draws faults from a seed. Each runs in a thread of its own, so they overlap."""

import random
import shutil
import signal
import threading
import time
from contextlib import ExitStack, contextmanager
from functools import partial
from typing import Callable, Iterator

from ..model import Fault
from .fleet import get_page_path
from .manifest import read_true_time_ns
from .network import Firewall, congest_port
from .processes import Processes
from .topology import Host

Action = Callable[[], None]
DISK_STATES = ("kept", "empty", "corrupt", "stale")
FAULT_KINDS = (
    *("kill_grandmasters", "kill_all_grandmasters", "kill_ptp4l", "pause_grandmaster"),
    *("power_cut", "partition", "one_way_cut"),
    *("kill_relays", "pause_relays", "radios", "queue", "drain", "edit") * 2,
)
UPGRADE_PROBABILITY = 0.15
FALSE_DECLARATION = "delay_asymmetry_ns = 60000\nmax_asymmetry_ns = 100\nmin_round_trip_ns = 200"


class FaultInjector:
    def __init__(self, processes: Processes) -> None:
        self.processes, self.fleet = processes, processes.fleet
        self.hosts = [host for host in self.fleet.hosts if host.is_daemon]
        self.firewall = Firewall()
        self.process_locks = [threading.Lock() for _ in self.fleet.hosts]
        self.queue_locks = [threading.Lock() for _ in self.hosts]
        self.is_old = [host.starts_old for host in self.hosts]

    @contextmanager
    def note_fault(self, kind: str, nodes: list[Host], peers: list[Host]) -> Iterator[None]:
        """The fault must hold throughout the block."""
        start_ns = read_true_time_ns()
        yield
        indices = ([host.index for host in hosts] for hosts in (nodes, peers))
        self.processes.manifest.faults.append(Fault(start_ns, read_true_time_ns(), kind, *indices))

    def save_disks(self) -> None:
        for host in self.hosts:
            directory = self.fleet.get_config_path(host).parent
            ignored = shutil.ignore_patterns("*.new")
            shutil.copytree(directory / "disk", directory / "stale", ignore=ignored)

    def replace_disk(self, host: Host, disk: str) -> None:
        directory = self.fleet.get_config_path(host).parent / "disk"
        self.processes.add_event(f"{disk}_disk", host.index)
        if disk == "kept":
            return
        shutil.rmtree(directory)
        directory.mkdir()
        if disk == "stale":
            shutil.copytree(directory.with_name("stale"), directory, dirs_exist_ok=True)
        elif disk == "corrupt":
            (directory / "state.json").write_bytes(b'{"version":\xff')

    def restart_daemon(
        self, host: Host, duration_s: float, disk: str, loses_page: bool, is_upgrade: bool = False
    ) -> None:
        with self.process_locks[host.index]:
            self.processes.note_unexpected_exit(host)
            # An upgrade that keeps the page stops the daemon in order, as systemd does.
            is_orderly = is_upgrade and not loses_page
            stop_signal = signal.SIGTERM if is_orderly else signal.SIGKILL
            self.processes.daemons[host.index].send_signal(stop_signal)
            self.processes.daemons[host.index].wait()
            with self.note_fault("power_off" if loses_page else "down", [host], []):
                if loses_page:
                    get_page_path(host).unlink(missing_ok=True)
                self.replace_disk(host, disk)
                time.sleep(duration_s)
            self.is_old[host.index] &= not is_upgrade
            self.processes.start_daemon(host, self.is_old[host.index])

    def restart_ptp4l(self, host: Host, duration_s: float) -> None:
        with self.process_locks[host.index]:
            self.processes.daemons[host.index].kill()
            self.processes.daemons[host.index].wait()
            with self.note_fault("down", [host], []):
                time.sleep(duration_s)
            self.processes.start_ptp4l(host)

    def pause_daemon(self, host: Host, duration_s: float) -> None:
        with self.process_locks[host.index]:
            self.processes.daemons[host.index].send_signal(signal.SIGSTOP)
            with self.note_fault("pause", [host], []):
                time.sleep(duration_s)
            self.processes.daemons[host.index].send_signal(signal.SIGCONT)

    def cut_links(self, side: list[Host], duration_s: float, is_one_way: bool) -> None:
        others = [host for host in self.hosts if host not in side]
        with ExitStack() as stack:
            stack.enter_context(self.firewall.drop_packets(others, side))
            if not is_one_way:
                stack.enter_context(self.firewall.drop_packets(side, others))
            with self.note_fault("cut", side, others):
                time.sleep(duration_s)

    def congest_host(self, host: Host, duration_s: float) -> None:
        with self.queue_locks[host.index]:
            self.processes.add_event("queue", host.index)
            congest_port(host, duration_s)

    def drain_relay(self, host: Host) -> None:
        self.processes.add_event("drain", host.index)
        self.processes.run_control(host, "drain", "--timeout-s", "4")
        self.processes.run_control(host, "undrain")

    def declare_on_links(self, host: Host, line: str, prefix: str = "") -> None:
        """Installs the planned configuration, with `line` in each [[parent]]."""
        text = (self.fleet.directory / f"plan/configs/{host.name}.toml").read_text()
        path = self.fleet.get_config_path(host)
        text = prefix + text.replace("[[parent]]\n", f"[[parent]]\n{line}\n")
        path.with_name("edited").write_text(text)
        path.with_name("edited").replace(path)

    def edit_limit(self, host: Host, limit_ppm: int) -> None:
        """Any value is true, because there is no transparent clock. A higher one revokes."""
        self.processes.add_event("edit", host.index)
        if self.processes.old_daemon_path is None:
            self.fleet.correction_limits_ppm[host.index] = limit_ppm  # For the next `apply`.
            return
        with self.process_locks[host.index]:
            self.declare_on_links(host, f"max_correction_error_ppm = {limit_ppm}")
            self.processes.run_control(host, "reload")

    def list_edited_relays(self) -> list[Host]:
        return [host for host in self.hosts if host.is_below_edit and host.name.endswith("top")]

    def falsify_declarations(self) -> None:
        for host in self.list_edited_relays():
            self.declare_on_links(host, FALSE_DECLARATION)

    def draw_faults_below_edits(self, generator: random.Random) -> list[Action]:
        """Returns faults that make nodes miss the correction, or forget what preceded it."""
        actions: list[Action] = []
        for host in self.hosts:
            if host.is_below_edit and host not in self.list_edited_relays():
                duration_s, disk = generator.uniform(0.1, 5), generator.choice(DISK_STATES)
                actions += generator.choice(
                    [
                        [partial(self.restart_daemon, host, duration_s, disk, False)],
                        [partial(self.restart_daemon, host, duration_s, disk, True)],
                        [partial(self.pause_daemon, host, duration_s)],
                        [partial(self.cut_links, [host], duration_s, False)],
                    ]
                )
        return actions

    def correct_declarations(self, generator: random.Random) -> list[Action]:
        """Applies each correction by a reload, or returns a restart that does."""
        restarts = []
        for host in self.list_edited_relays():
            self.declare_on_links(host, "", f"limits_edit_time_ms = {time.time_ns() // 10**6}\n")
            if generator.random() < 0.25:
                self.processes.run_control(host, "reload")
            else:
                restarts.append(self.draw_restart(generator, host, generator.random() < 0.6))
        self.processes.add_event("correction")
        return restarts

    def draw_restart(self, generator: random.Random, host: Host, loses_page: bool) -> Action:
        duration_s = generator.choice((0.1, 1, 8)) * generator.uniform(0.5, 2)
        disk, is_upgrade = generator.choice(DISK_STATES), generator.random() < UPGRADE_PROBABILITY
        return partial(self.restart_daemon, host, duration_s, disk, loses_page, is_upgrade)

    def draw_fault(self, generator: random.Random, kind: str) -> list[Action]:
        def sample_hosts(role: str, max_count: int) -> list[Host]:
            hosts = [host for host in self.fleet.hosts if host.role == role]
            return generator.sample(hosts, generator.randint(1, max_count))

        def draw_restarts(hosts: list[Host]) -> list[Action]:
            return [self.draw_restart(generator, host, generator.random() < 0.3) for host in hosts]

        def draw_pauses(hosts: list[Host]) -> list[Action]:
            durations_s = (generator.uniform(0.05, generator.choice((2, 8))) for _ in hosts)
            return [partial(self.pause_daemon, *pair) for pair in zip(hosts, durations_s)]

        duration_s = generator.uniform(1, 12)
        third = generator.sample(self.hosts, len(self.hosts) // 3)
        (vendor,) = sample_hosts("ptp4l_grandmaster", 1)
        match kind:
            case "kill_grandmasters":
                return draw_restarts(sample_hosts("grandmaster", 2))
            case "pause_grandmaster":
                return draw_pauses([vendor, *sample_hosts("grandmaster", 2)])
            case "kill_all_grandmasters":
                grandmasters = [host for host in self.hosts if host.role == "grandmaster"]
                vendor_restart = partial(self.restart_ptp4l, vendor, duration_s)
                return [vendor_restart, *draw_restarts(grandmasters)]
            case "kill_ptp4l":
                hosts = [vendor, *sample_hosts("ptp4l", 1)]
                return [partial(self.restart_ptp4l, host, duration_s) for host in hosts]
            case "kill_relays":
                return draw_restarts(sample_hosts("relay", 3))
            case "pause_relays":
                return draw_pauses(sample_hosts("relay", 3))
            case "radios":
                radios = sample_hosts("radio", 8)
                return draw_restarts(radios[::2]) + draw_pauses(radios[1::2])
            case "power_cut":
                return [self.draw_restart(generator, host, True) for host in third]
            case "partition" | "one_way_cut":
                return [partial(self.cut_links, third, duration_s, kind == "one_way_cut")]
            case "queue":
                return [partial(self.congest_host, host, duration_s) for host in third[:3]]
            case "drain":
                return [partial(self.drain_relay, *sample_hosts("relay", 1))]
            case "edit":
                limit_ppm = generator.randint(100, 400)
                return [partial(self.edit_limit, *sample_hosts("relay", 1), limit_ppm)]
        raise ValueError(f"kind is {kind}, expected one of {FAULT_KINDS}")
