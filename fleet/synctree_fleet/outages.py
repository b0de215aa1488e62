"""Finds the regions whose nodes are down or starting together, as in a power cut."""

from collections import defaultdict
from collections.abc import Iterator, Mapping

from .inventory import Inventory
from .snapshot import Snapshot


def find_outage_regions(
    inventory: Inventory, snapshot: Snapshot, causes: Mapping[str, str]
) -> Iterator[set[str]]:
    """Yields each connected set of nodes that are down, unserved, free-running or `recovering`.

    `causes` has the cause of each impaired node. A grandmaster is in no set, because its failure
    concerns the whole network.
    """
    states = {
        name: cause if cause == "recovering" else snapshot[name].state
        for name, cause in causes.items()
        if inventory[name].role != "grandmaster"
    }
    states = {
        name: state
        for name, state in states.items()
        if state in ("down", "unserved", "free-running", "recovering")
    }
    # A dead relay that only standby links join to a region is a separate failure.
    first_parents = {name: inventory[name].parents[0] for name in states}
    for name in states.keys() - first_parents.values():
        is_dead_relay = inventory[name].role == "relay" and states[name] == "down"
        if is_dead_relay and first_parents[name] not in first_parents:
            del states[name]
    neighbors = defaultdict(list)
    for name, state in states.items():
        for parent in inventory[name].parents:
            # A running node below a dead parent has a fault of its own if it has another parent.
            if parent in states and (state, states[parent]) != ("free-running", "down"):
                neighbors[name].append(parent)
                neighbors[parent].append(name)
    while neighbors:
        name, stack = neighbors.popitem()
        region = {name}
        while stack:
            region.add(name := stack.pop())
            stack += neighbors.pop(name, ())
        yield region
