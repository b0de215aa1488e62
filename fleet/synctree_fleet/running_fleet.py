"""What each node declares and measures now, according to its last scrape."""

import math
import time
from dataclasses import dataclass, field

from .classes import Table
from .commissioning_state import TEXT_PREMISE_KEYS, make_address_key
from .declarations import DEFAULT_PATH_LIMITS, Declarations, list_withdrawn_keys
from .inventory import Node, iterate_links
from .plan import Plan
from .prometheus_api import Labels, PrometheusClient
from .scrapes import (
    SCRAPE_TIME_QUERY,
    fetch_max_age_s,
    get_endpoint_address,
    select_planned_series,
)

# The first of these must precede the second, which names a link only by the parent's name.
DECLARATION_METRICS = {
    "links": "synctree_source_info",
    "path_limits": "synctree_source_limits_info",
    "node_limits": "synctree_limits_info",
}
NODE_METRICS = {
    "state": "synctree_state",
    "role": "synctree_info",
    "reference_active": "synctree_local_reference_active",
    "key_id": "synctree_active_key_id",
    "is_permissive": 'synctree_authentication_info{authentication="permissive"}',
}
LINK_METRICS = {
    "surveyed_ns": "synctree_source_round_trip_to_declare_seconds",
    "lowest_ns": "synctree_source_round_trip_floor_seconds",
    "window_s": "synctree_source_floor_window_seconds",
    "floor_lowered": "synctree_source_floor_lowered",
    "asymmetry_ns": "synctree_source_asymmetry_to_declare_seconds",
    "max_asymmetry_ns": "synctree_source_max_asymmetry_to_declare_seconds",
    "assumed_ns": "synctree_source_assumed_round_trip_seconds",
    "bound_ns": "synctree_source_bound_seconds",
}
# A link without a window shows a longer route only as a bound that stays wide for this long.
BOUND_RANGE = "5m"
RANGE_QUERIES = {
    # Omits a link whose limits have changed in the range, because its earlier bounds had others.
    "min_bound_ns": (
        f"min_over_time(synctree_source_bound_seconds[{BOUND_RANGE}]) "
        "unless on (node, instance, name) count by (node, instance, name) "
        f"(count_over_time(synctree_source_limits_info[{BOUND_RANGE}])) > 1"
    ),
    "max_bound_ns": f"max_over_time(synctree_bound_seconds[{BOUND_RANGE}])",
}
NUMERIC_LIMIT_KEYS = (
    *DEFAULT_PATH_LIMITS,
    *("max_asymmetry_ns", "max_asymmetry_change_ns", "min_round_trip_ns", "floor_window_s"),
    *("max_offset_ppb", "max_drift_ppb_per_s", "max_wander_ppb"),
    *("max_timestamp_error_ns", "max_error_ns", "max_steering_ppb"),
)
# A link that had one of these at the last scrape can be what locks its node now.
MEASURING_CONDITIONS = ("usable", "bound_over_budget", "checking_frequency")
# With these, a link's round trips can be of any age.
SILENT_CONDITIONS = ("no_response", "denied")

# The keys of the metrics above that have a value.
Measurement = dict[str, float]


@dataclass(slots=True)
class RunningLink:
    parent_name: str
    condition: str
    limits: Table | None = None  # Releases up to 0.6.0 do not export their limits.
    measurement: Measurement = field(default_factory=dict)
    applied_round_trip_ns: float | None = None  # From `applied_round_trips_ns` of the state.

    @property
    def is_silent(self) -> bool:
        return self.condition in SILENT_CONDITIONS

    @property
    def is_surveying(self) -> bool:
        return "window_s" in self.measurement and "surveyed_ns" not in self.measurement

    @property
    def is_acquiring(self) -> bool:
        """Whether a running survey or frequency check can make the link usable."""
        return self.condition == "checking_frequency" or (
            self.is_surveying and self.condition in MEASURING_CONDITIONS
        )

    @property
    def has_calibration(self) -> bool:
        return self.measurement.keys() >= {"asymmetry_ns", "max_asymmetry_ns"}

    @property
    def shows_declaration(self) -> bool:
        """Whether `get_limits` can know the running min_round_trip_ns of a fixed route."""
        return self.limits is not None or self.infer_round_trip_ns() is not None

    def infer_round_trip_ns(self) -> float | None:
        """Returns the min_round_trip_ns of a fixed route whose node does not export its limits."""
        if self.measurement.get("floor_lowered"):
            return self.applied_round_trip_ns
        return self.measurement.get("assumed_ns")

    def supports_round_trip(self, round_trip_ns: float) -> bool:
        """Returns whether the link has measured, and found nothing below `round_trip_ns`."""
        is_measured = not self.is_surveying and not self.is_silent
        return is_measured and self.measurement.get("lowest_ns", -1) >= round_trip_ns

    def get_limits(self, planned_limits: Table) -> Table:
        """Takes a limit that the node does not show from `planned_limits`."""
        if self.limits is not None:
            return self.limits
        limits = DEFAULT_PATH_LIMITS | planned_limits
        if "window_s" in self.measurement:
            return limits | {"floor_window_s": self.measurement["window_s"]}
        limits.pop("floor_window_s", None)
        running_ns = self.infer_round_trip_ns()
        if running_ns is not None and abs(running_ns - limits.get("min_round_trip_ns", 0)) > 0.5:
            limits["min_round_trip_ns"] = round(running_ns)
        return limits

    def list_withdrawn_keys(self, planned_limits: Table) -> list[str]:
        """Returns the running path limits that `planned_limits` no longer supports."""
        limits = self.get_limits(planned_limits)
        # Commissioning removes the window.
        planned = DEFAULT_PATH_LIMITS | {"floor_window_s": 0} | planned_limits
        # The running interval holds if it contains the planned one, as after a calibration.
        old_ns, new_ns = (table.get("max_asymmetry_ns", math.inf) for table in (limits, planned))
        shift_ns = abs(planned["delay_asymmetry_ns"] - limits["delay_asymmetry_ns"])
        if new_ns < old_ns and shift_ns + new_ns <= old_ns:
            planned["delay_asymmetry_ns"] = limits["delay_asymmetry_ns"]
        return list_withdrawn_keys(limits, planned)


@dataclass(slots=True)
class RunningNode:
    precedes_reload: bool  # The scrape is older than the node's last --apply.
    role: str | None = None
    limits: Table | None = None
    measurement: Measurement = field(default_factory=dict)
    links: dict[str, RunningLink] = field(default_factory=dict)  # By the parent's address.

    @property
    def is_locked(self) -> bool:
        return self.measurement.get("state") == 1

    @property
    def follows_reference(self) -> bool:
        return self.measurement.get("reference_active") == 1

    @property
    def authentication_mode(self) -> str:
        if "key_id" not in self.measurement:
            return "off"
        return "permissive" if "is_permissive" in self.measurement else "enforced"

    @property
    def has_refuted_link(self) -> bool:
        return any(link.measurement.get("floor_lowered") for link in self.links.values())

    def list_withdrawn_keys(self, node: Node, declarations: Declarations) -> list[str]:
        """Returns the running limits, other than path limits, that the plan no longer supports."""
        if self.limits is None:
            return []
        limits = self.limits.copy()
        # Hardware timestamps measure the shorter round trip, which holds for software ones too.
        if limits["timestamping"] == "hardware":
            del limits["timestamping"]
        return list_withdrawn_keys(limits, declarations.get_node_limits(node))

    def list_restart_keys(self, node: Node, declarations: Declarations) -> list[str]:
        """Returns the keys that differ from the plan, and that a reload cannot change."""
        keys = set() if self.role in (None, node.role) else {"role"}
        if self.limits is None:
            return sorted(keys)
        planned_limits = declarations.get_node_limits(node)
        keys |= {key for key, _ in self.limits.items() ^ planned_limits.items()}
        if "max_error_ns" in self.limits.keys() & planned_limits.keys():
            keys.discard("max_error_ns")
        return sorted(keys - {"max_steering_ppb"})


# The nodes that have answered a recent scrape at their planned address, by name.
RunningFleet = dict[str, RunningNode]


def format_last_scrape_queries(metrics: dict[str, str]) -> dict[str, str]:
    condition = f">= on (node, instance) group_left () {SCRAPE_TIME_QUERY}"
    return {key: f"{name} and (timestamp({name}) {condition})" for key, name in metrics.items()}


def parse_limits(labels: Labels) -> Table:
    texts = {key: labels[key] for key in TEXT_PREMISE_KEYS if key in labels and key != "name"}
    limits: Table = texts | {key: float(labels[key]) for key in NUMERIC_LIMIT_KEYS if key in labels}
    if "timestamping" in limits:
        limits.setdefault("interface", "")  # Prometheus drops an empty label.
        limits["max_timestamp_error_ns"] = math.ceil(limits["max_timestamp_error_ns"])
    return limits


def fetch_running_fleet(plan: Plan, client: PrometheusClient) -> RunningFleet:
    time_s, fleet = time.time(), {}
    oldest_s = time_s - fetch_max_age_s(client, time_s)
    scrapes = client.query_vector(SCRAPE_TIME_QUERY, time_s)
    for name, _, scrape_s in select_planned_series(plan.inventory, scrapes):
        if scrape_s >= oldest_s:
            applied_s, _ = plan.state.applied_configs.get(plan.inventory[name].address, (0, ""))
            fleet[name] = RunningNode(precedes_reload=scrape_s < applied_s <= time_s)
    # A scrape can end between two queries. In this order, no measurement is older than its limits.
    vectors = client.query_vectors(format_last_scrape_queries(DECLARATION_METRICS), time_s)
    queries = format_last_scrape_queries(NODE_METRICS | LINK_METRICS) | RANGE_QUERIES
    links: dict[tuple[str, str], RunningLink] = {}
    for key, vector in (vectors | client.query_vectors(queries, time_s)).items():
        for name, labels, value in select_planned_series(plan.inventory, vector):
            if name not in fleet:
                continue
            if key == "links":
                link = RunningLink(labels["name"], labels["condition"])
                links[name, link.parent_name] = link
                fleet[name].links[get_endpoint_address(labels["address"])] = link
                continue
            if key == "role":
                fleet[name].role = labels.get("role")
                continue
            is_node_series = key in NODE_METRICS or key in ("node_limits", "max_bound_ns")
            owner = fleet[name] if is_node_series else links.get((name, labels["name"]))
            if owner and key in DECLARATION_METRICS:
                owner.limits = parse_limits(labels)
            elif owner:
                owner.measurement[key] = round(value * 1e9, 3) if key.endswith("_ns") else value
    applied_ns = plan.state.applied_round_trips_ns
    for node, parent in iterate_links(plan.inventory):
        if node.name in fleet and (running := fleet[node.name].links.get(parent.address)):
            running.applied_round_trip_ns = applied_ns.get(make_address_key(node, parent))
    return {name: node for name, node in fleet.items() if "state" in node.measurement}
