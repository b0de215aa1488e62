"""The views of one snapshot: the summary, the tree, search results, metrics and terminal text."""

import contextlib
import functools
import heapq
import itertools
import math
from collections import Counter, defaultdict
from collections.abc import Container
from datetime import datetime, timezone

from .addresses import parse_address
from .classes import Table
from .incidents import Incident, IncidentFinder
from .plan import Plan
from .snapshot import HEALTHY_STATES, STATES_WITHOUT_DATA, Snapshot
from .text_format import format_count, format_names, truncate_lines
from .third_party_status import get_phase_budget_ns

RANKED_RADIO_COUNT = 20
STATES = (
    *HEALTHY_STATES,
    *("holdover", "free-running", "out_of_phase", "unserved", "down"),
    *STATES_WITHOUT_DATA,
)
STATE_RANKS = {"locked": 1, "measured": 1, "unmeasured": 2, "stale": 2, "unmonitored": 3}
RADIO_LIST_KEYS = ("unlocked", "degraded", "shifted")


def describe_incident(incident: Incident, limit: int | None) -> Table:
    table = vars(incident).copy()
    for key in RADIO_LIST_KEYS:
        names = table[f"{key}_radios"]
        table |= {f"{key}_radios": names[:limit], f"{key}_radio_count": len(names)}
    return table


class FleetStatus:
    def __init__(self, plan: Plan, finder: IncidentFinder, snapshot: Snapshot, time_s: float):
        self.inventory = plan.snapshot_nodes
        self.classes = plan.classes
        self.planned_paths = finder.planned_paths
        self.snapshot = snapshot
        self.time_s = time_s
        self.incidents = finder.find_incidents(snapshot)
        self.search_texts = finder.search_texts
        self.state_counts: dict[str, Counter[str]] = defaultdict(Counter)
        roles = [node.role for node in self.inventory.values()]
        states = [node.state for node in snapshot.values()]
        for (role, state), count in Counter(zip(roles, states)).items():
            self.state_counts[role][state] = count
        self.client_counts = Counter([node.parent for node in snapshot.values()])
        self.children = defaultdict(list)
        for name, node in snapshot.items():
            parent = node.parent if node.is_faultless else self.get_tree_parent(name)
            self.children[parent].append(name)
        alarms = (node.alarms for node in snapshot.values() if node.alarms and node.role == "radio")
        self.radio_alarm_counts = Counter(itertools.chain.from_iterable(alarms))

    @functools.cached_property
    def unmonitored_names(self) -> list[str]:
        """The servers come first."""
        names = [name for name, node in self.snapshot.items() if node.state in STATES_WITHOUT_DATA]
        return sorted(names, key=lambda name: self.inventory[name].role == "radio")

    @property
    def unmonitored_count(self) -> int:
        return len(self.unmonitored_names)

    @functools.cached_property
    def draining_names(self) -> list[str]:
        return [name for name, node in self.snapshot.items() if node.is_draining]

    @functools.cached_property
    def worst_radio_names(self) -> list[str]:
        return self.rank_radios(RANKED_RADIO_COUNT)

    def compute_margin_ns(self, name: str) -> float | None:
        node, state = self.inventory[name], self.snapshot[name]
        if state.error_ns is not None:
            return get_phase_budget_ns(node) - abs(state.error_ns)
        if state.bound_ns is None:
            return None
        return self.classes.get_phase_budget_ns(node) - state.bound_ns

    def get_tree_parent(self, name: str) -> str | None:
        """Returns the active parent. A node without any source is listed below its planned one."""
        node = self.snapshot[name]
        if node.parent or (node.state == "locked" and not node.is_inferred):
            return node.parent if node.parent in self.inventory else None
        return next(iter(self.planned_paths.get(name, ())), None)

    def rank_state(self, name: str) -> int:
        """A node without data comes last, because many of them would hide the impaired ones."""
        return STATE_RANKS.get(self.snapshot[name].state, 0)

    def rank_radios(self, count: int) -> list[str]:
        """Orders them by state, then by ascending margin."""

        budgets_ns: dict[object, float] = {}
        ranks = []
        for index, (node, state) in enumerate(zip(self.inventory.values(), self.snapshot.values())):
            if node.role == "radio":
                if (budget_ns := budgets_ns.get(node.settings)) is None:
                    budget_ns = budgets_ns[node.settings] = self.classes.get_phase_budget_ns(node)
                margin_ns = -math.inf if state.bound_ns is None else budget_ns - state.bound_ns
                if state.error_ns is not None:
                    margin_ns = get_phase_budget_ns(node) - abs(state.error_ns)
                ranks.append((STATE_RANKS.get(state.state, 0), margin_ns, index, node.name))
        return [rank[-1] for rank in heapq.nsmallest(count, ranks)]

    def describe_node(self, name: str) -> Table:
        node = self.snapshot[name]
        return {
            "name": name,
            "role": self.inventory[name].role,
            "state": node.state,
            "reason": node.reason,
            "parent": node.parent,
            "bound_ns": node.bound_ns,
            "margin_ns": self.compute_margin_ns(name),
            "third_party": self.inventory[name].third_party,
            "error_ns": node.error_ns,
            "error_bound_ns": node.error_bound_ns,
            "child_count": self.client_counts[name],
            "alarms": node.alarms,
            "draining": node.is_draining,
            "report_age_s": node.report_age_s,
            "inferred": node.is_inferred,
            "parent_in_plan": node.parent is None or node.parent in self.inventory[name].parents,
        }

    def describe_nodes(
        self, names: list[str], limit: int, exact_names: Container[str] = ()
    ) -> Table:
        """Returns the count of `names`, and the first `limit`: `exact_names`, servers, by state.

        Nodes of one state keep the order of the inventory, whatever their bounds.
        """
        first_names = heapq.nsmallest(
            limit,
            names,
            key=lambda name: (
                name not in exact_names,
                self.inventory[name].role == "radio",
                self.rank_state(name),
            ),
        )
        return {"count": len(names), "nodes": list(map(self.describe_node, first_names))}

    def search_nodes(self, text: str, limit: int) -> Table:
        text = text.strip().lower()
        with contextlib.suppress(ValueError):
            text = parse_address(text)
        matches = list(
            itertools.compress(
                self.inventory.values(), [text in item for item in self.search_texts]
            )
        )
        exact_names = {node.name for node in matches if text in (node.name.lower(), node.address)}
        return self.describe_nodes([node.name for node in matches], limit, exact_names)

    def describe_branch(self, name: str | None, limit: int) -> Table:
        """Describes a node with its ancestors, candidate parents and children; None is the root."""
        chain: list[str] = []
        ancestor = name
        # Scrapes of different times can show a loop that never existed.
        while ancestor is not None and ancestor not in chain:
            chain.append(ancestor)
            ancestor = self.get_tree_parent(ancestor)
        branch: Table = {
            "chain": list(map(self.describe_node, reversed(chain))),
            "children": self.describe_nodes(self.children.get(name, []), limit),
        }
        if name is not None:
            node = self.snapshot[name]
            conditions = dict.fromkeys(node.missing_parents or (), "not_configured")
            conditions |= node.unusable_sources
            branch["address"] = self.inventory[name].get_listed_address()
            branch["sources"] = [
                {"name": parent, "problem": conditions.get(parent)}
                for parent in self.inventory[name].parents
            ]
        return branch

    def describe_fleet(self, limit: int | None = None) -> Table:
        """`limit` applies to the incidents and to the radios of each, and shortens the ranking."""
        radio_count = self.state_counts.get("radio", Counter()).total()
        radio_names = self.worst_radio_names if limit else self.rank_radios(radio_count)
        return {
            "time_s": self.time_s,
            "phase_budget_ns": self.classes.phase_budget_ns,
            "state_counts": self.state_counts,
            "unmonitored_count": self.unmonitored_count,
            "unmonitored": self.unmonitored_names[:limit],
            "draining": self.draining_names,
            "incident_count": len(self.incidents),
            "incidents": [
                describe_incident(incident, limit) for incident in self.incidents[:limit]
            ],
            "radios": {"count": radio_count, "nodes": list(map(self.describe_node, radio_names))},
        }

    def format_metrics(self, present_s: float) -> str:
        radio_counts = self.state_counts.get("radio", Counter())
        families = {
            "incident_radios": (
                "Radios that are not locked because of each cause.",
                {
                    f'{{node="{item.node}",cause="{item.cause}",severity="{item.severity}"}}': len(
                        item.unlocked_radios
                    )
                    for item in self.incidents
                },
            ),
            "confirmed_failure": (
                "1 for a server that does not answer `serve`, although a parent of it does.",
                {
                    f'{{node="{item.node}"}}': 1
                    for item in self.incidents
                    if self.snapshot[item.node].is_confirmed
                },
            ),
            "radio_alarms": (
                "Radios that raise each alarm.",
                {
                    f'{{alarm="{name}"}}': count
                    for name, count in self.radio_alarm_counts.items()
                    if name.isidentifier()
                },
            ),
            "snapshot_age_seconds": (
                "Age of the data of these metrics.",
                {"": round(present_s - self.time_s)},
            ),
            "incidents": ("Incidents of any severity.", {"": len(self.incidents)}),
            "unlocked_radios": (
                "Radios that are down or not locked.",
                {"": sum(radio_counts[state] for state in STATES if state not in STATE_RANKS)},
            ),
            "nodes": (
                "Planned nodes by role and state.",
                {
                    f'{{role="{role}",state="{state}"}}': counts[state]
                    for role, counts in self.state_counts.items()
                    for state in STATES
                },
            ),
        }
        lines = []
        for suffix, (description, samples) in families.items():
            name = f"synctree_fleet_{suffix}"
            lines += [f"# HELP {name} {description}", f"# TYPE {name} gauge"]
            lines += [f"{name}{labels} {value}" for labels, value in samples.items()]
        return "\n".join(lines) + "\n"

    def format_text(self) -> str:
        lines = [f"{datetime.fromtimestamp(self.time_s, timezone.utc):%Y-%m-%d %H:%M:%S} UTC"]
        for role, counts in self.state_counts.items():
            texts = [f"{counts[state]:,} {state}" for state in STATES if counts[state]]
            lines.append(f"{role.capitalize()}s: {', '.join(texts)}")
        if names := self.draining_names:
            lines.append(f"Draining: {format_names(names)}")
        if names := self.unmonitored_names:
            lines.append(f"Unmonitored: {format_names(names)}")
        lines += ["", format_count(len(self.incidents), "incident")]
        descriptions = []
        for incident in self.incidents:
            text = f"{incident.severity}: {incident.node} {incident.summary}"
            if incident.unlocked_radios:
                text += f"\n  not locked: {format_names(incident.unlocked_radios)}"
            if incident.degraded_radios:
                text += f"\n  locked, with a path lost: {format_names(incident.degraded_radios)}"
            if incident.shifted_radios:
                text += f"\n  out of phase: {format_names(incident.shifted_radios)}"
            descriptions.append(text)
        lines += [*truncate_lines(descriptions), ""]
        keys = ["name", "state", "margin_ns", "bound_ns", "parent"]
        radios = self.describe_fleet(RANKED_RADIO_COUNT)["radios"]["nodes"]
        if any(radio["third_party"] for radio in radios):
            keys += ["error_ns", "error_bound_ns"]
        rows = [[key.upper() for key in keys]]
        rows += [["-" if row[key] is None else str(row[key]) for key in keys] for row in radios]
        widths = [max(map(len, column)) for column in zip(*rows)]
        return "\n".join(lines + ["  ".join(map(str.ljust, row, widths)).rstrip() for row in rows])
