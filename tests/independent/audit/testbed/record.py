"""Loads the record of one run, and collects the results of its checks."""

import json
import re
from dataclasses import dataclass, field
from pathlib import Path

import numpy as np

from ..model import FREE_RUNNING, LOCKED, NEVER, READ_FAILED, SECOND_NS
from ..model import Fault, History, Node, Violation
from ..network_state import TRACEABILITY_TIMEOUT_NS
from ..records import load_records
from .capture import iterate_packets, load_messages
from .manifest import Manifest, load_hosts, load_manifest
from .page_recorder import Reading, Relation
from .topology import Host

# A client gives up a parent after four missed replies, which take this long on a relay.
MAX_READ_GAP_NS = SECOND_NS // 8
RESULT_UNAVAILABLE = 7


@dataclass
class Record:
    hosts: list[Host]
    manifest: Manifest
    # One array for each daemon.
    readings: list[np.ndarray]
    relations: np.ndarray
    messages: np.ndarray
    # The time and offset of each measurement of each ptp4l.
    ptp4l_offsets: dict[int, np.ndarray]
    # The sender, receiver and bytes of each message after the last key rotation.
    final_messages: list[tuple[int, int, bytes]]
    key_files: list[str]

    @property
    def daemons(self) -> list[Host]:
        return self.hosts[: len(self.readings)]

    @property
    def ptp4l_clients(self) -> list[Host]:
        return [host for host in self.hosts if not host.is_daemon and host.parents]

    @property
    def end_ns(self) -> int:
        return int(self.get_times_ns(0)[-1])

    def get_times_ns(self, node: int) -> np.ndarray:
        """Returns the true time just after each read of `node`."""
        return self.readings[node]["after_ns"] + self.manifest.clock_offset_ns

    def convert_raw_times(self, node: int, raw_ns: np.ndarray) -> np.ndarray:
        monotonic_ns = self.hosts[node].oscillator.convert_to_monotonic(raw_ns)
        return monotonic_ns + self.manifest.clock_offset_ns

    def find_read(self, node: int, after_ns: int, is_selected: np.ndarray) -> int:
        """Returns the index of the first selected read after `after_ns`, or the read count."""
        return int(np.append(is_selected & (self.get_times_ns(node) > after_ns), True).argmax())

    def find_unlocked_reads(self, node: int) -> np.ndarray:
        """A read that fails because the daemon is preempted in an update shows no state."""
        readings = self.readings[node]
        return (readings["state"] != LOCKED) & (readings["result"] != RESULT_UNAVAILABLE)

    def find_lock(self, node: int, after_ns: int) -> int:
        """Returns the time of the read before the first locked one after `after_ns`."""
        is_locked = self.readings[node]["state"] == LOCKED
        index = self.find_read(node, after_ns, is_locked)
        return int(self.get_times_ns(node)[index - 1]) if index < len(is_locked) else NEVER

    def find_own_lock(self, node: int, stop_ns: int) -> int:
        """Skips the lock that a process that ended at `stop_ns` left on its page."""
        times_ns = self.get_times_ns(node)
        unlocked_ns = times_ns[self.find_unlocked_reads(node) & (times_ns > stop_ns)].min(
            initial=NEVER
        )
        return self.find_lock(node, min(unlocked_ns, stop_ns + TRACEABILITY_TIMEOUT_NS))

    def find_corrected_time(self, node: int) -> int:
        """Returns the time from which no false declaration may affect the bound of `node`.

        A lock on a lease from after the correction shows that the node has heard of it.
        """
        if not self.hosts[node].is_below_edit:
            return 0
        correction_ns = self.manifest.list_events("correction")[0].time_ns
        return self.find_lock(node, correction_ns + TRACEABILITY_TIMEOUT_NS)

    def follows_stall(self, time_ns: int, window_ns: int) -> bool:
        """Says whether the recorder was denied CPU time in the `window_ns` before `time_ns`."""
        times_ns = self.get_times_ns(0)
        is_near = (times_ns[1:] > time_ns - window_ns) & (times_ns[:-1] < time_ns)
        return bool((np.diff(times_ns)[is_near] > MAX_READ_GAP_NS).any())

    def list_boot_indices(self, node: int) -> list[int]:
        """Returns the index of the first read after each power cycle."""
        state, epoch = self.readings[node]["state"], self.readings[node]["epoch"]
        has_lost_time = (state == FREE_RUNNING) & (np.roll(state, 1) > FREE_RUNNING)
        is_new_page = (state == READ_FAILED) | (epoch != np.roll(epoch, 1)) | has_lost_time
        faults = (f for f in self.manifest.faults if f.kind == "power_off" and node in f.nodes)
        return sorted(self.find_read(node, fault.start_ns, is_new_page) for fault in faults)

    def list_faults(self) -> list[Fault]:
        """Includes the time before each daemon's first start."""
        first_starts = self.manifest.list_events("start")[: len(self.daemons)]
        faults = [Fault(0, event.time_ns, "power_off", [event.node]) for event in first_starts]
        return faults + self.manifest.faults


@dataclass
class Results(History):
    """`case_counts` says how many cases of each promise were checked."""

    case_counts: dict[str, int] = field(default_factory=dict)

    def count_cases(self, promise: str, count: int) -> None:
        self.case_counts[promise] = self.case_counts.get(promise, 0) + int(count)

    def add_cases(
        self, promise: str, node: int, times_ns: np.ndarray, is_failure: np.ndarray, **details
    ) -> None:
        """Adds at most one violation a second, with its elements of the arrays in `details`."""
        self.count_cases(promise, len(times_ns))
        indices = np.flatnonzero(is_failure)
        for index in indices[np.unique(times_ns[indices] // SECOND_NS, return_index=True)[1]]:
            detail = " ".join(f"{name}={values[index]}" for name, values in details.items())
            self.violations.append(Violation(int(times_ns[index]), promise, node, detail))

    def add_case(self, promise: str, node: int, time_ns: int, holds: bool, detail: str) -> None:
        self.count_cases(promise, 1)
        if not holds:
            self.violations.append(Violation(time_ns, promise, node, detail))


def create_results(record: Record) -> Results:
    return Results(
        [Node(h.name, h.role.removeprefix("ptp4l_"), h.parents, h.is_daemon) for h in record.hosts]
    )


def load_ptp4l_offsets(path: Path, clock_offset_ns: int) -> np.ndarray:
    rows = re.findall(r"\[(\d+)\.(\d+)\]: master offset +(-?\d+)", path.read_text())
    values = [(int(s + ms) * 10**6 + clock_offset_ns, int(offset)) for s, ms, offset in rows]
    return np.array(values, [("time_ns", int), ("offset_ns", int)])


def load_record(directory: Path) -> Record:
    manifest = load_manifest(directory / "manifest.json")
    hosts = load_hosts(json.loads((directory / "hosts.json").read_text()))
    daemons = [host for host in hosts if host.is_daemon]
    if not re.search(r"received/dropped.*: \d+/0 ", (directory / "capture.log").read_text()):
        raise ValueError(f"the capture in {directory} is incomplete; see capture.log")
    readings = load_records(directory / "readings.bin", np.dtype(Reading))
    rotated_ns = min((e.time_ns for e in manifest.list_events("rotation_end")), default=NEVER)
    packets = iterate_packets(directory / "capture.pcapng") if rotated_ns < NEVER else iter(())
    return Record(
        hosts,
        manifest,
        [readings[readings["node"] == host.index] for host in daemons],
        load_records(directory / "relations.bin", np.dtype(Relation)),
        load_messages(directory / "capture.pcapng"),
        {
            host.index: load_ptp4l_offsets(directory / f"{host.name}.log", manifest.clock_offset_ns)
            for host in hosts
            if not host.is_daemon and host.parents
        },
        [packet[1:] for packet in packets if packet[0] > rotated_ns],
        [(directory / "nodes" / host.name / "sa.cfg").read_text() for host in daemons],
    )
