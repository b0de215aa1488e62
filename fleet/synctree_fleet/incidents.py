"""Reduces the impaired nodes of a snapshot to one incident for each upstream cause."""

from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field

from .analysis import group_radios
from .inventory import index_clients
from .outages import find_outage_regions
from .phase_faults import format_microseconds
from .plan import Plan
from .routing import Router
from .snapshot import HEALTHY_STATES, NodeState, Snapshot
from .text_format import format_count, format_names

# A parent passes these conditions on from above, and its own scrape may not show that yet.
UPSTREAM_CONDITIONS = ("stale_chain", "reference_lost", "grandmaster_holdover")
# More incidents than this in one connected region become one outage.
MAX_REGION_INCIDENT_COUNT = 10


@dataclass
class Incident:
    node: str
    cause: str
    summary: str
    severity: str = "critical"
    # Not locked because of this cause.
    unlocked_radios: list[str] = field(default_factory=list)
    # Locked, but their planned path or a candidate parent is impaired.
    degraded_radios: list[str] = field(default_factory=list)
    # They take time from a source that is out of phase.
    shifted_radios: list[str] = field(default_factory=list)


def describe_error(radio: NodeState) -> str:
    error_ns = radio.error_ns or 0
    direction = "ahead of" if error_ns > 0 else "behind"
    return f"is {format_microseconds(error_ns)} {direction} {radio.parent}, which probes it"


class IncidentFinder:
    def __init__(self, plan: Plan) -> None:
        self.inventory = plan.snapshot_nodes
        self.clients = index_clients(self.inventory)
        router = Router(plan.inventory, plan.create_budget_model())
        self.planned_paths = {name: route.path for name, route in router.routes.items()}
        # In lower case, for the search.
        self.search_texts = [
            f"{name.lower()}\n{node.get_listed_address()}" for name, node in self.inventory.items()
        ]
        self.planned_radios: dict[str, list[str]] = {name: [] for name in self.clients}
        for group in group_radios(self.inventory, router):
            names = [radio.name for radio in group.radios]
            path = group.route.path if group.route else ()
            self.planned_paths.update(dict.fromkeys(names, path))
            for server_name in path:
                self.planned_radios[server_name] += names
        for name, node in plan.third_party_radios.items():
            if name not in self.planned_paths:  # It is below a site node.
                self.planned_paths[name] = node.parents

    def find_rejection(self, name: str, snapshot: Snapshot) -> str | None:
        """Returns the condition for which most of a server's clients, at least 2, cannot use it."""
        clients = [
            snapshot[item.name] for item in self.clients.get(name, ()) if not item.third_party
        ]
        conditions = Counter(
            client.unusable_sources[name] for client in clients if name in client.unusable_sources
        )
        if conditions.total() < 2:
            return None
        # That condition originates upstream, and the other clients may not have been scraped yet.
        if conditions["stale_chain"] >= 2:
            return "stale_chain"
        is_majority = 2 * conditions.total() > sum(client.is_reporting for client in clients)
        return conditions.most_common(1)[0][0] if is_majority else None

    def find_impairments(self, nodes: Snapshot, snapshot: Snapshot) -> dict[str, Incident]:
        """Returns, for each impaired node, the incident that applies if it is the cause."""
        impairments = {}
        rejected_names = set().union(*(node.unusable_sources for node in nodes.values()))
        for name, node in nodes.items():
            if node.state == "down":
                summary = "does not answer"
                if node.report_age_s is not None:
                    summary += f"; its last report is stale, {node.report_age_s} s old"
                impairments[name] = Incident(name, "down", summary)
            elif node.state == "unserved":
                impairments[name] = Incident(
                    name, "unserved", "takes time from none of its parents"
                )
            elif node.state == "out_of_phase":
                summary = describe_error(node)
                impairments[name] = Incident(name, "out_of_phase", summary, shifted_radios=[name])
            elif node.is_reporting and node.state != "locked":
                cause = node.reason or "not_locked"
                impairments[name] = Incident(name, cause, f"is not locked: {cause}")
            elif name in rejected_names and (condition := self.find_rejection(name, snapshot)):
                summary = f"is unusable for its clients: {condition}"
                impairments[name] = Incident(name, "unusable", summary)
        # Descendants lock later than a server that returns, and it remains their cause meanwhile.
        stack = [name for name in impairments if snapshot[name].is_reporting]
        stack = [name for name in stack if snapshot[name].state != "out_of_phase"]
        while stack:
            for name in self.inventory[stack.pop()].parents:
                if snapshot[name].was_recently_impaired and name not in impairments:
                    summary = "has returned, and nodes below it are not locked yet"
                    impairments[name] = Incident(name, "recovering", summary)
                    stack.append(name)
        return impairments

    def is_symptom(self, name: str, snapshot: Snapshot, impairments: dict[str, Incident]) -> bool:
        """Returns whether impaired parents explain the impairment of the node `name`."""
        parents, node = self.inventory[name].parents, snapshot[name]
        if node.state == "down":
            # Its metrics may take the same network path as its time.
            return bool(parents) and all(snapshot[parent].state == "down" for parent in parents)
        if node.state == "unserved":
            return all(parent in impairments for parent in parents)
        if node.state == "locked" or (self.inventory[name].third_party and parents):
            return node.parent in impairments
        # An impaired standby does not explain a wide bound below a healthy active parent.
        if node.reason == "bound_over_budget" and node.parent and node.parent not in impairments:
            return False
        # An impaired parent does not explain why the node cannot use a healthy one.
        return any(parent in impairments for parent in parents) and all(
            parent in impairments or condition in UPSTREAM_CONDITIONS
            for parent, condition in node.unusable_sources.items()
        )

    def collect_members(self, root_name: str, symptom_names: set[str]) -> set[str]:
        members, stack = {root_name}, [root_name]
        while stack:
            for client in self.clients.get(stack.pop(), ()):
                if client.name in symptom_names and client.name not in members:
                    members.add(client.name)
                    stack.append(client.name)
        return members

    def list_radios(self, incident: Incident, members: set[str], snapshot: Snapshot) -> None:
        names = members | set(self.planned_radios.get(incident.node, ()))
        names.update(client.name for member in members for client in self.clients.get(member, ()))
        for name in sorted(names):
            if self.inventory[name].role != "radio":
                continue
            if name in members and snapshot[name].state != "out_of_phase":
                incident.unlocked_radios.append(name)
            elif snapshot[name].state in HEALTHY_STATES:
                incident.degraded_radios.append(name)

    def find_warnings(self, snapshot: Snapshot, impairments: dict[str, Incident]) -> list[Incident]:
        """Returns an incident for each locked node that cannot use a healthy parent."""
        incidents = []
        for name, node in snapshot.items():
            if not node.unusable_sources or name in impairments:
                continue
            sources = {
                key: value for key, value in node.unusable_sources.items() if key not in impairments
            }
            summary = "cannot use " + ", ".join(f"{key} ({sources[key]})" for key in sources)
            if "disputed" in sources.values():
                incidents.append(Incident(name, "disputed", summary))
            elif sources:
                incidents.append(Incident(name, "source_unusable", summary, "warning"))
        return incidents

    def find_local_faults(self, snapshot: Snapshot) -> Iterator[Incident]:
        """Yields the faults that need not affect a node's state or its sources."""
        for name, node in snapshot.items():
            planned = self.inventory[name]
            if fault := node.phase_fault:
                yield Incident(
                    name, "out_of_phase", fault.summary, shifted_radios=list(fault.radios)
                )
            if node.alarms:
                yield Incident(name, "alarm", f"raises {', '.join(node.alarms)}", "warning")
            # Otherwise the node already has an incident of its own or of its parents.
            is_only_dispute = not node.reason and "disputed" not in node.unusable_sources.values()
            if node.is_reference_disputed and is_only_dispute:
                yield Incident(name, "disputed", "disputes its receiver")
            elif node.is_reference_unusable:
                yield Incident(name, "reference_unusable", "cannot use its receiver", "warning")
            if node.has_healthy_holdover:
                summary = "has lost its reference, and is healthy only within healthy_holdover_ns"
                yield Incident(name, "reference_lost", summary)
            if node.role and node.role != planned.role:
                summary = f"runs as a {node.role}, which is not in the plan"
                yield Incident(name, "unplanned", summary, "warning")
            elif node.parent and node.parent not in planned.parents:
                summary = f"follows {node.parent}, which is not in the plan for it"
                yield Incident(name, "unplanned", summary, "warning")
            elif node.missing_parents:
                summary = f"lacks the planned parent {', '.join(node.missing_parents)}"
                yield Incident(name, "unplanned", summary, "warning")

    def merge_third_party_incidents(
        self, incidents: list[Incident], snapshot: Snapshot
    ) -> list[Incident]:
        """Third-party radios with one parent and one fault become one incident of that parent."""
        groups: dict[tuple[str, str], list[Incident]] = defaultdict(list)
        result = []
        for item in incidents:
            if (node := self.inventory[item.node]).third_party and node.parents:
                groups[snapshot[item.node].parent or node.parents[0], item.cause].append(item)
            else:
                result.append(item)
        for (name, cause), items in groups.items():
            if len(items) == 1:
                result += items
                continue
            radios = format_count(len(items), "third-party radio")
            incident = Incident(name, f"radios_{cause}", f"has {radios} {cause.replace('_', ' ')}")
            for item in items:
                incident.unlocked_radios += item.unlocked_radios
                incident.shifted_radios += item.shifted_radios
            result.append(incident)
        return result

    def merge_outages(
        self, incidents: list[Incident], snapshot: Snapshot, impairments: dict[str, Incident]
    ) -> list[Incident]:
        """`incidents` has the highest servers first, and the first of a region names its outage."""
        causes = {name: incident.cause for name, incident in impairments.items()}
        regions = list(find_outage_regions(self.inventory, snapshot, causes))
        region_indices = {name: index for index, region in enumerate(regions) for name in region}
        groups: dict[int | None, list[Incident]] = defaultdict(list)
        for incident in incidents:
            groups[region_indices.get(incident.node)].append(incident)
        result = []
        for index, items in groups.items():
            if index is None or len(items) <= MAX_REGION_INCIDENT_COUNT:
                result += items
                continue
            relays = sorted(name for name in regions[index] if self.inventory[name].role == "relay")
            summary = (
                f"is in a region that is down or starting: {format_count(len(relays), 'relay')}"
                f", {format_names(relays)}"
            )
            unlocked = sorted({name for item in items for name in item.unlocked_radios})
            degraded = sorted({name for item in items for name in item.degraded_radios})
            result.append(
                Incident(items[0].node, "outage", summary, "critical", unlocked, degraded)
            )
        return result

    def find_incidents(self, snapshot: Snapshot) -> list[Incident]:
        """The incident with the most unlocked radios comes first."""
        nodes = {name: node for name, node in snapshot.items() if not node.is_faultless}
        impairments = self.find_impairments(nodes, snapshot)
        symptoms = {name for name in impairments if self.is_symptom(name, snapshot, impairments)}

        def rank_as_cause(name: str) -> tuple[bool, bool, int]:
            # Relays that list each other can all look like symptoms. The highest is then the cause.
            depth = len(self.planned_paths.get(name, ()))
            return name in symptoms, self.inventory[name].role == "radio", depth

        incidents = []
        explained_names: set[str] = set()
        for name in sorted(impairments, key=rank_as_cause):
            if name not in explained_names:
                members = self.collect_members(name, symptoms)
                explained_names |= members
                self.list_radios(impairments[name], members, snapshot)
                incidents.append(impairments[name])
        incidents = self.merge_outages(incidents, snapshot, impairments)
        incidents = self.merge_third_party_incidents(incidents, snapshot)
        incidents += self.find_warnings(nodes, impairments)
        incidents += self.find_local_faults(nodes)
        return sorted(
            incidents,
            key=lambda item: (
                item.severity,
                -len(item.unlocked_radios),
                -len(item.shifted_radios),
                -len(item.degraded_radios),
            ),
        )
