"""Predicts the parent that each node chooses, with all servers running or with one failed."""

import bisect
from collections import Counter, deque
from collections.abc import Iterable
from typing import NamedTuple

from .budget import Budget, BudgetModel
from .inventory import Inventory, Node

# synctreed prefers a source whose bound is below this share of the phase budget.
PREFERRED_BUDGET_RATIO = 0.8
# Preferences within a ring of relays can have no stable solution, so the search must end itself.
MAX_PARENT_CHANGE_COUNT = 32
# The error limits of the clockAccuracy values of IEEE 1588-2019 table 5.
ACCURACY_LIMITS_NS = [
    factor * 10.0**exponent for exponent in range(-3, 10) for factor in (1, 2.5)
]


class Route(NamedTuple):
    path: tuple[str, ...]  # From the node's parent to the grandmaster.
    budget: Budget
    bound_ns: float
    min_bound_ns: float  # On the shortest links of the classes, without queues.

    def limit_bound(self, limit_ns: float) -> "Route":
        if self.bound_ns <= limit_ns:
            return self
        budget = Budget(*(term_ns * limit_ns / self.bound_ns for term_ns in self.budget))
        return self._replace(budget=budget, bound_ns=limit_ns)


Routes = dict[str, Route]


class Router:
    def __init__(self, inventory: Inventory, model: BudgetModel) -> None:
        self.model = model
        self.servers = {name: node for name, node in inventory.items() if node.role != "radio"}
        self.client_relays: dict[str, list[str]] = {name: [] for name in self.servers}
        self.routes: Routes = {}
        self.accuracy_ranks: dict[str, int] = {}  # By grandmaster. Lower is preferred.
        for name, node in self.servers.items():
            for parent_name in node.parents:
                self.client_relays[parent_name].append(name)
            if node.role == "grandmaster":
                error_ns = model.classes.get_reference_error_ns(node)
                self.routes[name] = Route((), Budget(error_ns), error_ns, error_ns)
                self.accuracy_ranks[name] = bisect.bisect_left(ACCURACY_LIMITS_NS, error_ns)
        self.best_accuracy_rank = min(self.accuracy_ranks.values(), default=0)
        self.converge_routes(
            self.routes, [name for name in self.servers if name not in self.routes]
        )
        self.descendants: dict[str, list[str]] = {name: [] for name in self.servers}
        for name, route in self.routes.items():
            for ancestor_name in route.path:
                self.descendants[ancestor_name].append(name)

    def extend_route(self, node: Node, parent_name: str, routes: Routes) -> Route:
        route, parent = routes[parent_name], self.servers[parent_name]
        if node.third_party:  # It has no bound, so this is the bound of the time that it is served.
            return route._replace(path=(parent_name, *route.path))
        link = self.model.get_link_budget(node, parent)
        if node.gnss_error_ns:
            link = self.model.calibrate_link(node, parent, link, route.bound_ns)
        budget = route.budget.add_link(link)
        min_bound_ns = route.min_bound_ns + self.model.get_min_link_bound_ns(node, parent)
        return Route((parent_name, *route.path), budget, sum(budget), min_bound_ns)

    def is_preferred(self, route: Route) -> bool:
        return route.bound_ns < PREFERRED_BUDGET_RATIO * self.model.classes.phase_budget_ns

    def has_best_rank(self, route: Route) -> bool:
        """Returns whether only the order of the parents can rank another route above `route`."""
        is_accurate = self.accuracy_ranks[route.path[-1]] == self.best_accuracy_rank
        return is_accurate and self.is_preferred(route)

    def select_route(self, node: Node, routes: Routes) -> Route | None:
        """Ranks the parents as synctreed does: by the bound's class, clockAccuracy, then order."""
        candidates = []
        for parent_name in node.parents:
            if parent_name not in routes:
                continue
            if node.role == "relay" and is_descendant(parent_name, node.name, routes):
                continue
            candidates.append(self.extend_route(node, parent_name, routes))
            if self.has_best_rank(candidates[-1]):
                break
        if len(candidates) < 2:
            return next(iter(candidates), None)
        candidates.sort(key=lambda route: self.accuracy_ranks[route.path[-1]])
        return self.select_widest_route(candidates)

    def select_widest_route(self, candidates: list[Route]) -> Route:
        """Returns the widest of the ranked `candidates` that the node can stay on.

        synctreed classifies the present bound, which can be far below the predicted peak.
        """
        budget_ns = self.model.classes.phase_budget_ns
        fallback = min(
            candidates,
            key=lambda route: (not self.is_preferred(route), max(route.bound_ns, budget_ns)),
        )
        if fallback.bound_ns > budget_ns:
            return fallback
        threshold_ns = budget_ns * (PREFERRED_BUDGET_RATIO if self.is_preferred(fallback) else 1)
        # The node leaves such a parent after a hold-down, or at once when it is over the budget.
        routes = [
            route.limit_bound(min(threshold_ns + route.budget.burst_ns, budget_ns))
            for route in candidates[: candidates.index(fallback)]
            if route.min_bound_ns < threshold_ns
        ]
        return max([*routes, fallback], key=lambda route: route.bound_ns)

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
        # A relay that loses only a standby may have to stay on a parent with a wider bound.
        names = dict.fromkeys(self.descendants[failed])
        for name in (failed, *self.descendants[failed]):
            names |= dict.fromkeys(self.client_relays[name])
        names.pop(failed, None)
        affected_names |= self.converge_routes(routes, names, failed)
        return routes, affected_names


def is_descendant(name: str, ancestor_name: str, routes: Routes) -> bool:
    # The rest of a stored path can be outdated during convergence, so this follows each parent.
    while name != ancestor_name and (path := routes[name].path):
        name = path[0]
    return name == ancestor_name
