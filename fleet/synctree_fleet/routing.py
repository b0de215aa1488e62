"""Predicts the parent that each node chooses, with all servers running or with one failed."""

from collections import Counter, deque
from collections.abc import Iterable
from typing import NamedTuple

from .budget import Budget, BudgetModel
from .inventory import Inventory, Node

# synctreed prefers a source whose bound is below this share of the phase budget.
PREFERRED_BUDGET_RATIO = 0.8
# Preferences within a ring of relays can have no stable solution, so the search must end itself.
MAX_PARENT_CHANGE_COUNT = 32


class Route(NamedTuple):
    path: tuple[str, ...]  # From the node's parent to the grandmaster.
    budget: Budget
    bound_ns: float


Routes = dict[str, Route]


class Router:
    def __init__(self, inventory: Inventory, model: BudgetModel) -> None:
        self.model = model
        self.servers = {name: node for name, node in inventory.items() if node.role != "radio"}
        self.client_relays: dict[str, list[str]] = {name: [] for name in self.servers}
        self.routes: Routes = {}
        for name, node in self.servers.items():
            for parent_name in node.parents:
                self.client_relays[parent_name].append(name)
            if node.role == "grandmaster":
                error_ns = model.classes.get_reference_error_ns(node.oscillator)
                self.routes[name] = Route((), Budget(error_ns), error_ns)
        self.converge_routes(
            self.routes, [name for name in self.servers if name not in self.routes]
        )
        self.descendants: dict[str, list[str]] = {name: [] for name in self.servers}
        for name, route in self.routes.items():
            for ancestor_name in route.path:
                self.descendants[ancestor_name].append(name)

    def extend_route(self, node: Node, parent_name: str, routes: Routes) -> Route:
        route = routes[parent_name]
        link = self.model.get_link_budget(node, self.servers[parent_name])
        if node.gnss_error_ns:
            link = self.model.calibrate_link(node, link, route.bound_ns)
        budget = route.budget.add_link(link)
        return Route((parent_name, *route.path), budget, sum(budget))

    def is_preferred(self, route: Route) -> bool:
        return route.bound_ns < PREFERRED_BUDGET_RATIO * self.model.classes.phase_budget_ns

    def select_route(self, node: Node, routes: Routes) -> Route | None:
        """Ranks the parents as synctreed does: by the bound's class, then by preference."""
        phase_budget_ns = self.model.classes.phase_budget_ns
        candidates = []
        for parent_name in node.parents:
            if parent_name not in routes:
                continue
            if node.role == "relay" and is_descendant(parent_name, node.name, routes):
                continue
            route = self.extend_route(node, parent_name, routes)
            if self.is_preferred(route):
                return route
            candidates.append(route)
        candidates.sort(key=lambda route: max(route.bound_ns, phase_budget_ns))
        return candidates[0] if candidates else None

    def converge_routes(self, routes: Routes, names: Iterable[str], failed: str = "") -> set[str]:
        """Selects the routes of the relays `names`, and of those that this affects in turn.

        Returns the names whose entry in `routes` was assigned.
        """
        queue = deque(names)
        queued_names = set(queue)
        change_counts: Counter[str] = Counter()
        while queue:
            name = queue.popleft()
            queued_names.remove(name)
            previous = routes.get(name)
            route = self.select_route(self.servers[name], routes)
            if previous and change_counts[name] >= MAX_PARENT_CHANGE_COUNT:
                route = self.extend_route(self.servers[name], previous.path[0], routes)
            if route is None or route == previous:
                continue
            routes[name] = route
            change_counts[name] += previous is None or previous.path[0] != route.path[0]
            for client_name in self.client_relays[name]:
                if client_name != failed and client_name not in queued_names:
                    queue.append(client_name)
                    queued_names.add(client_name)
        return set(change_counts)

    def compute_failure_routes(self, failed: str) -> tuple[Routes, set[str]]:
        """Returns the routes without the server `failed`, and the names whose route may differ."""
        routes = self.routes.copy()
        affected_names = {failed, *self.descendants[failed]}
        for name in affected_names:
            routes.pop(name, None)
        affected_names |= self.converge_routes(routes, self.descendants[failed], failed)
        return routes, affected_names


def is_descendant(name: str, ancestor_name: str, routes: Routes) -> bool:
    # The rest of a stored path can be outdated during convergence, so this follows each parent.
    while name != ancestor_name and (path := routes[name].path):
        name = path[0]
    return name == ancestor_name
