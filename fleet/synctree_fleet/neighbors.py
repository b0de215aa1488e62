"""The pairs of radios that publish a bound on their difference."""

from collections.abc import Iterator
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from .inventory import Inventory, Node

MAX_NEIGHBOR_COUNT = 32  # The limit of synctreed.


def index_neighbors(inventory: "Inventory") -> dict[str, list[str]]:
    """Returns the sorted neighbors of each radio that has any. Either row can name a pair."""
    names: dict[str, set[str]] = {}
    for node in inventory.values():
        for name in node.neighbors:
            names.setdefault(node.name, set()).add(name)
            names.setdefault(name, set()).add(node.name)
    return {name: sorted(neighbor_names) for name, neighbor_names in names.items()}


def find_pair_error(node: "Node", neighbor: "Node") -> str | None:
    if neighbor is node:
        return "names the node itself"
    if any(item.role != "radio" or item.third_party for item in (node, neighbor)):
        return "requires two radios with synctree"
    if (":" in node.address) != (":" in neighbor.address):
        return "names a radio with another IP version"
    if node.settings.domain != neighbor.settings.domain:
        return "names a radio in another domain"
    return None


def iterate_neighbor_errors(
    inventory: "Inventory", rejected_names: set[str]
) -> Iterator[tuple[int, str]]:
    """Yields the line number and the cause of each error."""
    for name, neighbor_names in index_neighbors(inventory).items():
        if not (node := inventory.get(name)):
            continue
        if (count := len(neighbor_names)) > MAX_NEIGHBOR_COUNT:
            yield node.line_number, f"{count} neighbors, in all rows, exceed {MAX_NEIGHBOR_COUNT}"
        for other_name in node.neighbors:
            if neighbor := inventory.get(other_name):
                if cause := find_pair_error(node, neighbor):
                    yield node.line_number, f"neighbors {cause}: {other_name!r}"
            elif other_name not in rejected_names:
                yield node.line_number, f"neighbors names an undefined node: {other_name!r}"
