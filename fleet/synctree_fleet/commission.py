"""Turns the running nodes' surveys into declarations, and finds links whose route has changed."""

import math
import os
import statistics
import subprocess
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor

from .files import InputError
from .inventory import Node, can_route_change
from .plan import Plan, make_link_key
from .plan_output import write_plan
from .prometheus_api import PrometheusClient
from .text_format import format_count, truncate_lines

APPLY_JOB_COUNT = 16
# Two surveys of one route differ by less than this, plus the change of temperature.
ROUTE_TOLERANCE_NS = 1000
# A link without a window shows a longer route only as a bound that stays wide for this long.
BOUND_RANGE = "5m"

LINK_QUERIES = {
    "surveyed_ns": "synctree_source_round_trip_to_declare_seconds * 1e9",
    "lowest_ns": "synctree_source_round_trip_floor_seconds * 1e9",
    "window_s": "synctree_source_floor_window_seconds",
    "floor_lowered": "synctree_source_floor_lowered",
    "asymmetry_ns": "synctree_source_asymmetry_to_declare_seconds * 1e9",
    # Declaring an asymmetry restarts the link, so the node must be on its own reference meanwhile.
    "max_asymmetry_ns": "synctree_source_max_asymmetry_to_declare_seconds * 1e9 "
    "and on (node) synctree_local_reference_active == 1",
    "assumed_ns": "synctree_source_assumed_round_trip_seconds * 1e9",
    "min_bound_ns": f"min_over_time(synctree_source_bound_seconds[{BOUND_RANGE}]) * 1e9",
}
OTHER_QUERIES = {
    "addresses": "group by (node, name, address) (synctree_source_info)",
    "max_bounds_ns": f"max_over_time(synctree_bound_seconds[{BOUND_RANGE}]) * 1e9",
}

# The keys of LINK_QUERIES that have a value, and `max_parent_bound_ns`.
Measurement = dict[str, float]


def fetch_measurements(plan: Plan, client: PrometheusClient) -> dict[tuple[str, str], Measurement]:
    """Returns the links, by node and parent name, that run with the plan's parent address."""
    vectors = client.query_vectors(LINK_QUERIES | OTHER_QUERIES, time.time())
    max_bounds_ns = {labels.get("node"): value for labels, value in vectors["max_bounds_ns"]}
    measurements = {}
    for labels, _ in vectors["addresses"]:
        parent = plan.inventory.get(labels["name"])
        if parent and labels["address"].rpartition(":")[0].strip("[]") == parent.address:
            measurements[labels.get("node", ""), parent.name] = {
                "max_parent_bound_ns": max_bounds_ns.get(parent.name, math.inf)
            }
    if not any(name in plan.inventory for name, _ in measurements):
        raise InputError(
            f"Prometheus at {client.url} has no link of this plan; "
            f"it must scrape {plan.directory}/prometheus/targets.json"
        )
    for key in LINK_QUERIES:
        for labels, value in vectors[key]:
            measurements.get((labels.get("node", ""), labels["name"]), {})[key] = value
    return measurements


class Commissioner:
    def __init__(self, plan: Plan, accepts_longer_routes: bool) -> None:
        self.plan = plan
        self.accepts_longer_routes = accepts_longer_routes
        self.model = plan.create_budget_model()
        self.route_changes: list[str] = []
        self.missing_surveys: list[str] = []
        self.calibration_count = 0
        self.margins_ns: list[float] = []
        self.link_counts: dict[bool, int] = defaultdict(int)  # By whether it is commissioned.

    def find_lengthening_ns(
        self, node: Node, parent: Node, recorded_ns: float, measurement: Measurement
    ) -> float:
        """Returns a lower estimate of the rise of the round trip, or 0 within the tolerance."""
        rise_ns = measurement.get("surveyed_ns", 0) - recorded_ns
        if "window_s" not in measurement:
            link_bound_ns = measurement.get("min_bound_ns", 0) - measurement["max_parent_bound_ns"]
            rise_ns = 2 * (link_bound_ns - sum(self.model.get_link_budget(node, parent)))
        tolerance_ns = ROUTE_TOLERANCE_NS + 2 * self.model.cooling_ratio * recorded_ns
        return rise_ns if rise_ns > tolerance_ns else 0

    def select_round_trip_ns(
        self, node: Node, parent: Node, recorded_ns: int | None, measurement: Measurement
    ) -> int | None:
        """Returns the round trip to record. None makes the link survey again."""
        description = f"{node.name} to {parent.name}"
        if measurement.get("floor_lowered"):
            self.route_changes.append(f"{description}: shorter; min_round_trip_ns was false")
        elif recorded_ns is not None:
            rise_ns = self.find_lengthening_ns(node, parent, recorded_ns, measurement)
            if rise_ns:
                self.route_changes.append(f"{description}: longer by about {rise_ns:,.0f} ns")
            if not rise_ns or not self.accepts_longer_routes:
                return recorded_ns
        # A refuted link surveys without a window too, but no declared limit supports that result.
        if "window_s" not in measurement or "surveyed_ns" not in measurement:
            return None
        self.margins_ns.append(measurement["lowest_ns"] - measurement["surveyed_ns"])
        return round(measurement["surveyed_ns"])

    def update_calibration(self, node: Node, parent: Node, measurement: Measurement) -> bool:
        """Records the first calibration of a commissioned fixed route that narrows its class."""
        state, key = self.plan.state, make_link_key(node, parent)
        round_trip_ns = state.surveyed_round_trips_ns.get(key)
        if round_trip_ns is None or key in state.calibrations or can_route_change(node, parent):
            return False
        class_limit_ns = self.plan.classes.get_path_limits(node.link).get(
            "max_asymmetry_ns", math.inf
        )
        if measurement.get("max_asymmetry_ns", math.inf) >= class_limit_ns:
            return False
        # The calibration holds for any min_round_trip_ns up to the round trip that it assumes.
        if round(measurement["assumed_ns"]) < self.model.subtract_cooling(round_trip_ns):
            return False
        limit_ns = round(measurement["max_asymmetry_ns"]) + 1  # Covers the rounding of both.
        state.calibrations[key] = [round(measurement["asymmetry_ns"]), limit_ns]
        self.calibration_count += 1
        return True

    def update_link(self, node: Node, parent: Node, measurement: Measurement | None) -> bool:
        """Returns whether the link's declaration has changed."""
        if "floor_window_s" not in self.plan.classes.get_path_limits(node.link):
            if measurement and measurement.get("floor_lowered"):
                self.route_changes.append(
                    f"{node.name} to {parent.name}: shorter than the min_round_trip_ns of the "
                    f"class {node.link}; correct the class"
                )
            return False
        records_ns, key = self.plan.state.surveyed_round_trips_ns, make_link_key(node, parent)
        previous_ns = round_trip_ns = records_ns.get(key)
        if measurement:
            round_trip_ns = self.select_round_trip_ns(node, parent, previous_ns, measurement)
        if round_trip_ns is None:
            records_ns.pop(key, None)
            cause = "no complete survey" if measurement else "no metrics"
            self.missing_surveys.append(f"{node.name} to {parent.name}: {cause}")
        else:
            records_ns[key] = round_trip_ns
        self.link_counts[round_trip_ns is not None] += 1
        if round_trip_ns != previous_ns:
            self.plan.state.calibrations.pop(key, None)
        is_calibrated = self.update_calibration(node, parent, measurement or {})
        return is_calibrated or round_trip_ns != previous_ns

    def format_summary(self) -> str:
        total = format_count(sum(self.link_counts.values()), "surveyed link")
        lines = [f"Commissioned {self.link_counts[True]:,} of {total}."]
        if margins_ns := self.margins_ns:
            lines.append(
                f"{format_count(len(margins_ns), 'new declaration')}. The surveys are a "
                f"median of {statistics.median(margins_ns):,.0f} ns and a worst of "
                f"{max(margins_ns):,.0f} ns below the lowest round trips."
            )
        if self.calibration_count:
            lines.append(f"{format_count(self.calibration_count, 'new calibration')}.")
        lines += [f"Changed route: {line}" for line in self.route_changes]
        lines += truncate_lines([f"Not commissioned: {line}" for line in self.missing_surveys])
        return "\n".join(lines)


def apply_configs(plan: Plan, rollout: list[list[str]], command: str) -> bool:
    """Runs `command` for each pending node. Returns false after the first wave with a failure."""

    def apply_config(name: str) -> int:
        environment = os.environ | {
            "SYNCTREE_NODE": name,
            "SYNCTREE_ADDRESS": plan.inventory[name].address,
            "SYNCTREE_CONFIG": os.path.abspath(plan.get_config_path(name)),
        }
        return subprocess.call(command, shell=True, env=environment, stdin=subprocess.DEVNULL)

    pending_names = set(plan.state.pending_nodes)
    for wave in rollout:
        names = [name for name in wave if name in pending_names]
        with ThreadPoolExecutor(APPLY_JOB_COUNT) as executor:
            statuses = dict(zip(names, executor.map(apply_config, names)))
        pending_names -= {name for name, status in statuses.items() if status == 0}
        plan.state.pending_nodes = sorted(pending_names)
        plan.save_state()
        if failures := [
            f"--apply exited with status {status} for {name}"
            for name, status in statuses.items()
            if status != 0
        ]:
            print("\n".join(truncate_lines(failures)))
            return False
    return True


def commission_fleet(
    plan: Plan, client: PrometheusClient, apply_command: str | None, accepts_longer_routes: bool
) -> bool:
    """Returns true if every link is commissioned, no route has changed and no command failed."""
    measurements = fetch_measurements(plan, client)
    commissioner = Commissioner(plan, accepts_longer_routes)
    pending_names = set(plan.state.pending_nodes) & plan.inventory.keys()
    for node in plan.inventory.values():
        for name in node.parents:
            measurement = measurements.get((node.name, name))
            if commissioner.update_link(node, plan.inventory[name], measurement):
                pending_names.add(node.name)
    plan.state.pending_nodes = sorted(pending_names)
    rollout = write_plan(plan)["rollout"]
    print(commissioner.format_summary(), flush=True)
    has_succeeded = apply_command is None or apply_configs(plan, rollout, apply_command)
    pending_count = len(plan.state.pending_nodes)
    applied = format_count(len(pending_names) - pending_count, "configuration")
    print(f"Applied {applied}; {pending_count:,} pending for --apply.")
    return has_succeeded and not commissioner.route_changes and not commissioner.missing_surveys
