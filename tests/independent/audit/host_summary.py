"""Checks every record of one host, and reduces them to the history that the network checks need."""

import gzip
import itertools
import json
from pathlib import Path
from typing import NamedTuple

import numpy as np

from .clock_checks import SAMPLE, add_violations, check_clock
from .deployment import FIRST_IDENTITY, Deployment
from .interface_checks import check_log, find_invalid_readings
from .model import FREE_RUNNING, LOCKED, MAX_GAP_NS, NEVER, NO_NODE, SAMPLING_DELAY_NS, SECOND_NS
from .model import Fault, History, Service, Span, Violation
from .records import ARRIVAL, READING, load_records
from .true_time import TrueTime

# Mirrors kRoundsPerRequest in peer_probe.cpp.
ROUNDS_PER_REQUEST = 4
# A shorter run of lost requests may be random loss.
MIN_CUT_NS = SECOND_NS // 2


def convert_readings(readings: np.ndarray, true_time: TrueTime) -> np.ndarray:
    samples = np.zeros(len(readings), SAMPLE)
    samples["jitter_ns"] = (readings["after_ns"] - readings["before_ns"] + 1) // 2
    raw_ns = readings["before_ns"] + samples["jitter_ns"]
    residual_ns, radius_ns = true_time.compute_residuals(raw_ns)
    samples["smooth_ns"] = true_time.convert_times(raw_ns)
    samples["true_ns"] = samples["smooth_ns"] + residual_ns
    samples["uncertainty_ns"] = radius_ns + samples["jitter_ns"]
    for name in ("time_ns", "bound_ns", "state"):
        samples[name] = readings[name]
    for name in ("parent", "grandmaster"):
        samples[name] = np.where(readings[name] == 0, NO_NODE, readings[name] - FIRST_IDENTITY)
    return samples


def check_causality(history: History, arrivals: np.ndarray, true_time: TrueTime) -> None:
    """An interval read before a send is never wholly after one read on arrival."""
    has_time = np.minimum(arrivals["sent"]["state"], arrivals["received"]["state"]) > FREE_RUNNING
    sent, received = arrivals["sent"][has_time], arrivals["received"][has_time]
    margin_ns = received["time_ns"] - sent["time_ns"] + received["bound_ns"] + sent["bound_ns"]
    for index in np.flatnonzero(margin_ns < 0):
        time_ns = true_time.convert_time(received["after_ns"][index])
        detail = f"sender={history.nodes[sent['node'][index]].name} margin_ns={margin_ns[index]}"
        node = int(received["node"][index])
        history.violations.append(Violation(time_ns, "causality", node, detail))
    history.add_metrics(causality_pair_count=len(margin_ns))


def find_gaps(times_ns: np.ndarray, interval_ns: int) -> list[tuple[int, int]]:
    """Returns the outages in `times_ns`, whose elements are normally `interval_ns` apart."""
    indices = np.flatnonzero(np.diff(times_ns) > MAX_GAP_NS)
    return [
        (int(times_ns[index]) + interval_ns, int(times_ns[index + 1]) - interval_ns)
        for index in indices
    ]


class Request(NamedTuple):
    time_ns: int
    is_answered: bool


def find_cuts(requests: list[Request]) -> list[tuple[int, int]]:
    """Returns the runs of lost requests. A late reply, or a request never sent, proves no cut."""
    groups = itertools.groupby(requests, lambda request: request.is_answered)
    runs = ([request.time_ns for request in run] for is_answered, run in groups if not is_answered)
    return [(run[0], run[-1]) for run in runs if run[-1] - run[0] > MIN_CUT_NS]


class HostSummary:
    def __init__(self, deployment: Deployment, host_index: int) -> None:
        self.deployment = deployment
        self.indices = deployment.list_host_nodes(host_index)
        self.history = History(deployment.nodes)
        self.power_off_ns = 0
        self.requests: list[list[Request]] = [[] for _ in deployment.addresses]

    def add_process_faults(self, events_path: Path, true_time: TrueTime, end_ns: int) -> None:
        open_faults = {index: (self.power_off_ns, "power_off") for index in self.indices}
        for raw_ns, action, index in map(str.split, events_path.read_text().splitlines()):
            time_ns, node = true_time.convert_time(int(raw_ns)), int(index)
            if action == "exit":
                self.history.violations.append(Violation(time_ns, "unexpected_exit", node, ""))
            elif action in ("kill", "pause"):
                open_faults[node] = (time_ns, "down" if action == "kill" else "pause")
                self.history.add_metrics(**{f"{action}_count": 1})
            else:
                start_ns, kind = open_faults.pop(node)
                self.history.faults.append(Fault(start_ns, time_ns, kind, [node]))
        self.power_off_ns = end_ns
        for node, (start_ns, kind) in open_faults.items():
            self.history.faults.append(Fault(start_ns, self.power_off_ns, kind, [node]))

    def add_requests(
        self, arrivals: np.ndarray, round_ends_ns: np.ndarray, true_time: TrueTime
    ) -> None:
        """The reader sends its requests after each round of reads, at raw times `round_ends_ns`."""
        times_ns = true_time.convert_times(round_ends_ns)
        for peer_index, requests in enumerate(self.requests):
            period = ROUNDS_PER_REQUEST if peer_index > 0 else 1
            sent = np.arange(-peer_index % period, len(round_ends_ns), period)
            is_reply = (arrivals["host_index"] == peer_index) & (arrivals["is_reply"] == 1)
            answered = np.searchsorted(round_ends_ns, arrivals["request_ns"][is_reply]) - 1
            requests += map(Request, times_ns[sent].tolist(), np.isin(sent, answered).tolist())

    def add_boot(self, directory: Path) -> None:
        history = self.history
        arrivals = load_records(directory / "arrivals.bin", ARRIVAL)
        true_time = TrueTime(arrivals)
        check_causality(history, arrivals, true_time)

        readings = load_records(directory / "readings.bin", READING)
        for offset, node in enumerate(self.indices):
            node_readings = readings[offset :: len(self.indices)].copy()
            samples = convert_readings(node_readings, true_time)
            is_invalid = find_invalid_readings(node_readings, history.nodes[node].role)
            add_violations(history, "reading", node, samples[is_invalid])
            log_path = directory / f"{history.nodes[node].name}.log"
            check_log(history, node, log_path, int(samples["true_ns"][0]))
            check_clock(history, node, samples, self.deployment.phase_budget_ns)
        round_ends_ns = readings["after_ns"][len(self.indices) - 1 :: len(self.indices)]
        self.add_requests(arrivals, round_ends_ns, true_time)
        round_times_ns = true_time.convert_times(readings["before_ns"][:: len(self.indices)])
        pauses = find_gaps(round_times_ns, SAMPLING_DELAY_NS)
        history.faults += [Fault(*gap, "pause", self.indices) for gap in pauses]
        end_ns = int(round_times_ns[-1]) + SAMPLING_DELAY_NS
        self.add_process_faults(directory / "events.txt", true_time, end_ns)

        services = load_records(directory / "service.bin", READING)
        history.services += [
            Service(true_time.convert_time(service["after_ns"]), int(service["node"]))
            for service in services[services["state"] != LOCKED]
        ]
        history.add_metrics(
            boot_count=1,
            host_pause_count=len(pauses),
            service_packet_count=len(services),
            max_median_round_trip_ns=int(np.median(true_time.round_trip_ns)),
            max_host_frequency_offset_ppm=abs(true_time.line[0]) * 1e6,
        )


def summarize_host(
    deployment: Deployment, host_index: int, record_directory: Path, output_path: Path
) -> None:
    boot_directories = sorted(record_directory.glob("boot-*"))
    if not boot_directories or not (boot_directories[-1] / "complete").exists():
        raise ValueError(f"the run in {record_directory} is incomplete")
    summary = HostSummary(deployment, host_index)
    for directory in boot_directories:
        summary.add_boot(directory)
    summary.history.faults.append(Fault(summary.power_off_ns, NEVER, "pause", summary.indices))
    outages = [find_cuts(requests) for requests in summary.requests]
    members = {**vars(summary.history), "nodes": None, "host_index": host_index, "outages": outages}
    output_path.write_bytes(gzip.compress(json.dumps(members).encode()))


def merge_summaries(deployment: Deployment, paths: list[Path]) -> History:
    summaries = [json.loads(gzip.decompress(path.read_bytes())) for path in paths]
    host_indices = sorted(summary["host_index"] for summary in summaries)
    if host_indices != list(range(len(deployment.addresses))):
        raise ValueError(f"the summaries are of hosts {host_indices}, expected one of each host")
    host_nodes = [deployment.list_host_nodes(index) for index in host_indices]
    history = History(deployment.nodes)
    for summary in summaries:
        history.spans += map(Span._make, summary["spans"])
        history.faults += map(Fault._make, summary["faults"])
        history.services += map(Service._make, summary["services"])
        history.violations += map(Violation._make, summary["violations"])
        history.add_metrics(**summary["metrics"])
        nodes = host_nodes[summary["host_index"]]
        for peers, outages in zip(host_nodes, summary["outages"]):
            history.faults += [Fault(start, end, "cut", nodes, peers) for start, end in outages]
    return history
