"""The state of every node at one time, and the part of it that Prometheus has recorded."""

import dataclasses
import math
from collections import defaultdict
from dataclasses import dataclass, field
from typing import NamedTuple

from .inventory import Inventory, index_clients
from .prometheus_api import Labels, PrometheusClient, Vector
from .report_table import compute_address_checksum
from .scrapes import (
    SCRAPE_TIME_QUERY,
    fetch_max_age_s,
    format_node_matcher,
    get_source_address,
    select_planned_series,
)

SERVER_MATCHER = 'planned_role=~"grandmaster|relay"'
# Also selects the configured parents, whose series are as numerous and change as seldom.
ALARM_QUERY = "synctree_alarm == 1 or max by (node, instance, name, address) (synctree_source_info)"
FREQUENCY_CHECK_SELECTOR = 'synctree_source_info{condition="checking_frequency"}'
# A query's cost grows with the series that it selects, even if a comparison then drops them.
QUERIES = {
    # The labels of these change, so only a sample's time shows whether it is of the last scrape.
    # They are one query, because a scrape can end between two.
    "info": "max by (node, instance, role, parent, reason) (timestamp(synctree_info)) "
    "or max by (node, instance, name, address, condition) (timestamp("
    'synctree_source_info{condition=~".+", condition!~"usable|loop_rule|checking_frequency"}))'
    # Every new link checks its frequency, so that counts only if it has lasted for minutes.
    f" or max by (node, instance, name, address, condition) (timestamp({FREQUENCY_CHECK_SELECTOR})"
    + "".join(f" and {FREQUENCY_CHECK_SELECTOR} offset {minutes}m" for minutes in (1, 3, 5))
    + ")",
    "scrapes": SCRAPE_TIME_QUERY,
    "bounds": "max by (node, instance) (synctree_bound_seconds)",
    "drains": f"synctree_draining{{{SERVER_MATCHER}}} == 1",
    "holdovers": 'synctree_healthy_holdover{planned_role="grandmaster"} == 1',
    "references": "synctree_local_reference_active == 0 "
    "unless synctree_local_reference_usable == 1",
    "reference_disputes": "synctree_local_reference_disputed == 1",
    "recoveries": f"min_over_time(up{{{SERVER_MATCHER}}}[1m]) == 0 "
    f"or changes(synctree_state{{{SERVER_MATCHER}}}[1m]) > 0",
}
REPORT_QUERY = (
    "synctree_radio_reports > 0 or synctree_radio_info or synctree_radio_address_checksum"
)
HEALTHY_STATES = ("locked", "measured", "unmeasured")
STATES_WITHOUT_DATA = ("stale", "unmonitored")


class PhaseFault(NamedTuple):
    summary: str
    radios: tuple[str, ...]


@dataclass(slots=True)
class NodeState:
    # Also "down" if the last scrape failed, "stale" if there is only an old report, and
    # "unmonitored" if there is nothing recent. A third-party radio can also be "measured",
    # "unmeasured", "out_of_phase" or "unserved".
    state: str = "unmonitored"
    parent: str | None = None  # The planned name, if the plan has the parent's address.
    reason: str | None = None
    bound_ns: int | None = None
    unusable_sources: dict[str, str] = field(default_factory=dict)  # Conditions by parent name.
    was_recently_impaired: bool = False  # Servers only.
    role: str | None = None
    alarms: tuple[str, ...] = ()
    is_draining: bool = False
    is_reference_unusable: bool = False
    is_reference_disputed: bool = False
    has_healthy_holdover: bool = False  # Grandmasters only.
    missing_parents: tuple[str, ...] | None = None  # Planned but not configured, if that is known.
    is_faultless: bool = False  # If set, no other member can give an incident.
    report_age_s: int | None = None  # Of a stale report.
    is_confirmed: bool = False  # It is down, and no parent's failure can explain that.
    is_inferred: bool = False  # Only its state is known, from a parent's counts of the reports.
    phase_fault: PhaseFault | None = None
    # Of a third-party radio: its measured error, and the proven bound on that measurement.
    error_ns: int | None = None
    error_bound_ns: int | None = None

    @property
    def is_reporting(self) -> bool:
        return self.state not in ("down", "stale", "unmonitored")

    def copy_with_bound(self, bound_ns: int | None) -> "NodeState":
        """Copies the members that a radio has, many times faster than `dataclasses.replace`."""
        return NodeState(
            self.state,
            self.parent,
            self.reason,
            bound_ns,
            self.unusable_sources,
            False,
            self.role,
            self.alarms,
            False,
            self.is_reference_unusable,
            self.is_reference_disputed,
            False,
            self.missing_parents,
            self.is_faultless,
        )

    def copy_with_fault(self, fault: PhaseFault) -> "NodeState":
        return dataclasses.replace(self, is_faultless=False, phase_fault=fault)


Snapshot = dict[str, NodeState]
UNMONITORED = NodeState()  # Shared, and never changed.


def is_unusable(condition: str, is_lasting: bool) -> bool:
    """Every new link checks its frequency, so that counts only if it has lasted for minutes."""
    return (
        is_lasting
        if condition == "checking_frequency"
        else condition not in ("usable", "loop_rule")
    )


class SnapshotReader:
    def __init__(self, inventory: Inventory, oldest_time_s: float) -> None:
        self.inventory = inventory
        self.snapshot = dict.fromkeys(inventory, UNMONITORED)
        self.names_by_address = {
            node.address: name for name, node in inventory.items() if node.role != "radio"
        }
        # The time of each node's newest `synctree_info`, or else the oldest time that counts.
        self.info_times_s = dict.fromkeys(inventory, oldest_time_s)
        self.unanswered_names: list[str] = []

    def get_source_name(self, labels: Labels) -> str:
        address = get_source_address(labels)
        return self.names_by_address.get(address, labels.get("address", labels["name"]))

    def add_info_series(self, name: str, labels: Labels, sample_time_s: float) -> None:
        """A node's series must come in time order, and its own before its sources'."""
        if sample_time_s < self.info_times_s[name]:
            return
        if "condition" in labels:
            if (node := self.snapshot[name]) is not UNMONITORED:
                node.unusable_sources[self.get_source_name(labels)] = labels["condition"]
        else:
            self.info_times_s[name] = sample_time_s
            state = "holdover" if "reason" in labels else "locked"
            self.snapshot[name] = NodeState(
                state, labels.get("parent"), labels.get("reason"), role=labels.get("role")
            )

    def add_series(self, key: str, name: str, labels: Labels, value: float) -> None:
        node = self.snapshot[name]
        if key == "info":
            self.add_info_series(name, labels, value)
        elif key == "scrapes" and value > self.info_times_s[name]:
            self.unanswered_names.append(name)
        elif key == "failures" and value > self.info_times_s[name]:
            self.snapshot[name] = NodeState("down")
        elif not node.is_reporting:
            return
        elif key == "bounds":
            node.bound_ns = round(value * 1e9) if math.isfinite(value) else None
        elif key == "alarms" and "alarm" in labels:
            node.alarms = tuple(sorted({*node.alarms, labels["alarm"]}))
        elif key == "alarms":
            if node.missing_parents is None:
                node.missing_parents = self.inventory[name].parents
            source_name = self.get_source_name(labels)
            node.missing_parents = tuple(
                item for item in node.missing_parents if item != source_name
            )
        elif key == "drains":
            node.is_draining = True
        elif key == "holdovers":
            node.has_healthy_holdover = True
        elif key == "references":
            node.is_reference_unusable = self.inventory[name].gnss_error_ns is not None
        elif key == "reference_disputes":
            node.is_reference_disputed = True
        elif key == "recoveries":
            node.was_recently_impaired = True
        elif key == "free_running" and node.reason:
            node.state, node.bound_ns = "free-running", None
        elif (
            key == "parents" and labels["name"] == node.parent and value >= self.info_times_s[name]
        ):
            node.parent = self.get_source_name(labels)

    def add_vectors(self, vectors: dict[str, Vector]) -> None:
        for key, vector in vectors.items():
            if key == "info":
                vector.sort(key=lambda series: (series[1], "condition" in series[0]))
            for series in select_planned_series(self.inventory, vector):
                self.add_series(key, *series)

    def build_exception_queries(self) -> dict[str, str]:
        """A locked node that follows a planned parent needs no further query."""
        queries = {}
        nodes = [item for item in self.snapshot.items() if item[1] is not UNMONITORED]
        if names := [name for name, node in nodes if node.reason]:
            queries["free_running"] = f"synctree_state{{{format_node_matcher(names)}}} == 0"
        if names := [
            name
            for name, node in nodes
            if node.parent and node.parent not in self.inventory[name].parents
        ]:
            queries["parents"] = f"timestamp(synctree_source_info{{{format_node_matcher(names)}}})"
        if self.unanswered_names:
            # A successful scrape may have ended between the two queries, so one query confirms it.
            matcher = format_node_matcher(self.unanswered_names)
            scrape = f'max by (node, instance) (timestamp(up{{job="synctree", {matcher}}}))'
            answer = f"max by (node, instance) (timestamp(synctree_info{{{matcher}}}))"
            queries["failures"] = f"{scrape} unless {scrape} <= {answer}"
        return queries


def infer_radio_states(
    client: PrometheusClient, inventory: Inventory, snapshot: Snapshot, time_s: float
) -> None:
    """Gives each unmonitored radio the state that a parent's counts of the reports imply."""
    counts: dict[str, dict[str, float]] = defaultdict(dict)
    exceptions: dict[str, dict[str, Labels]] = defaultdict(dict)
    checksums: dict[str, float] = {}
    for name, labels, value in select_planned_series(
        inventory, client.query_vector(REPORT_QUERY, time_s)
    ):
        if "address" in labels:
            exceptions[name][labels["address"]] = labels
        elif "state" in labels:
            counts[name][labels["state"]] = value
        else:
            checksums[name] = value
    clients = index_clients(inventory) if counts else {}
    for name, state_counts in counts.items():
        if not snapshot[name].is_reporting:
            continue
        radios = [node for node in clients.get(name, ()) if node.role == "radio"]
        other_state = None  # Of the radios that are not among the exceptions.
        # An unplanned client must not be counted in place of a planned one that does not report.
        checksum = sum(compute_address_checksum(radio.address) for radio in radios) % 2**32
        if (sum(state_counts.values()), checksums.get(name)) == (len(radios), checksum):
            if state_counts.get("locked", 0) + len(exceptions[name]) == len(radios):
                other_state = "locked"
            elif len(state_counts) == 1:
                (other_state,) = state_counts
        for radio in radios:
            labels = exceptions[name].get(radio.address, {})
            state = labels.get("state", other_state)
            if state and snapshot[radio.name].state in STATES_WITHOUT_DATA:
                snapshot[radio.name] = NodeState(
                    state, reason=labels.get("reason"), is_inferred=True
                )


def fetch_scraped_nodes(
    client: PrometheusClient, inventory: Inventory, time_s: float, alarms: Vector | None = None
) -> tuple[Snapshot, dict[str, float]]:
    """Also returns the time of each node's last successful scrape, or the oldest that counts.

    `alarms` is a recent result of ALARM_QUERY, if the caller has one.
    """
    reader = SnapshotReader(inventory, time_s - fetch_max_age_s(client, time_s))
    if alarms is None:
        reader.add_vectors(client.query_vectors(QUERIES | {"alarms": ALARM_QUERY}, time_s))
    else:
        reader.add_vectors(client.query_vectors(QUERIES, time_s) | {"alarms": alarms})
    if queries := reader.build_exception_queries():
        reader.add_vectors(client.query_vectors(queries, time_s))
    return reader.snapshot, reader.info_times_s
