"""The `[settings]` of the classes file: daemon keys for a role, a class or a single node."""

import re
from dataclasses import dataclass, field
from typing import Any

from .files import InputError

Table = dict[str, Any]

ROLES = ("grandmaster", "relay", "radio")
DEFAULT_DOMAIN = 44
SCOPES = ("oscillator", "link", "node")
# The keys that the plan derives, with the input that sets each.
DERIVED_KEYS = {
    "role": "the column role",
    "limits_edit_time_ms": "the edits of the limits",
    "network.address": "the column address",
    "neighbor": "the column neighbors",
    "parent.name": "the column parents",
    "parent.address": "the column parents",
    "parent.port": "the parent's network.port",
    "parent.ingress_latency_ns": "the parent's third_party.ethernet_port",
    "parent.egress_latency_ns": "the parent's third_party.ethernet_port",
    "third_party.ethernet_port.interface": "the columns parent_interface and client_interface",
    "third_party.ethernet_port.role": "the column role",
    "third_party.ethernet_port.authentication": "third_party.authentication",
    "authentication.spp": "sa.cfg, whose association 0 is used",
    "authentication.active_key_id": "plan --active-key-id",
} | {
    f"parent.{key}": "`declared` of the link class, which the column link names for each parent"
    for key in (
        *("max_asymmetry_ns", "max_asymmetry_change_ns", "delay_asymmetry_ns", "floor_window_s"),
        *("min_round_trip_ns", "max_round_trip_change_ns", "max_correction_error_ppm"),
        "cooling_allowance_ns",
    )
}
# The keys that the plan computes with, before synctreed has validated them.
KEY_TYPES: dict[str, tuple[type, ...]] = {
    **dict.fromkeys(
        ("network", "oscillator", "parent", "parents", "reference", "server", "authentication"),
        (dict,),
    ),
    **dict.fromkeys(("metrics", "output", "paths", "third_party", "parent.third_party"), (dict,)),
    **dict.fromkeys(("domain", "network.port", "metrics.port", "server.max_clients"), (int,)),
    "third_party.authentication": (bool, dict),
    "third_party.probe": (bool,),
    "third_party.ethernet_port": (dict,),
    **dict.fromkeys(("network.interface", "network.timestamping"), (str,)),
    **dict.fromkeys(("server.allowed_networks", "server.relay_networks"), (list,)),
    **dict.fromkeys(
        (
            *("phase_budget_ns", "rate_hz", "network.max_timestamp_error_ns"),
            *("oscillator.max_offset_ppb", "oscillator.max_drift_ppb_per_s"),
            "third_party.phase_budget_ns",
            *("oscillator.max_wander_ppb", "reference.max_error_ns", "reference.max_steering_ppb"),
        ),
        (int, float),
    ),
}
TYPE_NAMES = {dict: "a table", int: "an integer", float: "a number", str: "a string"}
TYPE_NAMES |= {list: "an array", bool: "true or false"}
THIRD_PARTY_KEYS = (
    *("authentication", "timescale", "holdover_budget_ns"),
    *("phase_budget_ns", "probe", "ethernet_port"),
)


def merge_tables(base: Table, overrides: Table) -> Table:
    """Changes neither argument."""
    result = base.copy()
    for key, value in overrides.items():
        is_nested = isinstance(value, dict) and isinstance(result.get(key), dict)
        result[key] = merge_tables(result[key], value) if is_nested else value
    return result


def check_value(value: object, path: str, location: str) -> None:
    """`path` is the daemon's dotted key, and `location` the key in the classes file."""
    if path in DERIVED_KEYS:
        raise ValueError(f"{location} cannot be set; it follows from {DERIVED_KEYS[path]}")
    if (path, value) == ("ethernet_port[].role", "client"):
        raise ValueError(
            f'{location} cannot be "client"; it follows from the column client_interface'
        )
    if path in KEY_TYPES and type(value) not in KEY_TYPES[path]:
        raise ValueError(f"{location} must be {TYPE_NAMES[KEY_TYPES[path][-1]]}, got {value!r}")
    if path.startswith("third_party.") and path.split(".")[1] not in THIRD_PARTY_KEYS:
        raise ValueError(f"{location} is unknown; expected {', '.join(THIRD_PARTY_KEYS)}")
    if isinstance(value, (int, float)) and not abs(value) < 1e15:
        raise ValueError(f"{location} must be a number below 1e15, got {value}")
    if isinstance(value, dict):
        for key, member in value.items():
            if path != "parents" and not re.fullmatch(r"\w+", key, re.ASCII):
                raise ValueError(f"{location} has {key!r}, which is no key of synctreed")
            member_path = "parent" if path == "parents" else f"{path}.{key}".lstrip(".")
            check_value(member, member_path, f"{location}.{key}")
    elif isinstance(value, list):
        for element in value:
            check_value(element, f"{path}[]", location)
    elif not isinstance(value, (str, int, float)):
        raise ValueError(f"{location} must not be a date or time, got {value}")


def check_settings(document: Table, source_name: object) -> None:
    """Checks the layout of `settings`. synctreed checks the keys, in each node's configuration."""

    def get_table(value: object, location: str) -> Table:
        if not isinstance(value, dict):
            raise ValueError(f"{location} must be a table, got {value!r}")
        return value

    try:
        for scope, value in get_table(document.get("settings", {}), "settings").items():
            location = f"settings.{scope}"
            if scope not in ROLES + SCOPES:
                raise ValueError(f"{location} is unknown; expected {', '.join(ROLES + SCOPES)}")
            tables = {location: value}
            if scope in SCOPES:
                tables = {f"{location}.{name}": value[name] for name in get_table(value, location)}
                if scope != "node" and (names := value.keys() - document[scope].keys()):
                    raise ValueError(f"{location}.{min(names)} names no {scope} class")
            for location, table in tables.items():
                check_value(get_table(table, location), "", location)
                if scope == "grandmaster" and "parent" in table:
                    raise ValueError(
                        f"{location}.parent is not allowed; a grandmaster has no parents"
                    )
                if scope != "node" and (keys := table.keys() & {"parents", "clock_identity"}):
                    raise ValueError(f"{location}.{min(keys)} is only allowed in settings.node")
    except ValueError as error:
        raise InputError(f"{source_name}: {error}") from None


@dataclass(eq=False)
class NodeSettings:
    """The merged settings of the nodes that share a role and classes."""

    table: Table = field(default_factory=dict)  # Without `parent` and `parents`.
    parent_tables: dict[str, Table] = field(default_factory=dict)  # By link class.
    named_parent_tables: dict[str, Table] = field(default_factory=dict)
    third_party: Table = field(default_factory=dict)  # Applies only to a third party's row.

    def __post_init__(self) -> None:
        self.domain = self.table.get("domain", DEFAULT_DOMAIN)
        self.is_empty = not any(
            [self.table, *self.parent_tables.values(), self.named_parent_tables]
        )
        # Equal for settings that give the same predicted bound.
        self.budget_key = repr(
            [self.table.get(key) for key in ("rate_hz", "oscillator", "reference")]
            + [self.get_value("network", key) for key in ("timestamping", "max_timestamp_error_ns")]
        )

    def get_value(self, table_name: str, key: str, default: Any = None) -> Any:
        table = self.table.get(table_name)
        return table.get(key, default) if table else default

    def get_parent_table(self, link_class: str, parent_name: str) -> Table:
        table = self.parent_tables.get(link_class, {})
        named_table = self.named_parent_tables.get(parent_name)
        return merge_tables(table, named_table) if named_table else table


def resolve_settings(
    settings: Table, role: str, oscillator: str, links: tuple[str, ...], name: str | None
) -> NodeSettings:
    """A node's table overrides its link classes', its oscillator class's and its role's."""
    scoped_tables: list[tuple[str | None, Table | None]] = [(None, settings.get(role))]
    scoped_tables.append((None, settings.get("oscillator", {}).get(oscillator)))
    scoped_tables += [(link, settings.get("link", {}).get(link)) for link in reversed(links)]
    scoped_tables.append((None, settings.get("node", {}).get(name)))
    merged: Table = {}
    parent_tables: dict[str, Table] = {link: {} for link in links}
    for scope_link, table in scoped_tables:
        merged = merge_tables(merged, table or {})
        parent_table = merged.pop("parent", {})
        for link in [scope_link] if scope_link else links:
            parent_tables[link] = merge_tables(parent_tables[link], parent_table)
    named_parent_tables = merged.pop("parents", {})
    third_party = merged.pop("third_party", {})
    return NodeSettings(merged, parent_tables, named_parent_tables, third_party)
