"""The state of every node at one time, as Prometheus has recorded it."""

import math
from dataclasses import dataclass, field

from .inventory import Inventory
from .prometheus_api import PrometheusClient, Vector

# A query's cost grows with the series that it selects, even if a comparison then drops them.
# Only the first two select a series of every node.
QUERIES = {
    "info": "group by (node, parent, reason) (synctree_info)",
    "bounds": "max by (node) (synctree_bound_seconds)",
    "sources": "group by (node, name, condition) "
    '(synctree_source_info{condition=~".+", condition!~"usable|loop_rule|checking_frequency"})',
    "recoveries": 'min_over_time(up{planned_role=~"grandmaster|relay"}[1m]) == 0 '
    'or changes(synctree_state{planned_role=~"grandmaster|relay"}[1m]) > 0',
}
# Beyond this count, matching the names saves little over selecting every node.
MAX_MATCHED_NAME_COUNT = 10_000
STATE_NAMES = {0: "free-running", 2: "holdover"}


@dataclass(slots=True)
class NodeState:
    # Also "down" if the scrape failed, and "unmonitored" if Prometheus has no series.
    state: str = "unmonitored"
    parent: str | None = None
    reason: str | None = None
    bound_ns: int | None = None
    unusable_sources: dict[str, str] = field(default_factory=dict)  # Conditions by parent name.
    was_recently_impaired: bool = False  # Servers only.

    @property
    def is_reporting(self) -> bool:
        return self.state not in ("down", "unmonitored")


Snapshot = dict[str, NodeState]


def format_node_matcher(names: list[str]) -> str:
    """Returns a PromQL label matcher for at least the nodes `names`."""
    if len(names) > MAX_MATCHED_NAME_COUNT:
        return 'node!=""'
    # Prometheus looks up an alternation of literals in its index.
    return "node=~`" + "|".join(names).replace(".", r"\.") + "`"


def build_exception_queries(snapshot: Snapshot) -> dict[str, str]:
    """A node that exports synctree_info without a reason is locked, and needs no further query."""
    queries = {}
    if names := [name for name, node in snapshot.items() if node.reason]:
        queries["states"] = f"max by (node) (synctree_state{{{format_node_matcher(names)}}} != 1)"
    if names := [name for name, node in snapshot.items() if not node.is_reporting]:
        matcher = format_node_matcher(names)
        failures = f'up{{job="synctree", {matcher}}} == 0 or synctree_up{{{matcher}}} == 0'
        queries["targets"] = f"group by (node) ({failures})"
    return queries


def update_snapshot(snapshot: Snapshot, vectors: dict[str, Vector]) -> None:
    for key, vector in vectors.items():
        for labels, value in vector:
            node = snapshot.get(labels.get("node", ""))
            if node is None:
                continue
            if key == "info":
                node.state = "locked"
                node.parent, node.reason = labels.get("parent"), labels.get("reason")
            elif key == "bounds":
                node.bound_ns = round(value * 1e9) if math.isfinite(value) else None
            elif key == "states":
                node.state = STATE_NAMES[int(value)]
            elif key == "targets":
                node.state = "down"
            elif key == "recoveries":
                node.was_recently_impaired = True
            else:
                node.unusable_sources[labels["name"]] = labels["condition"]


def fetch_snapshot(client: PrometheusClient, inventory: Inventory, time_s: float) -> Snapshot:
    snapshot = {name: NodeState() for name in inventory}
    update_snapshot(snapshot, client.query_vectors(QUERIES, time_s))
    if queries := build_exception_queries(snapshot):
        update_snapshot(snapshot, client.query_vectors(queries, time_s))
    return snapshot
