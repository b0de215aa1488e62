"""Reads the nodes' state from their last scrapes in Prometheus, and the other radios directly."""

import time
from collections import defaultdict
from collections.abc import Collection

from .plan import Plan
from .prometheus_api import PrometheusClient
from .report_reader import DirectReader
from .report_table import MAX_REPORT_AGE_S
from .running_fleet import (
    DECLARATION_METRICS,
    LINK_METRICS,
    NODE_METRICS,
    RunningFleet,
    Sample,
    parse_node,
)
from .scrapes import SCRAPE_TIME_QUERY, fetch_max_age_s, format_node_matcher, select_planned_series

POLL_INTERVAL_S = 0.5
# A link without a window shows a longer route only as a bound that stays wide for this long.
BOUND_RANGE = "5m"
RANGE_QUERIES = {
    # Omits a link whose limits have changed in the range, because its earlier bounds had others.
    "min_bound_ns": (
        f"min_over_time(synctree_source_bound_seconds[{BOUND_RANGE}]) "
        "unless on (node, instance, name) count by (node, instance, name) "
        f"(count_over_time(synctree_source_limits_info[{BOUND_RANGE}])) > 1"
    ),
    "max_bound_ns": f"max_over_time(synctree_bound_seconds[{BOUND_RANGE}])",
}


class PrometheusReader:
    def __init__(self, plan: Plan, client: PrometheusClient, contacts_nodes: bool) -> None:
        self.plan, self.client, self.contacts_nodes = plan, client, contacts_nodes

    def list_missing_radios(self, names: Collection[str], fleet: RunningFleet) -> list[str]:
        inventory, names = self.plan.inventory, names if self.contacts_nodes else ()
        return [name for name in names if name not in fleet and inventory[name].role == "radio"]

    def fetch_scrape_times(self, names: Collection[str], time_s: float) -> dict[str, float]:
        """Covers the nodes of `names` that have a recent scrape at their planned address."""
        oldest_s = time_s - fetch_max_age_s(self.client, time_s)
        scrapes = self.client.query_vector(SCRAPE_TIME_QUERY, time_s)
        return {
            name: scrape_s
            for name, _, scrape_s in select_planned_series(self.plan.inventory, scrapes)
            if scrape_s >= oldest_s and name in names
        }

    def fetch_nodes(
        self, scrape_times_s: dict[str, float], time_s: float, further_queries: dict[str, str]
    ) -> RunningFleet:
        matcher = format_node_matcher(list(scrape_times_s))
        condition = f">= on (node, instance) group_left () {SCRAPE_TIME_QUERY}"
        declaration_queries, queries = (
            {
                key: f"{name}{{{matcher}}} and (timestamp({name}{{{matcher}}}) {condition})"
                for key, name in metrics.items()
            }
            for metrics in (DECLARATION_METRICS, NODE_METRICS | LINK_METRICS)
        )
        # A scrape can end between two queries. In this order, no measurement precedes its limits.
        vectors = self.client.query_vectors(declaration_queries, time_s)
        vectors |= self.client.query_vectors(queries | further_queries, time_s)
        inventory = self.plan.inventory
        samples: dict[str, list[Sample]] = defaultdict(list)
        for key, vector in vectors.items():
            for name, labels, value in select_planned_series(inventory, vector):
                samples[name].append((key, labels, value))
        return {
            name: node
            for name, scrape_s in scrape_times_s.items()
            if (node := parse_node(inventory[name].address, scrape_s, samples[name]))
        }

    def fetch_fleet(self) -> RunningFleet:
        """Returns every node at once, with the ranges of its bounds that `commission` needs."""
        time_s, install_times_s = time.time(), self.plan.state.install_times_s
        scrape_times_s = self.fetch_scrape_times(self.plan.inventory, time_s)
        fleet = self.fetch_nodes(scrape_times_s, time_s, RANGE_QUERIES)
        if fleet:
            # Unlike a scrape, a report has the range of a link's bound.
            reader = DirectReader(self.plan, max_scraped_count=0)
            names = self.list_missing_radios(self.plan.inventory, fleet)
            fleet |= reader.read_nodes(names, time_s - MAX_REPORT_AGE_S)[0]
        # The measurements of another address are not those of the planned links.
        inventory = self.plan.inventory
        fleet = {
            name: node for name, node in fleet.items() if node.address == inventory[name].address
        }
        for node in fleet.values():
            node.precedes_reload = node.time_s < install_times_s.get(node.address, 0) <= time_s
        return fleet

    def read_nodes(
        self, names: Collection[str], min_time_s: float
    ) -> tuple[RunningFleet, set[str]]:
        """Waits for the next scrapes. A failed scrape does not show that a daemon has stopped."""
        while True:
            time_s = time.time()
            # A target that is no longer scraped leaves this result after three scrape intervals.
            scrape_times_s = self.fetch_scrape_times(names, time_s)
            if min(scrape_times_s.values(), default=min_time_s) >= min_time_s:
                fleet = self.fetch_nodes(scrape_times_s, time_s, {})
                names = self.list_missing_radios(names, fleet)
                return fleet | DirectReader(self.plan).read_nodes(names, min_time_s)[0], set()
            time.sleep(POLL_INTERVAL_S)
