"""Decides which samples describe a planned node at a given time.

An instant query returns samples of the last 5 minutes. Prometheus hides one that a later scrape
lacks only if it has run, and could write, ever since.
"""

import itertools
import statistics
from collections.abc import Iterator

from .addresses import ETHERNET_PREFIX, parse_address
from .inventory import Inventory, Node
from .prometheus_api import Labels, PrometheusClient, Vector
from .prometheus_config import SCRAPE_INTERVAL_S

SCRAPE_TIME_QUERY = 'max by (node, instance) (timestamp(up{job="synctree"}))'
# A sample has the start time of its scrape, and the next scrape can take a whole interval.
MAX_AGE_INTERVAL_COUNT = 3
# Beyond this count, matching the names saves little over selecting every node.
MAX_MATCHED_NAME_COUNT = 10_000


def fetch_max_age_s(client: PrometheusClient, time_s: float) -> float:
    """Returns the age above which a scrape is outdated, from the scrape interval in use."""
    query = 'up{job="synctree", planned_role="grandmaster"}[10m]'
    intervals_s = [
        later[0] - earlier[0]
        for series in client.fetch_result("query", query=query, time=time_s)
        for earlier, later in itertools.pairwise(series["values"])
    ]
    interval_s = statistics.median_low(intervals_s or [0])
    return MAX_AGE_INTERVAL_COUNT * max(SCRAPE_INTERVAL_S, interval_s)


def format_node_matcher(names: list[str]) -> str:
    """Returns a PromQL label matcher for at least the nodes `names`."""
    if len(names) > MAX_MATCHED_NAME_COUNT:
        return 'node!=""'
    # Prometheus looks up an alternation of literals in its index.
    return "node=~`" + "|".join(names).replace(".", r"\.") + "`"


def get_source_address(labels: Labels) -> str:
    """Returns what `Node.address` is for the parent in the labels of `synctree_source_info`."""
    if (endpoint := labels.get("address", "")).startswith(ETHERNET_PREFIX):
        return ETHERNET_PREFIX + labels["name"]
    return get_endpoint_address(endpoint)


def get_endpoint_address(endpoint: str) -> str:
    return endpoint.rpartition(":")[0].strip("[]")


def is_other_target(node: Node, instance: str) -> bool:
    """A relabelled `instance`, which has no IP address, does not contradict the label `node`."""
    address = get_endpoint_address(instance)
    try:
        return (
            address != node.management_address and parse_address(address) != node.management_address
        )
    except ValueError:
        return False


def select_planned_series(
    inventory: Inventory, vector: Vector
) -> Iterator[tuple[str, Labels, float]]:
    """Yields the node's name, labels and value of each series from a node's planned address."""
    for labels, value in vector:
        node = inventory.get(labels.get("node", ""))
        if node and not is_other_target(node, labels.get("instance", "")):
            yield node.name, labels, value
