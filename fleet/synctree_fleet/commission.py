"""Turns the running nodes' surveys into declarations, and finds links whose route has changed."""

import math
import statistics
from collections import Counter
from typing import Any

from .budget import FIBRE_DELAY_PPM_PER_KELVIN, MAX_COOLING_KELVIN
from .capped_survey import select_capped_surveys
from .commissioning_state import make_address_key, make_link_key
from .declarations import Declarations
from .files import InputError
from .inventory import Node, collect_descendants, iterate_links
from .network_view import NetworkView
from .plan import Plan
from .plan_history import adopt_interfaces
from .plan_output import write_plan
from .premises import (
    CALIBRATION_KEYS,
    compute_premises,
    get_link_premises,
    list_survey_changes,
    migrate_records,
    reconcile_calibrations,
    reconcile_records,
)
from .processes import map_shares
from .prometheus_reader import PrometheusReader
from .routing import Router
from .running_fleet import RunningFleet, RunningLink
from .step import StepSelector
from .text_format import format_count, format_names, truncate_lines

# Two surveys of one route differ by less than this, plus the change of temperature.
ROUTE_TOLERANCE_NS = 1000
TIMESTAMPS_PER_ROUND_TRIP = 4


class Commissioner:
    def __init__(self, plan: Plan, fleet: RunningFleet, accepts_longer_routes: bool) -> None:
        self.plan, self.state, self.fleet = plan, plan.state, fleet
        self.accepts_longer_routes = accepts_longer_routes
        self.declarations = Declarations(plan)
        self.model = self.declarations.model
        self.withdrawn_keys: dict[str, set[str]] = {}
        self.route_changes: list[str] = []
        self.longer_link_keys: set[str] = set()
        self.missing_surveys: list[str] = []
        self.calibration_count = 0
        self.unverified_calibration_names: set[str] = set()
        self.outdated_calibration_names: set[str] = set()
        self.margins_ns: list[float] = []
        self.link_counts: Counter[bool] = Counter()  # By whether it is commissioned.

    def get_withdrawn_keys(self, node: Node) -> set[str]:
        """Returns those of a running node's limits, other than path limits."""
        if node.third_party:
            return set()
        if node.name not in self.withdrawn_keys:
            keys = self.fleet[node.name].list_withdrawn_keys(node, self.declarations)
            self.withdrawn_keys[node.name] = set(keys)
        return self.withdrawn_keys[node.name]

    def find_link(self, node: Node, parent: Node) -> RunningLink | None:
        running = self.fleet.get(node.name)
        return None if not running or running.precedes_reload else running.links.get(parent.address)

    def resume_survey(self, key: str, link: RunningLink) -> None:
        """Declares a suspended survey again if the node has kept it, and has not refuted it."""
        premises = get_link_premises(self.state.premises, key)
        surveyed_ns = self.state.surveyed_round_trips_ns[key]
        if list_survey_changes(self.state.suspended_links[key], premises, surveyed_ns) - {"name"}:
            return
        declared_ns = link.limits.get("min_round_trip_ns", 0)
        max_allowance_ns = 1 + surveyed_ns * MAX_COOLING_KELVIN * FIBRE_DELAY_PPM_PER_KELVIN * 1e-6
        if 0 <= surveyed_ns - declared_ns <= max_allowance_ns:
            if link.supports_round_trip(declared_ns):
                del self.state.suspended_links[key]

    def get_lowest_round_trip_ns(self, key: str) -> float:
        """Returns the upper end of the recorded route's round trip; its survey is the lower."""
        if key in self.state.lowest_round_trips_ns:
            return self.state.lowest_round_trips_ns[key]
        # Releases up to 0.6.0 recorded only the survey.
        recorded_ns = self.state.surveyed_round_trips_ns[key]
        return recorded_ns + self.model.compute_survey_slack_ns(recorded_ns)

    def compute_tolerance_ns(self, key: str) -> float:
        recorded_ns = self.state.surveyed_round_trips_ns[key]
        return ROUTE_TOLERANCE_NS + 2 * self.model.cooling_ratio * recorded_ns

    def find_lengthening_ns(self, node: Node, parent: Node, link: RunningLink) -> float:
        """Returns a lower estimate of the rise of the round trip, or 0 within the tolerance."""
        key, measurement = make_link_key(node, parent), link.measurement
        recorded_ns = self.state.surveyed_round_trips_ns[key]
        lowest_ns = self.get_lowest_round_trip_ns(key)
        rise_ns = measurement.get("surveyed_ns", 0) - lowest_ns
        if "window_s" not in measurement:
            if parent.name not in self.fleet and not parent.third_party:
                return 0
            # The bound rests on the running limits, which can lack a recorded calibration.
            limits = link.limits
            budget = self.model.get_link_budget(node, parent)
            slack_ns = budget.round_trip_slack_ns
            if key in self.state.lowest_round_trips_ns:
                slack_ns = (lowest_ns - limits.get("min_round_trip_ns", 0)) / 2
            budget = budget._replace(
                asymmetry_ns=limits.get("max_asymmetry_ns", recorded_ns / 2),
                round_trip_slack_ns=slack_ns,
            )
            if parent.third_party:
                parent_bound_ns = self.plan.classes.get_reference_error_ns(parent)
            else:
                parent_bound_ns = self.fleet[parent.name].measurement.get("max_bound_ns", math.inf)
            rise_ns = 2 * (measurement.get("min_bound_ns", 0) - parent_bound_ns - sum(budget))
        return rise_ns if rise_ns > self.compute_tolerance_ns(key) else 0

    def verify_record(self, node: Node, parent: Node, link: RunningLink) -> bool:
        """Returns whether the link keeps its survey, and lists a change of route."""
        description, measurement = f"{node.name} to {parent.name}", link.measurement
        declared_ns = self.declarations.get_path_limits(node, parent)["min_round_trip_ns"]
        error_ns = TIMESTAMPS_PER_ROUND_TRIP * max(
            map(self.plan.classes.get_timestamp_error_ns, (node, parent))
        )
        # A node cannot refute a declaration that it does not have yet.
        if measurement.get("lowest_ns", math.inf) + error_ns < declared_ns:
            self.route_changes.append(f"{description}: shorter; min_round_trip_ns was false")
            return False
        if (
            "window_s" in measurement
            and measurement.get("surveyed_ns", math.inf) + 1 <= declared_ns
        ):
            return False
        key = make_link_key(node, parent)
        is_surveyed = measurement.keys() >= {"window_s", "surveyed_ns"}
        if not (rise_ns := self.find_lengthening_ns(node, parent, link)):
            if is_surveyed:
                self.state.lengthened_links.pop(key, None)
            return True
        self.route_changes.append(f"{description}: longer by about {rise_ns:,.0f} ns")
        if self.accepts_longer_routes:
            return False
        self.longer_link_keys.add(key)
        if is_surveyed:
            self.state.lengthened_links[key] = True
        return True

    def find_survey_defect(self, node: Node, parent: Node, link: RunningLink) -> str | None:
        """Returns the reason why the link's present survey must not be declared, if any."""
        measurement = link.measurement
        # A refuted link surveys without a window too, but no declared limit supports that result.
        if not measurement.keys() >= {"window_s", "surveyed_ns", "lowest_ns"}:
            return "no complete survey"
        if link.is_silent:
            return f"its condition is {link.condition}"
        if parent.name not in self.fleet and not parent.third_party:
            return f"{parent.name} has no metrics, so its limits are unknown"
        class_limits = self.declarations.get_class_limits(node, parent)
        keys = self.get_withdrawn_keys(node) | self.get_withdrawn_keys(parent)
        keys |= set(link.list_withdrawn_keys(class_limits))
        # The value to declare is the higher of the survey and the running declaration.
        running_ns = link.limits.get("min_round_trip_ns", 0)
        if "min_round_trip_ns" in keys and abs(measurement["surveyed_ns"] - running_ns) < 1:
            return "its survey rests on a withdrawn min_round_trip_ns"
        if keys := keys - CALIBRATION_KEYS:
            return f"its survey rests on a withdrawn {', '.join(sorted(keys))}"
        return None

    def update_survey(self, node: Node, parent: Node, link: RunningLink) -> str | None:
        """Returns the reason why the link is not commissioned, if any."""
        key, measurement = make_link_key(node, parent), link.measurement
        if key in self.state.suspended_links:
            self.resume_survey(key, link)
        if measurement.get("floor_lowered"):
            self.route_changes.append(
                f"{node.name} to {parent.name}: shorter; min_round_trip_ns was false"
            )
            self.state.remove_link(key)
        elif self.state.get_round_trip_ns(key) is not None:
            if self.verify_record(node, parent, link):
                return None
            self.state.remove_link(key)
        if defect := self.find_survey_defect(node, parent, link):
            return defect
        self.state.remove_link(key)
        self.state.surveyed_round_trips_ns[key] = round(measurement["surveyed_ns"])
        lowest_ns = max(measurement["lowest_ns"], measurement["surveyed_ns"])
        self.state.lowest_round_trips_ns[key] = math.ceil(lowest_ns)
        self.margins_ns.append(lowest_ns - measurement["surveyed_ns"])
        return None

    def update_link(self, node: Node, parent: Node) -> None:
        link = self.find_link(node, parent)
        if "floor_window_s" not in self.plan.classes.get_path_limits(node.get_link(parent)):
            if link and link.measurement.get("floor_lowered"):
                self.route_changes.append(
                    f"{node.name} to {parent.name}: shorter than the min_round_trip_ns of the "
                    f"class {node.get_link(parent)}; correct the class"
                )
            return
        key = make_link_key(node, parent)
        if link:
            defect = self.update_survey(node, parent, link)
        elif node.name not in self.fleet or not self.fleet[node.name].precedes_reload:
            defect = "no metrics"
        else:
            is_recorded = self.state.get_round_trip_ns(key) is not None
            defect = None if is_recorded else "no scrape since its reload"
        self.link_counts[defect is None] += 1
        if defect:
            self.missing_surveys.append(f"{node.name} to {parent.name}: {defect}")
        elif key in self.state.lengthened_links and key not in self.longer_link_keys:
            self.route_changes.append(
                f"{node.name} to {parent.name}: possibly longer; repeat the command when its "
                "survey is complete"
            )

    def update_share(self, nodes: list[Node]) -> tuple[Any, ...]:
        """Returns the changes in a forked process. A link changes only its own records."""
        old_records = self.state.copy_link_records()
        for node, parent in iterate_links(self.plan.inventory, nodes):
            self.update_link(node, parent)
        lists = self.route_changes, self.missing_surveys, self.margins_ns
        changes = self.state.compare_link_records(old_records)
        return changes, self.link_counts, self.longer_link_keys, *lists

    def update_links(self) -> None:
        for result in map_shares(self.update_share, list(self.plan.inventory.values())):
            changes, link_counts, longer_keys, route_changes, missing_surveys, margins_ns = result
            self.state.apply_link_changes(changes)
            self.link_counts += link_counts
            self.longer_link_keys |= longer_keys
            self.route_changes += route_changes
            self.missing_surveys += missing_surveys
            self.margins_ns += margins_ns

    def update_calibration(
        self, node: Node, parent: Node, link: RunningLink, is_verified: bool
    ) -> None:
        """Records the first calibration of a commissioned fixed route that narrows its class."""
        state, key, measurement = self.state, make_link_key(node, parent), link.measurement
        if state.get_round_trip_ns(key) is None or key in state.calibrations:
            return
        limits = self.declarations.get_surveyed_limits(node, parent)
        if measurement["max_asymmetry_ns"] >= limits.get("max_asymmetry_ns", math.inf):
            return
        # The calibration must be of the route of the recorded survey.
        if "floor_window_s" in limits or link.is_surveying or key in self.longer_link_keys:
            return
        # On that route, it holds for any min_round_trip_ns up to the round trip that it assumes.
        assumed_ns = round(measurement.get("assumed_ns", 0))
        if assumed_ns < limits["min_round_trip_ns"]:
            return
        if not is_verified:
            self.unverified_calibration_names.add(node.name)
            return
        # After the removal of its window, a link keeps a longer route's calibration at the declared
        # `assumed_ns`. A queue also raises `lowest_ns`, so only a survey can decide.
        rise_ns = measurement.get("lowest_ns", math.inf) - self.get_lowest_round_trip_ns(key)
        if "window_s" not in measurement and rise_ns > self.compute_tolerance_ns(key):
            state.lengthened_links[key] = True
            self.route_changes.append(
                f"{node.name} to {parent.name}: possibly longer; it gets floor_window_s back, and "
                "its calibration waits for that survey"
            )
            return
        limit_ns = round(measurement["max_asymmetry_ns"]) + 1  # Covers the rounding of both.
        if key not in state.lowest_round_trips_ns:
            # The estimated slack can hide a longer route, so the limit must cover both routes.
            round_trip_ns = measurement["surveyed_ns" if "window_s" in measurement else "lowest_ns"]
            rise_ns = round_trip_ns - state.surveyed_round_trips_ns[key]
            limit_ns += math.ceil(max(0, rise_ns - self.compute_tolerance_ns(key)) / 2)
            if limit_ns > limits.get("max_asymmetry_ns", math.inf):
                return
        state.calibrations[key] = [round(measurement["asymmetry_ns"]), limit_ns]
        state.calibrated_round_trips_ns[key] = assumed_ns
        self.calibration_count += 1

    def has_verified_limits(self, node: Node) -> bool:
        """Returns whether the plan supports every limit and parent that the node runs with."""
        if node.third_party:
            return True
        running = self.fleet.get(node.name)
        if not running or running.precedes_reload or running.has_refuted_link:
            return False
        parents = {
            parent.address: parent for parent in map(self.plan.inventory.__getitem__, node.parents)
        }
        return not self.get_withdrawn_keys(node) and all(
            address in parents
            and not link.list_withdrawn_keys(
                self.declarations.get_path_limits(node, parents[address])
            )
            for address, link in running.links.items()
        )

    def update_calibrations(self) -> None:
        """Skips the nodes whose time can rest on a withdrawn, refuted or unknown limit."""
        inventory = self.plan.inventory
        if not self.state.outdated_calibrations and not any(
            node.follows_reference for node in self.fleet.values()
        ):
            return
        names = [name for name, node in inventory.items() if not self.has_verified_limits(node)]
        unverified_names = collect_descendants(inventory, names)
        for node, parent in iterate_links(inventory):
            if not (link := self.find_link(node, parent)):
                continue
            key, is_verified = make_address_key(node, parent), node.name not in unverified_names
            if key not in self.state.outdated_calibrations:
                if link.has_calibration and self.fleet[node.name].follows_reference:
                    self.update_calibration(node, parent, link, is_verified)
            elif link.has_calibration or (
                key in self.state.disabled_calibrations and not is_verified
            ):
                self.outdated_calibration_names.add(node.name)
                if self.fleet[node.name].follows_reference:
                    self.state.disabled_calibrations[key] = True
            elif is_verified and "max_asymmetry_change_ns" not in link.limits:
                del self.state.outdated_calibrations[key]
                self.state.disabled_calibrations.pop(key, None)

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
        if names := sorted(self.unverified_calibration_names):
            lines.append(
                f"Not recorded: the calibrations of {format_names(names)}. At or above each, a "
                "node has unknown limits, a withdrawn limit or a parent outside the plan."
            )
        if names := sorted(self.outdated_calibration_names):
            lines.append(
                f"The calibrations of {format_names(names)} may rest on a withdrawn limit. A later "
                "commission must find each link reloaded without max_asymmetry_change_ns, which "
                "needs its receiver."
            )
        lines += [f"Changed route: {line}" for line in self.route_changes]
        lines += truncate_lines([f"Not commissioned: {line}" for line in self.missing_surveys])
        return "\n".join(lines)


def report_pending_nodes(view: NetworkView) -> bool:
    """Returns false if a node runs with a withdrawn limit."""
    selector, nodes = StepSelector(view), view.nodes

    def check_nodes(names: list[str]) -> tuple[int, bool]:
        names = [name for name in names if not selector.runs_plan(name)]
        current_names = [
            name for name in names if name in nodes and not nodes[name].precedes_reload
        ]
        return len(names), any(map(selector.has_withdrawn_limit, current_names))

    results = map_shares(check_nodes, view.plan.list_daemon_names())
    print(f"{sum(count for count, _ in results):,} pending for apply.")
    return not any(is_withdrawn for _, is_withdrawn in results)


def commission_fleet(
    plan: Plan, reader: PrometheusReader, accepts_longer_routes: bool
) -> tuple[bool, NetworkView]:
    """Returns whether every link is commissioned and no route has changed, and the nodes' state."""
    fleet = reader.fetch_fleet()
    if not any(node.links for node in fleet.values()):
        raise InputError(
            f"Prometheus at {reader.client.url} has no link of this plan in a recent scrape of "
            f"release 0.7.0 or later; it must scrape {plan.directory}/prometheus/targets.json"
        )
    view = NetworkView(plan)
    view.update_nodes((), fleet, set())
    view.prune_history()
    migrate_records(plan)
    notices = adopt_interfaces(plan, fleet)
    notices += reconcile_records(plan)
    plan.state.premises = plan.state.premises or compute_premises(plan)
    commissioner = Commissioner(plan, fleet, accepts_longer_routes)
    commissioner.update_links()
    refuted_names = {name for name, node in fleet.items() if node.has_refuted_link}
    notices += reconcile_calibrations(plan, refuted_names)
    commissioner.update_calibrations()
    capped = select_capped_surveys(plan.inventory, Router(plan.inventory, commissioner.model))
    plan.state.capped_nodes = dict.fromkeys(
        sorted(plan.inventory[name].address for name in capped.node_names), True
    )
    notices += [capped.format_notice()] if capped.node_names else []
    write_plan(plan)
    print(*notices, commissioner.format_summary(), sep="\n", flush=True)
    needs_attention = (
        commissioner.route_changes
        or commissioner.missing_surveys
        or commissioner.unverified_calibration_names
        or commissioner.outdated_calibration_names
    )
    return not needs_attention, view
