"""commissioning.json: the measurements and options that a later `plan` keeps."""

import contextlib
import json
import math
import os
import re
from collections.abc import MutableMapping
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from .addresses import parse_address
from .classes import Table
from .files import InputError
from .inventory import Node
from .packed_premises import pack_premises, unpack_premises
from .transaction import Transaction, get_committed_path

STATE_NAME = "commissioning.json"
STATE_VERSION = 4
# The start of the file, as `write_file` formats it.
OPTIONS_PATTERN = re.compile(
    rb'{\n "version": %d,\n "cooling_kelvin": (\d{1,3}),\n "active_key_id": (\d+),' % STATE_VERSION
)
TEXT_PREMISE_KEYS = ("name", "timestamping", "interface", "ethernet_link")
# The members that `remove_link` clears.
LINK_RECORD_NAMES = """calibrations calibrated_round_trips_ns surveyed_round_trips_ns
lowest_round_trips_ns suspended_links survey_premises lengthened_links""".split()

# For each of those: the removed keys, and the new values.
LinkChanges = dict[str, tuple[set[str], Table]]


@dataclass
class CommissioningState:
    # A file without this key has version 1, and no premises.
    version: int = STATE_VERSION
    cooling_kelvin: float = 20
    active_key_id: int = 1

    # By `make_link_key`.
    surveyed_round_trips_ns: dict[str, int] = field(default_factory=dict)
    # The lowest measured round trip at the time of the survey.
    lowest_round_trips_ns: dict[str, int] = field(default_factory=dict)
    # `delay_asymmetry_ns` and `max_asymmetry_ns`.
    calibrations: dict[str, list[int]] = field(default_factory=dict)
    # The highest `min_round_trip_ns` for which the calibration holds.
    calibrated_round_trips_ns: dict[str, float] = field(default_factory=dict)
    # Surveys that are kept but not declared, with the premises of their node and their parent.
    suspended_links: dict[str, list[Table]] = field(default_factory=dict)
    # The same premises of each declared survey that was made under looser limits than the plan's.
    survey_premises: dict[str, list[Table]] = field(default_factory=dict)
    # Since version 3. Each link that a calibration can rest on, with its survey less cooling, or 0.
    upstream_round_trips_ns: dict[str, float] = field(default_factory=dict)
    # Each link that may be on a longer route. It has `floor_window_s` until a survey excludes it.
    lengthened_links: dict[str, bool] = field(default_factory=dict)
    # The addresses of each link on which the daemon may hold a calibration from a withdrawn limit.
    outdated_calibrations: dict[str, bool] = field(default_factory=dict)
    # Since version 4. Those of them that lack max_asymmetry_change_ns, which discards it.
    disabled_calibrations: dict[str, bool] = field(default_factory=dict)

    # By address. The premises under which every other record holds.
    premises: MutableMapping[str, Table] = field(default_factory=dict)
    # Since version 4. The nodes whose commissioned links keep a capped survey.
    capped_nodes: dict[str, bool] = field(default_factory=dict)
    # When `apply` last changed the node. A scrape from before then is outdated.
    install_times_s: dict[str, float] = field(default_factory=dict)
    # The `ConfigDigest` that `apply` installed on a daemon of 0.7.0, which exports none.
    installed_digests: dict[str, list[Any]] = field(default_factory=dict)
    # The keys of its links that it does not export either, by the parent's address; None during a
    # change. Each daemon of 0.7.0 that `apply` has read has an entry.
    installed_link_options: dict[str, dict[str, Table | None]] = field(default_factory=dict)
    # The checksum of the command that installed the digests, which only its exit status confirms.
    installing_command: str = ""

    # Each address for which an inventory has named an interface.
    bound_addresses: dict[str, bool] = field(default_factory=dict)
    # The running interface at each other address, unless it is the default.
    adopted_interfaces: dict[str, str] = field(default_factory=dict)
    # By `make_address_key`. The name of each node that may still use a link of an earlier plan.
    removed_links: dict[str, str] = field(default_factory=dict)

    # Since version 4, and by name. The `limits_edit_time_ms` that `apply` has installed.
    edit_times_ms: dict[str, int] = field(default_factory=dict)
    # The time of an edit that awaits `apply`, and whether it has a limit that no daemon exports.
    planned_edits: dict[str, tuple[int, bool]] = field(default_factory=dict)
    # The address, management address and metrics port with which a node may still run.
    former_endpoints: dict[str, tuple[str, str, int]] = field(default_factory=dict)

    def remove_calibration(self, key: str) -> None:
        self.calibrations.pop(key, None)
        self.calibrated_round_trips_ns.pop(key, None)

    def remove_link(self, key: str) -> None:
        for name in LINK_RECORD_NAMES:
            getattr(self, name).pop(key, None)

    def copy_link_records(self) -> dict[str, Table]:
        return {name: getattr(self, name).copy() for name in LINK_RECORD_NAMES}

    def compare_link_records(self, old_records: dict[str, Table]) -> LinkChanges:
        changes = {}
        for name, old_table in old_records.items():
            table = getattr(self, name)
            new_values = {key: value for key, value in table.items() if old_table.get(key) != value}
            changes[name] = old_table.keys() - table.keys(), new_values
        return changes

    def apply_link_changes(self, changes: LinkChanges) -> None:
        for name, (removed_keys, new_values) in changes.items():
            table = getattr(self, name)
            for key in removed_keys:
                del table[key]
            table |= new_values

    def get_round_trip_ns(self, key: str) -> int | None:
        """Returns the survey to declare, if any."""
        return None if key in self.suspended_links else self.surveyed_round_trips_ns.get(key)

    def write_file(self, transaction: Transaction) -> None:
        document = vars(self) | pack_premises(self.premises)
        # One line for each number. `indent` would select the encoder that is many times slower.
        encoder = json.JSONEncoder(separators=(",\n  ", ": "), check_circular=False)
        members = [f' "{name}": {encoder.encode(value)}' for name, value in document.items()]
        transaction.write_file(STATE_NAME, "{\n" + ",\n".join(members) + "\n}\n")


def make_address_key(node: Node, parent: Node) -> str:
    return f"{node.address} {parent.address}"


def make_link_key(node: Node, parent: Node) -> str:
    return f"{make_address_key(node, parent)} {node.get_link(parent)}"


def validate_state(state: CommissioningState, tables: list[Table]) -> None:
    """Raises ValueError, TypeError or AttributeError for a member of the wrong type or range.

    `tables` has the distinct values of `state.premises`.
    """
    numbers = [state.cooling_kelvin, *state.calibrated_round_trips_ns.values()]
    numbers += [*state.surveyed_round_trips_ns.values(), *state.lowest_round_trips_ns.values()]
    numbers += [*state.upstream_round_trips_ns.values()]
    for asymmetry_ns, limit_ns in state.calibrations.values():
        numbers += [abs(asymmetry_ns), limit_ns]
    for node_premises, parent_premises in (state.suspended_links | state.survey_premises).values():
        tables += [node_premises, parent_premises]
    for table in tables:
        if not all(key in TEXT_PREMISE_KEYS or value >= 0 for key, value in table.items()):
            raise ValueError("a limit is negative")
    if not (min(numbers) >= 0 and max(numbers) <= 1e9 and math.isfinite(sum(numbers))):
        raise ValueError("a number is outside 0 to 1e9")
    if not all(key.count(" ") >= 2 for key in state.surveyed_round_trips_ns):
        raise ValueError("a link lacks an address or its class")
    names = [*state.adopted_interfaces.values(), *state.removed_links.values()]
    if not all(isinstance(name, str) for name in (*names, *state.bound_addresses.keys())):
        raise ValueError("a name is not a string")
    times = [*state.install_times_s.values(), *state.edit_times_ms.values()]
    if not all(time >= 0 for time in times + [time for time, _ in state.planned_edits.values()]):
        raise ValueError("a time is negative")
    if any(len(digests) != 6 for digests in state.installed_digests.values()):
        raise ValueError("an installed digest is incomplete")
    for _, management_address, port in state.former_endpoints.values():
        parse_address(management_address)
        if not 0 < port < 1 << 16:
            raise ValueError("a port is outside 1 to 65535")


def load_state_options(directory: Path) -> CommissioningState:
    """Returns `cooling_kelvin` and `active_key_id`, if possible without parsing the records."""
    with contextlib.suppress(FileNotFoundError), open(directory / STATE_NAME, "rb") as file:
        if match := OPTIONS_PATTERN.match(file.read(256)):
            return CommissioningState(cooling_kelvin=int(match[1]), active_key_id=int(match[2]))
    return load_state(directory)


def load_state(directory: Path) -> CommissioningState:
    path = get_committed_path(directory, STATE_NAME)
    if not os.path.lexists(path):
        return CommissioningState()
    try:
        document: Table = {"version": 1} | json.loads(path.read_bytes())
        if document["version"] > STATE_VERSION:
            raise InputError(f"{path}: version {document['version']} needs a later synctree-fleet")
        document.pop("pending_nodes", None)  # Version 1. The running nodes show what is pending.
        document.pop("applied_round_trips_ns", None)  # Version 3, for daemons before 0.7.0.
        if records := document.pop("applied_configs", None):
            document["install_times_s"] = {
                address: record[0] for address, record in records.items()
            }
        tables = unpack_premises(document)
        state = CommissioningState(**document)
        validate_state(state, tables)
        return state
    except (ValueError, TypeError, AttributeError, LookupError) as error:
        raise InputError(
            f"{path}: the file is damaged ({error}); restore it, or delete it to survey every "
            "link again"
        ) from None
