"""Compares a node's running declarations with the planned ones, and selects its next reload."""

import hashlib
import json
import math
from dataclasses import dataclass, field

from .classes import Table
from .commissioning_state import make_address_key, make_link_key
from .declarations import DEFAULT_PATH_LIMITS, Declarations, disable_calibration
from .inventory import Node
from .running_fleet import MEASURING_CONDITIONS, RunningLink, RunningNode


@dataclass
class ReloadStep:
    path_limits: dict[str, Table] | None  # To install, by parent name. None defers the reload.
    deferral: str | None = None  # Why the node will not have its planned configuration yet.
    is_withdrawal: bool = False  # The node runs with a limit that the plan has withdrawn.
    restarts_link: bool = False
    restart_keys: list[str] = field(default_factory=list)  # A reload cannot change these.
    retained_clients: list[Node] = field(default_factory=list)  # To allow beyond the plan.
    network_limits: Table | None = None  # The running ones, to keep instead of the planned ones.
    may_lose_lock: bool = False
    corrects_limit: bool = False  # Until this step, the node's bound can be false.


def compute_digest(declarations: Declarations, node: Node, path_limits: dict[str, Table]) -> str:
    text = json.dumps([declarations.get_node_limits(node), path_limits], sort_keys=True)
    return hashlib.sha256(text.encode()).hexdigest()[:16]


def has_limits(link: RunningLink, limits: Table) -> bool:
    return link.get_limits(limits) == DEFAULT_PATH_LIMITS | limits


def restarts_link(link: RunningLink, new_limits: Table) -> bool:
    """Returns whether a reload discards the link's measurements; see docs/configuration.md."""
    old, new = link.get_limits(new_limits), DEFAULT_PATH_LIMITS | new_limits
    changed_keys = {key for key in old.keys() | new.keys() if old.get(key) != new.get(key)}
    if link.measurement.get("floor_lowered"):
        return bool(changed_keys)
    if new.get("min_round_trip_ns", -1) >= old.get("min_round_trip_ns", -1):
        changed_keys.discard("min_round_trip_ns")
    if "floor_window_s" not in old.keys() & new.keys():
        changed_keys.discard("floor_window_s")
    return bool(changed_keys)


class StepSelector:
    def __init__(self, declarations: Declarations, node: Node, running: RunningNode) -> None:
        self.declarations, self.node, self.running = declarations, node, running
        self.parents = {name: declarations.inventory[name] for name in node.parents}
        self.links = {
            name: running.links[parent.address]
            for name, parent in self.parents.items()
            if parent.address in running.links
        }
        self.removes_parent = len(self.links) < len(running.links)
        self.path_limits = declarations.get_parent_limits(node)
        self.deferral: str | None = None

    def was_applied(self) -> bool:
        _, digest = self.declarations.state.applied_configs.get(self.node.address, (0, ""))
        return digest == compute_digest(self.declarations, self.node, self.path_limits)

    def needs_reload(self) -> bool:
        # If the node does not export its limits, only an --apply can confirm them.
        return self.has_outdated_limits() or (
            self.running.limits is None and not self.was_applied()
        )

    def has_outdated_limits(self) -> bool:
        """Returns whether the metrics or the records show declarations other than the planned."""
        if len(self.links) < len(self.parents) or self.removes_parent:
            return True
        if self.running.list_withdrawn_keys(self.node, self.declarations):
            return True
        for name, link in self.links.items():
            if link.parent_name != name or not has_limits(link, self.path_limits[name]):
                return True
        if self.running.limits is not None:
            return False
        # The node can run with a survey that an earlier `commission` has declared.
        state = self.declarations.state
        keys = {make_link_key(self.node, parent) for parent in self.parents.values()}
        is_recorded = any(key in state.surveyed_round_trips_ns for key in keys)
        return (
            is_recorded or self.node.address in state.applied_configs
        ) and not self.was_applied()

    def can_give_lock(self, link: RunningLink) -> bool:
        bound_ns = link.measurement.get("bound_ns", math.inf)
        return link.condition == "usable" and bound_ns <= self.declarations.classes.phase_budget_ns

    def find_conflict(self) -> str | None:
        """Returns the reason why the planned configuration would disconnect the node, if any."""
        planned_mode = "enforced" if self.declarations.classes.document["authentication"] else "off"
        if self.running.authentication_mode != planned_mode:
            return (
                f"its authentication is {self.running.authentication_mode} and that of the plan is "
                f"{planned_mode}; change the mode of the whole tree yourself first"
            )
        planned_key_id = self.declarations.state.active_key_id
        key_id = self.running.measurement.get("key_id", planned_key_id)
        if key_id != planned_key_id:
            return (
                f"it signs with key {key_id:.0f} and the plan with key {planned_key_id}; update "
                "sa.cfg and run plan --active-key-id, or install its configuration yourself"
            )
        usable_links = [link for link in self.running.links.values() if link.condition == "usable"]
        if usable_links and not any(link in usable_links for link in self.links.values()):
            return "it can use only parents outside the plan; install its configuration yourself"
        return None

    def defer_unverified_limits(self, name: str, link: RunningLink | None) -> None:
        """Omits a survey that the link cannot confirm, and a calibration without the receiver."""
        planned = self.path_limits[name]
        running = (link.limits if link else None) or {}
        class_limits = self.declarations.get_class_limits(self.node, self.parents[name])
        surveyed_limits = self.declarations.get_surveyed_limits(self.node, self.parents[name])
        planned_ns, *known_values_ns = (
            limits.get("min_round_trip_ns", 0) for limits in (planned, running, class_limits)
        )
        if planned_ns > max(known_values_ns) and not (
            link and link.supports_round_trip(planned_ns)
        ):
            is_valid = link and running and not link.list_withdrawn_keys(planned)
            self.path_limits[name] = running if is_valid else class_limits
            self.deferral = f"its link to {name} has not confirmed the recorded survey"
        elif planned != surveyed_limits and not self.running.follows_reference:
            keys = ("delay_asymmetry_ns", "max_asymmetry_ns")
            if any(running.get(key) != planned[key] for key in keys):
                self.path_limits[name] = surveyed_limits
                self.deferral = f"the calibration of its link to {name} needs its receiver"

    def list_outdated_calibrations(self) -> list[str]:
        keys = self.declarations.state.outdated_calibrations
        return [
            name
            for name, link in self.links.items()
            if link.has_calibration and make_address_key(self.node, self.parents[name]) in keys
        ]

    def discard_calibration(self, name: str) -> None:
        self.deferral = (
            f"its calibration of the link to {name} may rest on a withdrawn limit; the next "
            "commission must find it reloaded without max_asymmetry_change_ns"
        )
        if self.running.follows_reference:
            self.path_limits[name] = disable_calibration(self.path_limits[name])
        else:
            self.deferral += ", which needs its receiver"

    def list_restarts(self) -> list[str]:
        links = self.links.items()
        return [name for name, link in links if restarts_link(link, self.path_limits[name])]

    def select_retained_link(self) -> str | None:
        """Returns a usable link to keep as it is, if the other links can replace it afterwards."""
        restarts = self.list_restarts()
        others = [link for name, link in self.links.items() if name not in restarts]
        usable_names = [
            name
            for name in restarts
            if self.links[name].condition in MEASURING_CONDITIONS
            and not self.declarations.has_changed_interface(self.node, self.parents[name])
        ]
        if not usable_names or self.running.follows_reference:
            return None
        if any(map(self.can_give_lock, others)):
            return None
        if len(restarts) > 1 or any(link.is_acquiring for link in others):
            return min(
                usable_names,
                key=lambda name: (
                    not self.links[name].shows_declaration,
                    self.links[name].measurement.get("bound_ns", math.inf),
                ),
            )
        return None

    def corrects_path_limit(self, name: str) -> bool:
        link = self.links[name]
        keys = set(link.list_withdrawn_keys(self.path_limits[name]))
        running_ns = link.get_limits(self.path_limits[name]).get("min_round_trip_ns", 0)
        surveyed_ns = self.declarations.state.surveyed_round_trips_ns.get(
            make_link_key(self.node, self.parents[name]), 0
        )
        # The daemon does not use a refuted minimum. Below a survey, only the allowance changes.
        if link.measurement.get("floor_lowered") or running_ns < surveyed_ns:
            keys.discard("min_round_trip_ns")
        return bool(keys)

    def select_step(self) -> ReloadStep | None:
        """Returns None if the node runs with its planned declarations."""
        if self.running.precedes_reload:
            return None if self.was_applied() else ReloadStep(None, "no scrape since its reload")
        if not self.needs_reload() and not self.list_outdated_calibrations():
            return None
        withdrawn_keys = self.running.list_withdrawn_keys(self.node, self.declarations)
        revokes_time = self.removes_parent or bool(withdrawn_keys)
        is_withdrawal = revokes_time or self.running.has_refuted_link
        is_withdrawal |= any(
            link.list_withdrawn_keys(self.path_limits[name]) for name, link in self.links.items()
        )
        is_withdrawal |= bool(self.list_outdated_calibrations())
        if conflict := self.find_conflict():
            return ReloadStep(None, conflict, is_withdrawal)
        for name in self.parents:
            self.defer_unverified_limits(name, self.links.get(name))
        for name in self.list_outdated_calibrations():
            self.discard_calibration(name)
        # A node that does not export its limits may already have the omitted ones.
        if self.deferral and self.running.limits is None and not is_withdrawal:
            return ReloadStep(None, self.deferral)
        restart_keys = self.running.list_restart_keys(self.node, self.declarations)
        # No link keeps the lock across a restart of the daemon.
        if not restart_keys and (retained_name := self.select_retained_link()):
            link = self.links[retained_name]
            if not link.shows_declaration:
                deferral = (
                    "it does not export the refuted limits, so its links would restart "
                    "together; upgrade its synctreed, or install its configuration yourself"
                )
                return ReloadStep(None, deferral, is_withdrawal)
            self.path_limits[retained_name] = link.get_limits(self.path_limits[retained_name])
            self.deferral = (
                f"its link to {retained_name} keeps the lock until another link is usable"
            )
        path_limits = self.path_limits if self.needs_reload() else None
        has_restart = revokes_time or bool(restart_keys or self.list_restarts())
        step = ReloadStep(path_limits, self.deferral, is_withdrawal, has_restart, restart_keys)
        restarts_measuring_link = any(
            self.links[name].condition in MEASURING_CONDITIONS for name in self.list_restarts()
        )
        step.may_lose_lock = revokes_time or bool(restart_keys) or restarts_measuring_link
        step.corrects_limit = any(key.startswith("max_") for key in withdrawn_keys) or any(
            map(self.corrects_path_limit, self.links)
        )
        return step
