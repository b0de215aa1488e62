"""Keeps a measurement declared only while the plan has the premises that it was made under."""

import copy
from collections import defaultdict
from collections.abc import Mapping
from typing import Any

from .classes import Table
from .commissioning_state import STATE_VERSION, make_address_key, make_link_key
from .declarations import DEFAULT_PATH_LIMITS, Declarations, list_withdrawn_keys
from .inventory import Node, can_route_change, collect_descendants, iterate_links
from .plan import Plan
from .plan_history import load_stored_plan
from .text_format import format_count, format_names

# A calibration rests on every premise of its node and of the nodes above. A survey rests on those
# of its two ends, except these.
CALIBRATION_KEYS = {
    "max_error_ns",
    "max_steering_ppb",
    "max_asymmetry_ns",
    "max_asymmetry_change_ns",
    "min_round_trip_ns",
    "max_round_trip_change_ns",
}
# These describe only the links to a node's parents.
PATH_KEYS = {"floor_window_s", "peer_floor_window_s", "max_correction_error_ppm"}


def compute_premises(plan: Plan) -> dict[str, Table]:
    """Returns the name, the limits and the first link class's limits of each affected node.

    The key is its address, or "ADDRESS CLASS" for each further link class.
    """
    declarations, inventory, premises = Declarations(plan), plan.inventory, {}
    peer_window_s = plan.classes.document.get("peer_floor_window_s")
    for node in plan.list_affected_nodes():
        name = node.name
        node_premises = premises[node.address] = {"name": name} | declarations.get_node_limits(node)
        has_peer = node.role == "relay" and any(
            name in inventory[parent_name].parents for parent_name in node.parents
        )
        for index, link in enumerate(dict.fromkeys(node.links)):
            table = node_premises | DEFAULT_PATH_LIMITS | plan.classes.get_path_limits(link)
            if node.route_can_change:
                table.pop("max_round_trip_change_ns", None)
            elif node.max_round_trip_change_ns:
                table["max_round_trip_change_ns"] = node.max_round_trip_change_ns
            if has_peer and "floor_window_s" in table:
                table["peer_floor_window_s"] = peer_window_s or table["floor_window_s"]
            premises[f"{node.address} {link}" if index else node.address] = table
    return premises


def get_link_premises(premises: Mapping[str, Table], key: str) -> list[Table]:
    """Returns the premises of the node and the parent of the link `key`. No node has no name."""
    address, parent_address, link = key.split(" ", 2)
    return [
        premises.get(f"{address} {link}", premises.get(address, {"name": ""})),
        premises.get(parent_address, {"name": ""}),
    ]


def list_survey_changes(
    old_premises: list[Table], new_premises: list[Table], surveyed_ns: float
) -> set[str]:
    """Returns the keys that a link's survey rests on and that no longer hold."""
    node_keys, parent_keys = map(list_withdrawn_keys, old_premises, new_premises)
    keys = (set(node_keys) | (set(parent_keys) - PATH_KEYS)) - CALIBRATION_KEYS
    # A node reports the higher of its survey and the minimum of its class.
    key = "min_round_trip_ns"
    if new_premises[0].get(key, 0) < surveyed_ns <= old_premises[0].get(key, 0):
        keys.add(key)
    return keys


def list_calibrated_links(plan: Plan) -> list[tuple[Node, Node]]:
    """Returns the links for which `commission` can record a calibration."""
    nodes = [node for node in plan.inventory.values() if node.gnss_error_ns]
    return [
        (node, parent)
        for node, parent in iterate_links(plan.inventory, nodes)
        if not can_route_change(node, parent)
        and plan.classes.get_path_limits(node.get_link(parent)).keys()
        >= {"floor_window_s", "max_asymmetry_change_ns"}
    ]


def compute_upstream_round_trips_ns(plan: Plan) -> dict[str, float]:
    """Covers each link whose time can enter the calibration of another link."""
    model, surveys_ns = plan.create_budget_model(), plan.state.surveyed_round_trips_ns
    nodes = [
        node
        for node in plan.inventory.values()
        if node.role == "relay" or (node.gnss_error_ns and len(node.parents) > 1)
    ]
    keys = [make_link_key(*link) for link in iterate_links(plan.inventory, nodes)]
    return {key: model.subtract_cooling(surveys_ns.get(key, 0)) for key in keys}


def migrate_calibrations(plan: Plan) -> None:
    """Completes the calibrations of version 1."""
    state = plan.state
    model = plan.create_budget_model()
    for key, (_, limit_ns) in list(state.calibrations.items()):
        round_trip_ns = state.surveyed_round_trips_ns.get(key, 0)
        state.calibrated_round_trips_ns[key] = model.subtract_cooling(round_trip_ns)
        # Version 1 kept a calibration after a change of the two limits that it includes.
        limits = get_link_premises(state.premises, key)[0]
        terms_ns = [limits.get(name) for name in ("max_error_ns", "max_asymmetry_change_ns")]
        if any(term_ns is None or term_ns > limit_ns for term_ns in terms_ns):
            state.remove_calibration(key)


def migrate_records(plan: Plan) -> None:
    """Gives earlier versions' records the premises of the stored plan, which has declared them."""
    state = plan.state
    if state.version >= 3:
        state.version = STATE_VERSION
        return
    if not (stored_plan := load_stored_plan(plan)):
        # A survey without premises is suspended until its node confirms it.
        for key in list(state.calibrations):
            state.remove_calibration(key)
    else:
        state.upstream_round_trips_ns = compute_upstream_round_trips_ns(stored_plan)
        state.premises = {
            address: table | state.premises.get(address, {})
            for address, table in (dict(state.premises) | compute_premises(stored_plan)).items()
        }
        if state.version == 1:
            migrate_calibrations(plan)
    state.version = STATE_VERSION


def find_loosened_nodes(old_premises: dict[str, Table], premises: dict[str, Table]) -> set[str]:
    """Returns the nodes that had a limit which `premises` withdraws."""
    old_premises_by_name = {
        (table.get("name"), key.partition(" ")[2]): table for key, table in old_premises.items()
    }
    return {
        table["name"]
        for key, table in premises.items()
        for old_table in (
            old_premises.get(key),
            old_premises_by_name.get((table["name"], key.partition(" ")[2])),
        )
        if old_table
        and old_table != table
        and set(list_withdrawn_keys(old_table, table)) - {"name"}
    }


def reconcile_calibrations(plan: Plan, loosened_names: set[str]) -> list[str]:
    """Removes the calibrations at and below each node whose time has rested on a withdrawn limit.

    Those are `loosened_names`, and the nodes with a link that has left the plan, or whose
    min_round_trip_ns has fallen, since the last call. Returns the notices for the operator.
    """
    state, links = plan.state, list_calibrated_links(plan)
    round_trips_ns = compute_upstream_round_trips_ns(plan) if links else {}
    addresses = {
        key.partition(" ")[0]
        for key, old_ns in state.upstream_round_trips_ns.items()
        if round_trips_ns.get(key, -1) < old_ns
    }
    state.upstream_round_trips_ns = round_trips_ns
    names = {name for name, node in plan.inventory.items() if node.address in addresses}
    names = collect_descendants(plan.inventory, names | loosened_names)
    state.outdated_calibrations = {
        make_address_key(node, parent): True
        for node, parent in links
        if node.name in names or make_address_key(node, parent) in state.outdated_calibrations
    }
    state.disabled_calibrations = dict.fromkeys(
        filter(state.outdated_calibrations.get, state.disabled_calibrations), True
    )
    names_by_key = {make_link_key(node, parent): node.name for node, parent in links}
    discarded_names = []
    for key in list(state.calibrations):
        if key not in names_by_key or names_by_key[key] in names:
            state.remove_calibration(key)
            discarded_names.append(get_link_premises(state.premises, key)[0]["name"] or key)
    if plan.affected_names is not None:
        plan.affected_names.update(discarded_names)
    if not discarded_names:
        return []
    count = format_count(len(discarded_names), "calibration")
    text = format_names(list(dict.fromkeys(discarded_names)))
    return [f"Discarded with a withdrawn limit or parent: {count}, of {text}."]


def select_records(records: Mapping[str, Any], addresses: set[str]) -> Table:
    return {key: records[key] for key in records if key.partition(" ")[0] in addresses}


def reconcile_records(plan: Plan) -> list[str]:
    """Suspends the surveys, and removes the calibrations, whose premises `plan` has changed.

    Call `migrate_records` first. Returns the notices for the operator.
    """
    state = plan.state
    if not state.surveyed_round_trips_ns and not list_calibrated_links(plan):
        state.premises = {}
        return []
    surveys_ns = state.surveyed_round_trips_ns
    if not state.premises:
        plan.affected_names = None
    if plan.affected_names is None:
        state.premises = old_tables = dict(state.premises)
    else:
        old_tables = select_records(state.premises, plan.affected_addresses)
        surveys_ns = select_records(surveys_ns, plan.affected_addresses)
    premises, new_tables = copy.copy(state.premises), compute_premises(plan)
    for key in old_tables.keys() - new_tables.keys():
        del premises[key]
    premises.update(new_tables)
    loosened_names = find_loosened_nodes(old_tables, new_tables)
    nodes = {
        make_link_key(node, parent): node
        for node, parent in iterate_links(plan.inventory, plan.list_affected_nodes())
        if "floor_window_s" in plan.classes.get_path_limits(node.get_link(parent))
    }
    suspended_names = defaultdict(list)
    for key, surveyed_ns in surveys_ns.items():
        node, new_premises = nodes.get(key), get_link_premises(premises, key)
        old_premises = state.survey_premises.pop(key, None) or get_link_premises(
            state.premises, key
        )
        if node and old_premises == new_premises:
            continue
        changes = list_survey_changes(old_premises, new_premises, surveyed_ns)
        if key not in state.suspended_links and (node is None or changes):
            state.suspended_links[key] = old_premises
            cause = ", ".join(sorted(changes)) if node else "address, parent or link class"
            suspended_names[cause].append(node.name if node else old_premises[0]["name"] or key)
        elif key not in state.suspended_links and list_survey_changes(
            new_premises, old_premises, surveyed_ns
        ):
            state.survey_premises[key] = old_premises
    state.premises = premises
    notices = [
        f"No longer declared after a change of {cause}: {format_count(len(names), 'survey')}, of "
        f"{format_names(list(dict.fromkeys(names)))}."
        for cause, names in suspended_names.items()
    ]
    if "name" in suspended_names:
        notices.append("To keep a renamed node's surveys, run commission before any installation.")
    return notices + reconcile_calibrations(plan, loosened_names)
