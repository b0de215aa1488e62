"""What each node declares and measures now, and the interface through which that is read."""

import math
from collections.abc import Collection, Iterable
from dataclasses import dataclass, field
from typing import Protocol

from .addresses import ETHERNET_PREFIX
from .classes import Table
from .config_digest import ConfigDigest
from .declarations import PATH_LIMIT_KEYS, Declarations, list_withdrawn_keys
from .inventory import Node
from .limit_edits import NODE_LIMIT_KEYS, list_withdrawn_path_keys
from .prometheus_api import Labels
from .scrapes import get_source_address

# A link that had one of these at the last scrape can be what locks its node now.
MEASURING_CONDITIONS = ("usable", "bound_over_budget", "checking_frequency")
# With these, a link's round trips can be of any age.
SILENT_CONDITIONS = ("no_response", "denied")

# The first of these must precede the second, which names a link only by the parent's name.
DECLARATION_METRICS = {
    "links": "synctree_source_info",
    "path_limits": "synctree_source_limits_info",
    "node_limits": "synctree_limits_info",
    "digest": "synctree_config_info",
}
NODE_METRICS = {
    "state": "synctree_state",
    "role": "synctree_info",
    "reference_active": "synctree_local_reference_active",
    "key_id": "synctree_active_key_id",
    "revocation_id": "synctree_revocation_id",
    "authentication": "synctree_authentication_info",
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
NUMERIC_NODE_LIMIT_KEYS = [key for keys in NODE_LIMIT_KEYS.values() for key in keys]

# The keys of the metrics above that have a value.
Measurement = dict[str, float]
# A key of the metrics above, with the labels and the value of one series.
Sample = tuple[str, Labels, float]


class PositionalRecord:
    """Pickles a dataclass with slots as a call of its constructor, which loads faster."""

    __slots__: tuple[str, ...] = ()

    def __reduce__(self) -> tuple[type, tuple[object, ...]]:
        return type(self), tuple([getattr(self, name) for name in self.__slots__])


@dataclass(slots=True)
class RunningLink(PositionalRecord):
    parent_name: str
    condition: str
    limits: Table = field(default_factory=dict)
    # `port`, `interface` and `short_exchange`, where they differ from LINK_OPTION_DEFAULTS.
    options: Table = field(default_factory=dict)
    has_unknown_options: bool = False  # On a daemon of 0.7.0, after an interrupted change.
    measurement: Measurement = field(default_factory=dict)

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

    def can_give_lock(self, phase_budget_ns: float) -> bool:
        # A relay may follow its ring peer once that has left it.
        is_usable = self.condition in ("usable", "loop_rule")
        return is_usable and self.measurement.get("bound_ns", math.inf) <= phase_budget_ns

    def supports_round_trip(self, round_trip_ns: float) -> bool:
        """Returns whether the link has measured, and found nothing below `round_trip_ns`."""
        is_measured = not self.is_surveying and not self.is_silent
        return is_measured and self.measurement.get("lowest_ns", -1) >= round_trip_ns

    def list_withdrawn_keys(self, planned_limits: Table) -> list[str]:
        """Returns the running path limits that `planned_limits` no longer supports."""
        return list_withdrawn_path_keys(self.limits, planned_limits)


@dataclass(slots=True)
class RunningNode(PositionalRecord):
    address: str  # For PTP. It differs from the planned one until the node has moved.
    time_s: float  # The state is of this time or later.
    precedes_reload: bool = False  # `apply` has changed the node since.
    role: str | None = None
    authentication_mode: str = "off"
    limits: Table = field(default_factory=dict)
    # Release 0.7.0 exports none of these three.
    domain: int | None = None
    port: int | None = None
    digest: ConfigDigest | None = None
    measurement: Measurement = field(default_factory=dict)
    links: dict[str, RunningLink] = field(default_factory=dict)  # By the parent's address.

    @property
    def is_locked(self) -> bool:
        return self.measurement.get("state") == 1

    @property
    def follows_reference(self) -> bool:
        return self.measurement.get("reference_active") == 1

    @property
    def has_refuted_link(self) -> bool:
        return any(link.measurement.get("floor_lowered") for link in self.links.values())

    @property
    def is_acquiring(self) -> bool:
        return any(link.is_acquiring for link in self.links.values())

    def list_withdrawn_keys(self, node: Node, declarations: Declarations) -> list[str]:
        """Returns the running limits, other than path limits, that the plan no longer supports."""
        limits = self.limits.copy()
        # Hardware timestamps measure the shorter round trip, which holds for software ones too.
        if limits["timestamping"] == "hardware":
            del limits["timestamping"]
        return list_withdrawn_keys(limits, declarations.get_node_limits(node))


# By name.
RunningFleet = dict[str, RunningNode]


class NodeReader(Protocol):
    def read_nodes(
        self, names: Collection[str], min_time_s: float
    ) -> tuple[RunningFleet, set[str]]:
        """Returns the nodes whose state of `min_time_s` or later is known, and the stopped ones.

        A node counts as stopped only if its host reports that no daemon listens.
        """


LINK_OPTION_DEFAULTS = {"port": 319, "interface": "", "short_exchange": True}


def extract_link_options(table: Table) -> Table:
    defaults = LINK_OPTION_DEFAULTS.items()
    return {key: table[key] for key, default in defaults if table.get(key, default) != default}


def parse_numbers(labels: Labels, keys: Iterable[str]) -> Table:
    return {key: float(labels[key]) for key in keys if key in labels}


def add_node_sample(node: RunningNode, key: str, labels: Labels) -> None:
    # Prometheus drops an empty label.
    if key == "role":
        node.role = labels.get("role")
    elif key == "authentication":
        node.authentication_mode = labels["authentication"]
    elif key == "digest":
        texts = [labels.get(name, "") for name in ConfigDigest._fields]
        node.digest = ConfigDigest._make([*texts[:-1], int(texts[-1] or 0)])
    else:
        # A node can keep its management address while it moves to another one for PTP.
        if labels.get("address", "::") not in ("::", "0.0.0.0"):
            node.address = labels["address"]
        if "domain" in labels:
            node.domain, node.port = int(labels["domain"]), int(labels["port"])
        node.limits = parse_numbers(labels, NUMERIC_NODE_LIMIT_KEYS)
        node.limits |= {name: labels.get(name, "") for name in ("timestamping", "interface")}
        node.limits["max_timestamp_error_ns"] = math.ceil(node.limits["max_timestamp_error_ns"])


def parse_node(address: str, time_s: float, samples: Iterable[Sample]) -> RunningNode | None:
    """Returns None if the samples are incomplete, as those of a release before 0.7.0."""
    node, links = RunningNode(address, time_s), {}
    for key, labels, value in samples:
        if key == "links":
            link = links[labels["name"]] = RunningLink(labels["name"], labels["condition"])
            node.links[get_source_address(labels)] = link
            if not (endpoint := labels["address"]).startswith(ETHERNET_PREFIX):
                link.options = extract_link_options({"port": int(endpoint.rpartition(":")[2])})
        elif key in ("role", "authentication", "digest", "node_limits"):
            add_node_sample(node, key, labels)
        elif key == "path_limits":
            if owner_link := links.get(labels["name"]):
                owner_link.limits = parse_numbers(labels, PATH_LIMIT_KEYS)
                has_short_exchange = labels.get("short_exchange") != "false"
                options = {
                    "interface": labels.get("interface", ""),
                    "short_exchange": has_short_exchange,
                }
                owner_link.options |= extract_link_options(options)
        elif owner := links.get(labels["name"]) if "name" in labels else node:
            owner.measurement[key] = round(value * 1e9, 3) if key.endswith("_ns") else value
    for link in links.values():
        # A capped survey shows no longer route, so the link counts as one without a window.
        if "cooling_allowance_ns" in link.limits:
            link.measurement.pop("window_s", None)
            link.measurement.pop("surveyed_ns", None)
    is_complete = "state" in node.measurement and all(link.limits for link in links.values())
    return node if is_complete and node.limits else None
