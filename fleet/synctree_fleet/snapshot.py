"""The state of every node at one time, as Prometheus has recorded it."""

import math
from dataclasses import dataclass, field

from .inventory import Inventory
from .prometheus_api import PrometheusClient

# Only two queries return a series for each node; the others return the exceptions.
QUERIES = {
    "info": "group by (node, parent, reason) (synctree_info)",
    "bounds": "max by (node) (synctree_bound_seconds)",
    "states": "max by (node) (synctree_state != 1)",
    "targets": 'group by (node) (up{job="synctree"} == 0 or synctree_up == 0)',
    "sources": "group by (node, name, condition) "
    '(synctree_source_info{condition=~".+", condition!~"usable|loop_rule|checking_frequency"})',
    "recoveries": 'min_over_time(up{planned_role=~"grandmaster|relay"}[1m]) == 0 '
    'or changes(synctree_state{planned_role=~"grandmaster|relay"}[1m]) > 0',
}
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


def fetch_snapshot(client: PrometheusClient, inventory: Inventory, time_s: float) -> Snapshot:
    vectors = client.query_vectors(QUERIES, time_s)
    snapshot = {name: NodeState() for name in inventory}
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
    return snapshot
