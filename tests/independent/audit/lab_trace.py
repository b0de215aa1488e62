"""Checks the trace.csv of a lab run against its scenario. Every server must be traced."""

import csv
import fnmatch
import math
import tomllib
from array import array
from collections import defaultdict
from pathlib import Path
from typing import Any

import numpy as np

from .clock_checks import SAMPLE, check_clock
from .model import FREE_RUNNING, HOLDOVER, LOCKED, NEVER, NO_NODE, SECOND_NS, UNBOUNDED
from .model import CRASH_KINDS, PROMISES, Excuse, Fault, History, Node
from .network_checks import check_network

SCENARIO_START_NS = 1_800_000_000 * SECOND_NS
DEFAULT_PHASE_BUDGET_NS = 5000
EXCUSE_NS = 10 * SECOND_NS
STATES = {"free-running": FREE_RUNNING, "locked": LOCKED, "holdover": HOLDOVER}
SILENT_ACTIONS = ("phase_step", "frequency_step", "frequency_ramp")
FAULT_KINDS = {"crash": "down", "pause": "pause", "partition": "cut"} | dict.fromkeys(
    ("reference_loss", *SILENT_ACTIONS), "unhealthy"
)

Table = dict[str, Any]


def load_scenario(path: Path) -> Table:
    table = tomllib.loads(path.read_text(encoding="utf-8-sig"))
    return (load_scenario(path.parent / table["extends"]) if "extends" in table else {}) | table


def expand_nodes(scenario: Table) -> list[Node]:
    tables = {}
    for table in scenario["node"]:
        scale = scenario.get("radio_scale", 1) if table["role"] == "radio" else 1
        count = math.ceil(table.get("count", 1) * scale)
        suffixes = [f"-{index}" for index in range(count)] if "count" in table else [""]
        tables.update({table["name"] + suffix: table for suffix in suffixes})
    indices = {name: index for index, name in enumerate(tables)}
    return [
        Node(
            name,
            table["role"],
            [indices[parent] for parent in table.get("parents", [])],
            table.get("lock_required", True),
        )
        for name, table in tables.items()
    ]


def convert_event(event: Table, nodes: list[Node]) -> Fault:
    def match_nodes(patterns: list[str]) -> list[int]:
        return [
            index
            for index, node in enumerate(nodes)
            if any(fnmatch.fnmatchcase(node.name, pattern) for pattern in patterns)
        ]

    start_ns = SCENARIO_START_NS + round(event["at_s"] * SECOND_NS)
    end_ns = start_ns + round(event["duration_s"] * SECOND_NS) if "duration_s" in event else NEVER
    kind = "power_off" if event.get("power_cycle") else FAULT_KINDS[event["action"]]
    peers = match_nodes(event.get("peers", ["*"])) if kind == "cut" else []
    return Fault(start_ns, end_ns, kind, match_nodes(event["nodes"]), peers)


def limit_pauses_to_processes(faults: list[Fault]) -> list[Fault]:
    """SIGSTOP affects only the process that runs at that time, not a restarted one."""
    result = [fault for fault in faults if fault.kind != "pause"]
    crashes = [fault for fault in faults if fault.kind in CRASH_KINDS]
    for pause in (fault for fault in faults if fault.kind == "pause"):
        for node in pause.nodes:
            crash_times_ns = (
                max(crash.start_ns, pause.start_ns)
                for crash in crashes
                if node in crash.nodes and crash.end_ns > pause.start_ns
            )
            result.append(pause._replace(end_ns=min([pause.end_ns, *crash_times_ns]), nodes=[node]))
    return result


def load_samples(trace_path: Path, nodes: list[Node]) -> dict[int, np.ndarray]:
    indices = {node.name: index for index, node in enumerate(nodes)} | {"": NO_NODE}
    values: dict[int, "array[int]"] = defaultdict(lambda: array("q"))
    previous_ns = 0
    with trace_path.open(newline="") as trace:
        for row in csv.DictReader(trace):
            true_ns = int(row["true_time_ns"])
            if true_ns < previous_ns:
                raise ValueError(f"{trace_path}: true_time_ns {true_ns} follows {previous_ns}")
            previous_ns = true_ns
            values[indices[row["node"]]].extend(
                (true_ns, 0, true_ns, 0, int(row["time_ns"]), int(row["bound_ns"] or UNBOUNDED))
                + (STATES[row["state"]], indices[row["parent"]], indices[row["grandmaster"]])
            )
    return {node: np.frombuffer(buffer, SAMPLE) for node, buffer in values.items()}


def split_at_power_cycles(samples: np.ndarray, node: int, faults: list[Fault]) -> list[np.ndarray]:
    """Splits at the first free-running read after each power cut, which a live run applies late."""
    free_running = np.flatnonzero(samples["state"] == FREE_RUNNING)
    boundaries = set()
    for fault in faults:
        if fault.kind == "power_off" and node in fault.nodes:
            start, end = np.searchsorted(samples["true_ns"], [fault.start_ns, fault.end_ns])
            boundaries.add(free_running[free_running >= start].min(initial=end))
    return np.split(samples, sorted(boundaries))


def find_descendants(history: History, fault: Fault) -> set[int]:
    edges = {
        (span.node, span.parent)
        for span in history.spans
        if span.last_ns >= fault.start_ns and span.first_ns <= fault.end_ns + EXCUSE_NS
    }
    descendants = set(fault.nodes)
    while children := {node for node, parent in edges if parent in descendants} - descendants:
        descendants |= children
    return descendants


def list_detection_times_ns(fault: Fault, action: str) -> list[tuple[int, int]]:
    if action == "frequency_ramp" or fault.end_ns <= fault.start_ns + EXCUSE_NS:
        return [(fault.start_ns, fault.end_ns + EXCUSE_NS)]
    return [(time_ns, time_ns + EXCUSE_NS) for time_ns in (fault.start_ns, fault.end_ns)]


def list_own_excuses(history: History, fault: Fault, action: str) -> list[Excuse]:
    promises = set(PROMISES) - {"loop", "early_service"}
    grandmasters = {node for node in fault.nodes if history.nodes[node].role == "grandmaster"}
    end_ns = fault.end_ns + EXCUSE_NS
    return [
        Excuse(fault.start_ns, end_ns, grandmasters, promises),
        Excuse(fault.start_ns, end_ns, fault.nodes, ("availability", "relock")),
    ] + [
        Excuse(start, end, set(fault.nodes) - grandmasters, promises)
        for start, end in list_detection_times_ns(fault, action)
    ]


def list_descendant_excuses(history: History, fault: Fault, action: str) -> list[Excuse]:
    descendants = find_descendants(history, fault)
    promises = "bound", "traceability", "relock"
    return [
        Excuse(start, end, descendants, promises)
        for start, end in list_detection_times_ns(fault, action)
    ]


def remove_excused(history: History) -> None:
    remaining = [
        violation
        for violation in history.violations
        if history.find_excuse_end(violation.time_ns, violation.promise, violation.node) is None
    ]
    history.add_metrics(excused_count=len(history.violations) - len(remaining))
    history.violations = remaining


def check_trace(scenario_path: Path, trace_path: Path) -> History:
    scenario = load_scenario(scenario_path)
    nodes = expand_nodes(scenario)
    samples = load_samples(trace_path, nodes)
    for index, node in enumerate(nodes):
        if index not in samples:
            if node.role != "radio":
                raise ValueError(f"{trace_path} has no row for the {node.role} {node.name}")
            nodes[index] = node._replace(lock_required=False)
    events = [event for event in scenario.get("event", []) if event["action"] in FAULT_KINDS]
    faults = [convert_event(event, nodes) for event in events]
    boots = [
        Fault(0, int(rows["true_ns"][0]), "power_off", [node]) for node, rows in samples.items()
    ]
    timeout_s = max(90, scenario.get("warmup_s", 0))
    history = History(
        nodes, faults=limit_pauses_to_processes(faults + boots), availability_timeout_s=timeout_s
    )
    silent_faults = [
        (fault, event["action"])
        for fault, event in zip(faults, events)
        if event["action"] in SILENT_ACTIONS
    ]
    for fault, action in silent_faults:
        history.excuses += list_own_excuses(history, fault, action)
    phase_budget_ns = scenario.get("phase_budget_ns", DEFAULT_PHASE_BUDGET_NS)
    for index, node_samples in samples.items():
        for segment in split_at_power_cycles(node_samples, index, faults):
            check_clock(history, index, segment, phase_budget_ns)
    for fault, action in silent_faults:
        history.excuses += list_descendant_excuses(history, fault, action)
    check_network(history)
    remove_excused(history)
    return history
