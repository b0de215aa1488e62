"""Selects the parents and path limits of a running node's next configuration.

A step never discards every link that gives the lock, and never declares a measurement that the
link cannot confirm.
"""

import math
from collections.abc import Callable, Iterable

from .addresses import ETHERNET_PREFIX
from .classes import Table
from .commissioning_state import make_link_key
from .declarations import DEFAULT_PATH_LIMITS, PATH_LIMIT_KEYS
from .inventory import MAX_PARENT_COUNT, Node
from .network_view import NetworkView
from .node_config import ConfigBuilder
from .running_fleet import (
    LINK_OPTION_DEFAULTS,
    MEASURING_CONDITIONS,
    RunningLink,
    extract_link_options,
)

# A node leaves a usable parent once this many planned ones, or all of them, are usable.
REDUNDANT_PARENT_COUNT = 2


def extract_limits(table: Table) -> Table:
    return DEFAULT_PATH_LIMITS | {key: table[key] for key in PATH_LIMIT_KEYS if key in table}


def restarts_link(link: RunningLink, table: Table) -> bool:
    """Returns whether a reload discards the link's measurements; see docs/configuration.md."""
    old, new = link.limits, extract_limits(table)
    changed_keys = {key for key in old.keys() | new.keys() if old.get(key) != new.get(key)}
    if not link.measurement.get("floor_lowered"):
        if new.get("min_round_trip_ns", -1) >= old.get("min_round_trip_ns", -1):
            changed_keys.discard("min_round_trip_ns")
        if "floor_window_s" not in old.keys() & new.keys():
            changed_keys.discard("floor_window_s")
        changed_keys.discard("cooling_allowance_ns")
        key = "max_round_trip_change_ns"
        if new.get(key, math.inf) <= old.get(key, math.inf):
            changed_keys.discard(key)
    changes_options = link.has_unknown_options or link.options != extract_link_options(table)
    return bool(changed_keys) or changes_options


def build_running_table(address: str, link: RunningLink, planned_table: Table) -> Table:
    """Returns the `[[parent]]` table with which a reload keeps the link as it is."""
    keys = (*PATH_LIMIT_KEYS, *LINK_OPTION_DEFAULTS)
    settings = {key: value for key, value in planned_table.items() if key not in keys}
    limits = dict(link.limits.items() - DEFAULT_PATH_LIMITS.items())
    limits = {key: limits[key] for key in PATH_LIMIT_KEYS if key in limits}
    return {"name": link.parent_name, "address": address} | settings | limits | link.options


class LinkStep:
    def __init__(self, builder: ConfigBuilder, view: NetworkView, node: Node) -> None:
        self.builder, self.declarations, self.view, self.node = (
            builder,
            builder.declarations,
            view,
            node,
        )
        self.running = view.nodes.get(node.name)
        self.links = self.running.links if self.running else {}
        self.follows_reference = bool(self.running and self.running.follows_reference)
        # Both by the parent's address.
        self.parents = {view.inventory[name].address: view.inventory[name] for name in node.parents}
        self.tables: dict[str, Table] = {}
        self.deferrals: list[str] = []
        self.awaits_link = False  # A deferral ends once a link has locked or surveyed.

    def add_deferral(self, text: str, awaits_link: bool = False) -> None:
        self.deferrals.append(text)
        self.awaits_link |= awaits_link

    def select_verified_limits(self, parent: Node) -> Table:
        """Omits a survey that the link cannot confirm, and a calibration without the receiver."""
        node, link = self.node, self.links.get(parent.address)
        planned, running = (
            self.declarations.get_path_limits(node, parent),
            link.limits if link else {},
        )
        class_limits = self.declarations.get_class_limits(node, parent)
        surveyed_limits = self.declarations.get_surveyed_limits(node, parent)
        planned_ns, *known_values_ns = (
            limits.get("min_round_trip_ns", 0) for limits in (planned, running, class_limits)
        )
        if planned_ns > max(known_values_ns) and not (
            link and link.supports_round_trip(planned_ns)
        ):
            self.add_deferral(
                f"its link to {parent.name} has not confirmed the recorded survey", True
            )
            return running if link and not link.list_withdrawn_keys(planned) else class_limits
        if planned != surveyed_limits and not self.follows_reference:
            keys = ("delay_asymmetry_ns", "max_asymmetry_ns", "max_asymmetry_change_ns")
            if any(running.get(key) != extract_limits(planned).get(key) for key in keys):
                self.add_deferral(
                    f"the calibration of its link to {parent.name} needs its receiver"
                )
                return surveyed_limits
        return planned

    def keep_running_port(self, parent: Node) -> None:
        table, running = self.tables[parent.address], self.view.nodes.get(parent.name)
        if running and running.port not in (None, table.get("port", LINK_OPTION_DEFAULTS["port"])):
            table.pop("port", None)
            table |= extract_link_options({"port": running.port})
            self.add_deferral(f"{parent.name} does not listen on its planned port yet")

    def add_planned_links(self, is_admitted: Callable[[Node], bool]) -> None:
        for address, parent in self.parents.items():
            if address in self.links or is_admitted(parent):
                limits = self.select_verified_limits(parent)
                self.tables[address] = self.builder.build_parent_table(self.node, parent, limits)
                self.keep_running_port(parent)
            else:
                self.add_deferral(f"{parent.name} does not admit it yet")

    def list_restarted_addresses(self) -> list[str]:
        """Returns the running links that the step restarts or removes."""
        return [
            address
            for address, link in self.links.items()
            if address not in self.tables or restarts_link(link, self.tables[address])
        ]

    def has_usable_path(self, addresses: Iterable[str]) -> bool:
        return self.view.has_usable_path(self.node.name, addresses, self.node.name)

    def retain_link(self, address: str) -> None:
        link = self.links[address]
        table = build_running_table(address, link, self.tables.get(address, {}))
        if address not in self.tables and link.parent_name in self.node.parents:
            del table["name"]  # A planned parent at another address has that name.
        self.tables[address] = table
        self.add_deferral(f"it keeps its link to {link.parent_name} until another is usable", True)

    def retain_unplanned_links(self) -> None:
        """Keeps the node's redundancy during a move, and a node without a planned link alive."""
        restarts = self.list_restarted_addresses()
        usable_count = sum(
            address in self.links
            and address not in restarts
            and self.view.has_lock_from(self.node.name, address)
            for address in self.tables
        )
        missing_count = min(REDUNDANT_PARENT_COUNT, len(self.parents)) - usable_count
        if missing_count <= 0 and restarts:
            missing_count = int(not self.has_usable_path(self.tables.keys() - restarts))
        for address, link in self.links.items():
            has_room = len(self.tables) < MAX_PARENT_COUNT - bool(self.node.gnss_error_ns)
            is_retainable = address not in self.parents and not address.startswith(ETHERNET_PREFIX)
            if is_retainable and missing_count > 0 and has_room:
                if link.condition in (*MEASURING_CONDITIONS, "loop_rule") or not self.tables:
                    self.retain_link(address)
                    missing_count -= 1

    def retain_last_usable_link(self) -> None:
        """Keeps one link as it is, if the other links can replace it afterwards."""
        restarts = self.list_restarted_addresses()
        others = [address for address in self.tables if address not in restarts]
        candidates = [
            address
            for address in restarts
            if address in self.tables
            and self.links[address].condition in MEASURING_CONDITIONS
            and not self.links[address].has_unknown_options
            and not self.declarations.has_changed_interface(self.node, self.parents[address])
        ]
        if not candidates or self.follows_reference or self.has_usable_path(others):
            return
        best_address = min(
            candidates,
            key=lambda address: (
                not self.has_usable_path([address]),
                self.links[address].measurement.get("bound_ns", math.inf),
            ),
        )
        other_names = map(self.view.server_names.get, self.tables.keys() - {best_address})
        if self.view.has_configured_path(other_names, self.node.name):
            self.retain_link(best_address)

    def corrects_limit(self, address: str) -> bool:
        """Returns whether the link's bound can be false until it has its planned limits."""
        link, parent = self.links[address], self.parents[address]
        keys = set(link.list_withdrawn_keys(self.declarations.get_path_limits(self.node, parent)))
        surveys_ns = self.declarations.state.surveyed_round_trips_ns
        surveyed_ns = surveys_ns.get(make_link_key(self.node, parent), 0)
        # The daemon does not use a refuted minimum. Below a survey, only the allowance changes.
        if (
            link.measurement.get("floor_lowered")
            or link.limits.get("min_round_trip_ns", 0) < surveyed_ns
        ):
            keys.discard("min_round_trip_ns")
        return bool(keys)
