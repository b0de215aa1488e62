"""Makes one record: a cold start, random faults under load, and a recovery."""

import itertools
import json
import os
import random
import sys
import threading
import time
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path
from typing import Iterator

from .faults import FAULT_KINDS, Action, FaultInjector
from .fleet import Fleet
from .manifest import Manifest, read_clock_offset_ns
from .network import create_network, read_packet_counters
from .processes import Processes
from .topology import generate_hosts

START_DURATION_S = 30
CORRECTION_DURATION_S = 12
# The relock timeout, and a margin for the restarted relays above a node.
RECOVERY_DURATION_S = 40
FAULT_INTERVAL_S = (0.5, 8)
MAX_THREAD_COUNT = 128


def enter_namespaces() -> None:
    """Repeats this command as process 1, whose exit ends everything that it has started.

    No program of the testbed has CAP_SYS_TIME or can reach this machine's network.
    """
    if os.getpid() == 1:
        return
    command = "setpriv --bounding-set=-sys_time unshare --net --ipc --mount --pid --mount-proc"
    os.execvp("setpriv", [*command.split(), "--kill-child", sys.executable, *sys.argv])


def iterate_fault_kinds(generator: random.Random) -> Iterator[str]:
    while True:
        yield from generator.sample(FAULT_KINDS, len(FAULT_KINDS))


class Launcher:
    def __init__(self, processes: Processes, seed: int) -> None:
        self.processes, self.fleet, self.seed = processes, processes.fleet, seed
        self.injector = FaultInjector(processes)
        self.pool = ThreadPoolExecutor(MAX_THREAD_COUNT)
        self.futures: list[Future[None]] = []
        self.have_faults_ended, self.has_run_ended = threading.Event(), threading.Event()
        self.uses_apply = processes.old_daemon_path is None

    def start_actions(self, actions: list[Action]) -> None:
        self.futures += map(self.pool.submit, actions)

    def offer_load(self) -> None:
        generator = random.Random(self.seed)
        relays = [h for h in self.injector.hosts if h.role == "relay" and not h.starts_old]
        while not self.have_faults_ended.is_set():
            protocol = generator.choice(("short", "short", "standard"))
            self.processes.run_load(generator.choice(relays), generator.randint(5, 15), protocol)
            time.sleep(0.5)

    def poll_reports(self) -> None:
        for server in itertools.cycle(h for h in self.injector.hosts if h.role == "relay"):
            self.processes.record_reports(server)
            if self.has_run_ended.wait(0.1):
                return

    def apply_changes(self) -> None:
        """Migrates to link keys, and then applies edits and new keys, while the faults go on."""
        while not self.have_faults_ended.wait(2):
            self.processes.add_event("apply", value=(status := self.fleet.run_apply()))
            if status == 0:
                self.fleet.run_plan("--rotate-key")

    def rotate_keys(self) -> None:
        """Completes the last change, and then replaces every key in a network without faults."""
        self.fleet.run_plan()
        self.processes.add_event("final_apply", value=self.fleet.run_apply())
        time.sleep(RECOVERY_DURATION_S / 2)
        self.fleet.run_plan("--rotate-key")
        self.processes.add_event("rotation_start")
        self.processes.add_event("final_apply", value=self.fleet.run_apply())
        self.processes.add_event("rotation_end")
        time.sleep(3)

    def inject_faults(self, duration_s: float) -> None:
        generator = random.Random(self.seed)
        self.injector.save_disks()
        self.start_actions([self.offer_load, *self.injector.draw_faults_below_edits(generator)])
        time.sleep(generator.uniform(0, 1))
        self.start_actions(self.injector.correct_declarations(generator))
        time.sleep(CORRECTION_DURATION_S)
        if self.uses_apply:
            self.start_actions([self.apply_changes])
        end_s = time.monotonic() + duration_s
        kinds = iterate_fault_kinds(generator)
        while time.monotonic() < end_s:
            self.start_actions(self.injector.draw_fault(generator, next(kinds)))
            time.sleep(generator.uniform(*FAULT_INTERVAL_S))
        self.have_faults_ended.set()
        for future in self.futures:
            future.result()
        self.processes.add_event("faults_ended")

    def run_schedule(self, fault_duration_s: float) -> None:
        for host in self.injector.hosts:
            self.fleet.install_files(host)
        self.injector.falsify_declarations()
        capture, recorder = self.processes.start_capture(), self.processes.start_page_recorder()
        for host in self.fleet.hosts:
            if host.is_daemon:
                self.processes.start_daemon(host, host.starts_old)
            else:
                self.processes.start_ptp4l(host)
        poller = self.pool.submit(self.poll_reports)
        try:
            time.sleep(START_DURATION_S)
            self.inject_faults(fault_duration_s)
            time.sleep(RECOVERY_DURATION_S)
            if self.uses_apply:
                self.rotate_keys()
        finally:
            self.have_faults_ended.set()
            self.has_run_ended.set()
        poller.result()
        for host in self.injector.hosts:
            self.processes.note_unexpected_exit(host)
        for process in (capture, recorder):
            if process.poll() is not None:
                raise ChildProcessError(f"{process.args!r} exited with {process.returncode}")
            process.terminate()
            process.wait()


def make_record(
    directory: Path,
    build_directory: Path,
    old_daemon_path: Path | None,
    ptp4l_paths: list[Path],
    seed: int,
    fault_duration_s: float,
) -> None:
    enter_namespaces()
    directory.mkdir(parents=True)
    hosts = generate_hosts(random.Random(seed), is_mixed=old_daemon_path is not None)
    (directory / "hosts.json").write_text(json.dumps([vars(host) for host in hosts]))
    fleet = Fleet(hosts, directory.resolve(), build_directory.resolve() / "bin")
    fleet.run_plan()
    create_network(hosts)
    manifest = Manifest(read_clock_offset_ns())
    processes = Processes(fleet, manifest, old_daemon_path, ptp4l_paths)
    Launcher(processes, seed).run_schedule(fault_duration_s)
    if read_clock_offset_ns() != manifest.clock_offset_ns:
        raise ValueError("CLOCK_REALTIME was stepped during the run")
    manifest.packet_counters = [read_packet_counters(host) for host in hosts]
    (directory / "manifest.json").write_text(json.dumps(vars(manifest)))
