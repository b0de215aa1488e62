"""Builds plan.json: paths, budgets, the effect of each single failure, findings and roll-out."""

import itertools
import math
from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field

from .budget import MAX_RECORD_AGE_S, BudgetModel
from .classes import Table
from .inventory import Inventory, Node
from .routing import Route, Router, Routes
from .text_format import format_count

RENEWAL_INTERVAL_S = 1


@dataclass(eq=False)
class RadioGroup:
    """Radios with the same parents and classes, which therefore have the same results."""

    radios: list[Node]
    route: Route | None
    single_points_of_failure: list[str] = field(default_factory=list)
    max_failover_bound_ns: float = 0


@dataclass(eq=False)
class Cohort(RadioGroup):
    """Groups with the same first parent and classes. They share a route while it is preferred."""

    groups: list[RadioGroup] = field(default_factory=list)


def group_radios(inventory: Inventory, router: Router) -> list[RadioGroup]:
    """Omits the radios below a site node."""
    members = defaultdict(list)
    for node in inventory.values():
        if node.role == "radio" and (not node.third_party or node.parents[0] in router.servers):
            members[node.parents, node.links, node.class_key].append(node)
    return [
        RadioGroup(radios, router.select_route(radios[0], router.routes))
        for radios in members.values()
    ]


class Analysis:
    def __init__(self, inventory: Inventory, model: BudgetModel) -> None:
        self.phase_budget_ns = model.classes.phase_budget_ns
        self.inventory, self.router = inventory, Router(inventory, model)
        self.groups = group_radios(inventory, self.router)
        self.cohorts: dict[object, Cohort] = {}
        self.cohorts_by_parent: dict[str, list[Cohort]] = defaultdict(list)
        self.active_counts = Counter(
            route.path[0] for route in self.router.routes.values() if route.path
        )
        self.client_counts = Counter(
            {name: len(names) for name, names in self.router.client_relays.items()}
        )
        for group in self.groups:
            # A client of an Ethernet port needs no grant.
            client_count = sum(not radio.parent_interface for radio in group.radios)
            self.client_counts.update(dict.fromkeys(group.radios[0].parents, client_count))
            self.add_to_cohort(group)
            if group.route:
                self.active_counts[group.route.path[0]] += len(group.radios)
        # For each server, the most active clients that one failure adds, and that failure.
        self.peak_gains: dict[str, tuple[int, str | None]] = defaultdict(lambda: (0, None))
        self.loss_costs = {name: self.analyze_failure(name) for name in self.router.servers}
        self.path_descriptions: dict[object, Table] = {}
        self.findings: list[Table] = []

    def uses_first_parent(self, radio: Node, route: Route | None) -> bool:
        """Returns whether the radio takes `route` whatever the state of its other parents."""
        return (
            route is not None
            and route.path[0] == radio.parents[0]
            and self.router.has_best_rank(route)
        )

    def add_to_cohort(self, group: RadioGroup) -> None:
        radio = group.radios[0]
        parents = radio.parents[:1] if self.uses_first_parent(radio, group.route) else radio.parents
        key = parents, radio.links[: len(parents)], radio.class_key
        if key not in self.cohorts:
            self.cohorts[key] = Cohort([], group.route)
            for name in parents:
                self.cohorts_by_parent[name].append(self.cohorts[key])
        self.cohorts[key].radios += group.radios
        self.cohorts[key].groups.append(group)

    def reroute_radios(
        self, routes: Routes, affected_names: set[str]
    ) -> Iterator[tuple[RadioGroup, Route | None]]:
        for cohort in {item for name in affected_names for item in self.cohorts_by_parent[name]}:
            route = self.router.select_route(cohort.radios[0], routes)
            if self.uses_first_parent(cohort.radios[0], route):
                yield cohort, route
            else:
                for group in cohort.groups:
                    yield group, self.router.select_route(group.radios[0], routes)

    def is_within_budget(self, route: Route | None) -> bool:
        return route is not None and route.bound_ns <= self.phase_budget_ns

    def analyze_failure(self, failed: str) -> Table:
        """Records the effects on the other nodes, and returns the cost of the loss."""
        routes, affected_names = self.router.compute_failure_routes(failed)
        gains: dict[str, int] = defaultdict(int)

        def move_clients(before: Route | None, after: Route | None, client_count: int) -> None:
            for route, change in ((before, -client_count), (after, client_count)):
                if route and route.path:
                    gains[route.path[0]] += change

        for name in affected_names:
            move_clients(self.router.routes.get(name), routes.get(name), 1)
        cost = {"rerouted_radio_count": 0, "over_budget_radio_count": 0, "no_path_radio_count": 0}
        for group, route in self.reroute_radios(routes, affected_names):
            if route == group.route:
                continue
            move_clients(group.route, route, len(group.radios))
            loses_lock = self.is_within_budget(group.route) and not self.is_within_budget(route)
            if route is None or loses_lock:
                group.single_points_of_failure.append(failed)
            if route:
                group.max_failover_bound_ns = max(group.max_failover_bound_ns, route.bound_ns)
            outcome = "no_path" if route is None else "over_budget" if loses_lock else "rerouted"
            cost[f"{outcome}_radio_count"] += len(group.radios)
        for name, gain in gains.items():
            if gain > self.peak_gains[name][0]:
                self.peak_gains[name] = gain, failed
        return cost

    def add_findings(self, nodes: list[Node], kind: str, detail: str) -> None:
        self.findings += ({"node": node.name, "kind": kind, "detail": detail} for node in nodes)

    def describe_route(self, nodes: list[Node], route: Route | None) -> Table:
        """Also adds the findings of `nodes`, which share `route`."""
        if route is None:
            parents = ", ".join(nodes[0].parents)
            self.add_findings(nodes, "no_path", f"no grandmaster is reachable through {parents}")
            return {"path": None, "bound_ns": None, "margin_ns": None, "budget": None}
        terms = {name: round(value_ns) for name, value_ns in route.budget._asdict().items()}
        bound_ns = math.ceil(route.bound_ns)
        if not self.is_within_budget(route):
            largest_term = max(terms, key=terms.__getitem__)
            self.add_findings(
                nodes,
                "over_budget",
                f"the predicted bound of {bound_ns} ns at depth {len(route.path)} exceeds "
                f"phase_budget_ns ({self.phase_budget_ns}); "
                f"the largest term is {largest_term} ({terms[largest_term]})",
            )
        margin_ns = self.phase_budget_ns - bound_ns
        return {"path": route.path, "bound_ns": bound_ns, "margin_ns": margin_ns, "budget": terms}

    def describe_path(self, radio: Node, parent_name: str) -> Table:
        key = parent_name, radio.get_link(self.router.servers[parent_name]), radio.class_key
        if key not in self.path_descriptions:
            path, _, bound_ns, _ = self.router.extend_route(radio, parent_name, self.router.routes)
            self.path_descriptions[key] = {"path": path, "bound_ns": math.ceil(bound_ns)}
        return self.path_descriptions[key]

    def describe_group(self, group: RadioGroup, cohort: Cohort) -> Table:
        description = self.describe_route(group.radios, group.route)
        if causes := ", ".join(group.single_points_of_failure):
            detail = f"cannot lock after the loss of any one of {causes}"
            self.add_findings(group.radios, "single_point_of_failure", detail)
        radio = group.radios[0]
        parents = [name for name in radio.parents if name in self.router.routes]
        max_bound_ns = group.route and max(
            group.route.bound_ns, group.max_failover_bound_ns, cohort.max_failover_bound_ns
        )
        return description | {
            "paths": [self.describe_path(radio, name) for name in parents],
            "max_failover_bound_ns": math.ceil(max_bound_ns) if max_bound_ns else None,
            "single_points_of_failure": group.single_points_of_failure,
            **({"third_party": True} if radio.third_party else {}),
        }

    def add_site_radios(self, radios: Table) -> None:
        """A radio below a site node has that node's results, and no findings of its own."""
        descriptions: dict[str, Table] = {}
        for name, node in self.inventory.items():
            if node.parent_interface and (site_name := node.parents[0]) in radios:
                if site_name not in descriptions:
                    site = radios[site_name]
                    descriptions[site_name] = site | {
                        "path": site["path"] and (site_name, *site["path"]),
                        "paths": [
                            item | {"path": (site_name, *item["path"])} for item in site["paths"]
                        ],
                        "single_points_of_failure": [site_name, *site["single_points_of_failure"]],
                        "third_party": True,
                    }
                radios[name] = descriptions[site_name]

    def describe_server(self, node: Node) -> Table:
        description = self.describe_route([node], self.router.routes.get(node.name))
        client_count, cost = self.client_counts[node.name], self.loss_costs[node.name]
        gain, peak_failure = self.peak_gains[node.name]
        peak_count = self.active_counts[node.name] + gain
        if node.third_party:
            description["third_party"] = True
        if client_count > node.max_clients:
            self.add_findings(
                [node],
                "over_capacity",
                f"{client_count} active and standby clients exceed max_clients "
                f"({node.max_clients}); up to {peak_count} are active after one failure",
            )
        if lost_count := cost["no_path_radio_count"] + cost["over_budget_radio_count"]:
            detail = f"radios that cannot lock without it: {lost_count}"
            self.add_findings([node], "single_point_of_failure", detail)
        return description | {
            "max_clients": node.max_clients,
            "client_count": client_count,
            "active_client_count": self.active_counts[node.name],
            "peak_active_client_count": peak_count,
            "peak_failure": peak_failure,
            "loss": cost,
        }

    def compute_rollout(self) -> list[list[str]]:
        """Returns waves. A node follows its path, and no wave has two parents of one node."""
        routes = self.router.routes
        alternates: dict[str, set[str]] = defaultdict(set)
        nodes = [*self.router.servers.values(), *(group.radios[0] for group in self.groups)]
        for node in nodes:
            for name in node.parents:
                alternates[name].update(node.parents)
        paths = {name: routes[name].path if name in routes else () for name in self.router.servers}
        wave_indices: dict[str, int] = {}
        waves = defaultdict(list)
        for name in sorted(paths, key=lambda name: len(paths[name])):
            first_index = wave_indices[paths[name][0]] + 1 if paths[name] else 0
            used_indices = {wave_indices.get(alternate) for alternate in alternates[name]}
            wave_indices[name] = next(
                index for index in itertools.count(first_index) if index not in used_indices
            )
            waves[wave_indices[name]].append(name)
        radio_names = [radio.name for group in self.groups for radio in group.radios]
        daemon_waves = (
            [name for name in names if not self.inventory[name].third_party]
            for names in (*(waves[index] for index in sorted(waves)), radio_names)
        )
        return list(filter(None, daemon_waves))

    def add_renewal_growth(self, report: Table) -> None:
        """Adds what the prediction omits for a grandmaster without a feeder."""
        for name, entry in report["grandmasters"].items():
            steering_ppb = self.router.model.classes.get_max_steering_ppb(self.router.servers[name])
            duration_s = 0 if "third_party" in entry else RENEWAL_INTERVAL_S + MAX_RECORD_AGE_S
            entry["renewal_growth_ns"] = math.ceil(steering_ppb * duration_s)
        growths_ns = [entry["renewal_growth_ns"] for entry in report["grandmasters"].values()]
        if not (growth_ns := max(growths_ns, default=0)):
            return
        notice = (
            "The prediction assumes a feeder. With `synctreectl reference renew` every second, "
            f"bounds are up to {growth_ns:,} ns wider"
        )
        if radio_count := sum(
            len(group.radios)
            for group in self.groups
            if group.route
            and 0 <= self.phase_budget_ns - math.ceil(group.route.bound_ns) < growth_ns
        ):
            notice += f", which puts {format_count(radio_count, 'radio')} over budget"
        report["notices"].append(notice + ".")

    def build_report(self) -> Table:
        report: Table = {"version": 1, "findings": self.findings, "rollout": self.compute_rollout()}
        report |= {"notices": [], "grandmasters": {}, "relays": {}, "radios": {}}
        for name, node in self.router.servers.items():
            report[node.role + "s"][name] = self.describe_server(node)
        for cohort in self.cohorts.values():
            for group in cohort.groups:
                names = [radio.name for radio in group.radios]
                report["radios"].update(dict.fromkeys(names, self.describe_group(group, cohort)))
        self.add_site_radios(report["radios"])
        self.add_renewal_growth(report)
        return report
