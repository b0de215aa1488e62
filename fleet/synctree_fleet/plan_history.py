"""Tracks the interfaces, links and addresses of earlier plans, which nodes may still run with."""

import json

from .classes import Classes, read_classes
from .commissioning_state import make_address_key
from .declarations import Declarations, get_default_interface
from .files import InputError, read_text_file
from .inventory import find_changed_rows, iterate_links, parse_inventory
from .plan import CLASSES_NAME, INVENTORY_NAME, Plan
from .plan_stamp import find_stamp_time_ns
from .running_fleet import RunningFleet
from .text_format import format_names


def read_stored_inputs(plan: Plan) -> tuple[Classes, str]:
    return read_classes(plan.directory / CLASSES_NAME), read_text_file(
        plan.directory / INVENTORY_NAME
    )


def load_stored_plan(plan: Plan) -> Plan | None:
    """Returns the plan that `plan` replaces, with the same state, if it is readable."""
    try:
        classes, text = read_stored_inputs(plan)
        inventory = parse_inventory(text, plan.directory / INVENTORY_NAME, classes)
    except (InputError, FileNotFoundError):
        return None
    return Plan(plan.directory, "", inventory, classes, plan.state)


def encode_settings(classes: Classes) -> str:
    """Distinguishes 1, 1.0 and true, which are equal in Python but not for synctreed."""
    return json.dumps(classes.document.get("settings", {}), sort_keys=True)


def compare_rows(plan: Plan) -> Plan | None:
    """Returns the stored plan if only some rows differ, and sets the affected nodes of both."""
    if find_stamp_time_ns(plan) is None:
        return None
    classes, text = read_stored_inputs(plan)
    if classes != plan.classes or encode_settings(classes) != encode_settings(plan.classes):
        return None
    if not (rows := find_changed_rows(text, plan.inventory_text, plan.all_nodes, classes)):
        return None
    old_nodes, new_nodes = rows
    inventory = plan.all_nodes.copy()
    for node in new_nodes:
        del inventory[node.name]
    inventory |= {node.name: node for node in old_nodes}
    nodes = old_nodes + new_nodes
    names = {name for node in nodes for name in (node.name, *node.parents, *node.neighbors)}
    names.update(name for node in nodes for name in plan.neighbor_names.get(node.name, ()))
    if server_names := {node.name for node in nodes if node.role != "radio"}:
        names.update(
            name for name, node in inventory.items() if not server_names.isdisjoint(node.parents)
        )
    plan.affected_names = names
    plan.affected_addresses = {
        item[name].address for item in (inventory, plan.inventory) for name in names if name in item
    }
    return Plan(plan.directory, "", inventory, classes, plan.state, affected_names=names)


def record_removed_links(plan: Plan, stored_plan: Plan) -> None:
    inventory, links = plan.inventory, plan.state.removed_links.copy()
    for old_node, old_parent in iterate_links(
        stored_plan.inventory, stored_plan.list_affected_nodes()
    ):
        node, parent = inventory.get(old_node.name), inventory.get(old_parent.name)
        if not (
            node
            and parent
            and parent.name in node.parents
            and (node.address, parent.address) == (old_node.address, old_parent.address)
        ):
            links[make_address_key(old_node, old_parent)] = old_node.name
    names = {node.address: name for name, node in inventory.items()} if links else {}
    plan.state.removed_links = {}
    for key, old_name in links.items():
        address, _, parent_address = key.partition(" ")
        if (
            address not in names
            or names.get(parent_address) not in inventory[names[address]].parents
        ):
            plan.state.removed_links[key] = (
                old_name if old_name in inventory else names.get(address, "")
            )


def record_former_endpoints(plan: Plan, stored_plan: Plan) -> None:
    endpoints = {
        node.name: (node.address, *stored_plan.get_metrics_endpoint(node))
        for node in stored_plan.list_affected_nodes()
        if not node.third_party
    } | plan.state.former_endpoints
    planned_endpoints = set(map(plan.get_metrics_endpoint, plan.list_affected_nodes()))
    plan.state.former_endpoints = {
        name: (address, host, port)
        for name, (address, host, port) in endpoints.items()
        if name in plan.inventory and (host, port) not in planned_endpoints
    }


def record_plan_change(plan: Plan) -> None:
    """Call it before `plan` replaces the stored plan."""
    state, stored_plan = plan.state, compare_rows(plan) or load_stored_plan(plan) or plan
    for item in (stored_plan, plan):
        for node in item.list_affected_nodes():
            if node.interface:
                state.bound_addresses[node.address] = True
                state.adopted_interfaces.pop(node.address, None)
    plan.former_names = {
        node.address: node.name
        for node in stored_plan.list_affected_nodes()
        if not node.third_party
    }
    record_removed_links(plan, stored_plan)
    record_former_endpoints(plan, stored_plan)
    for name in [*state.edit_times_ms, *state.planned_edits]:
        if name not in plan.inventory:
            state.edit_times_ms.pop(name, None)
            state.planned_edits.pop(name, None)


def adopt_interfaces(plan: Plan, fleet: RunningFleet) -> list[str]:
    """Plans the running interface of each node for which no plan has chosen one.

    Its surveys hold only on that interface. Returns the notices for the operator.
    """
    state, declarations, names = plan.state, Declarations(plan), []
    for name, running in fleet.items():
        address = plan.inventory[name].address
        if running.precedes_reload or address in state.bound_addresses:
            continue
        if plan.inventory[name].interface:
            continue  # A state of release 0.6.0 has no `bound_addresses`.
        interface = running.limits["interface"]
        if interface == get_default_interface(running.limits["timestamping"]):
            state.adopted_interfaces.pop(address, None)
        elif state.adopted_interfaces.get(address) != interface:
            if interface != declarations.get_interface(plan.inventory[name]):
                names.append(name)
            state.adopted_interfaces[address] = interface
    return [f"Planned the running interface of {format_names(sorted(names))}."] if names else []
