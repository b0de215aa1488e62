"""Tracks the interfaces and links that nodes can still run with, although the plan lacks them."""

from .classes import read_classes
from .commissioning_state import make_address_key
from .declarations import Declarations, get_default_interface
from .files import InputError, read_text_file
from .inventory import iterate_links, parse_inventory
from .plan import CLASSES_NAME, INVENTORY_NAME, Plan
from .running_fleet import RunningFleet
from .text_format import format_names


def load_stored_plan(plan: Plan) -> Plan | None:
    """Returns the plan that `plan` replaces, with the same state, if it is readable."""
    path = plan.directory / INVENTORY_NAME
    try:
        classes = read_classes(plan.directory / CLASSES_NAME)
        inventory = parse_inventory(read_text_file(path), path, classes)
    except (InputError, FileNotFoundError):
        return None
    return Plan(plan.directory, "", inventory, classes, plan.state)


def record_plan_change(plan: Plan) -> None:
    """Call it before `plan` replaces the stored plan."""
    state, stored_inventory = plan.state, (load_stored_plan(plan) or plan).inventory
    for node in (*stored_inventory.values(), *plan.inventory.values()):
        if node.interface:
            state.bound_addresses[node.address] = True
            state.adopted_interfaces.pop(node.address, None)
    old_links, links = (
        {make_address_key(node, parent): node.name for node, parent in iterate_links(inventory)}
        for inventory in (stored_inventory, plan.inventory)
    )
    names = {node.address: name for name, node in plan.inventory.items()}
    removed_links = {}
    for key, old_name in (state.removed_links | old_links).items():
        address, _, parent_address = key.partition(" ")
        name = old_name if old_name in plan.inventory else names.get(address)
        if name and key not in links and parent_address in names:
            removed_links[key] = name
    state.removed_links = removed_links


def prune_removed_links(plan: Plan, fleet: RunningFleet) -> None:
    """Keeps the removed links whose node has no scrape, or still has that link."""
    for key, name in list(plan.state.removed_links.items()):
        address, _, parent_address = key.partition(" ")
        if name in fleet and (
            address != plan.inventory[name].address or parent_address not in fleet[name].links
        ):
            del plan.state.removed_links[key]


def adopt_interfaces(plan: Plan, fleet: RunningFleet) -> list[str]:
    """Plans the running interface of each node for which no plan has chosen one.

    Its surveys hold only on that interface. Returns the notices for the operator.
    """
    state, declarations, names = plan.state, Declarations(plan), []
    for name, running in fleet.items():
        address = plan.inventory[name].address
        if not running.limits or running.precedes_reload or address in state.bound_addresses:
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
