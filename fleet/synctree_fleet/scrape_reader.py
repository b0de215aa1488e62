"""Reads the nodes' state from the metrics endpoint of each daemon."""

import json
import re
import time
from collections.abc import Collection, Iterator

from .node_requests import fetch_body, run_requests
from .plan import Plan
from .running_fleet import (
    DECLARATION_METRICS,
    LINK_METRICS,
    NODE_METRICS,
    RunningFleet,
    RunningNode,
    Sample,
    parse_node,
)

SCRAPE_TIMEOUT_S = 5
MAX_REPLY_SIZE = 1 << 20
KEYS_BY_METRIC = {
    name: key for key, name in (DECLARATION_METRICS | NODE_METRICS | LINK_METRICS).items()
}
LABEL_PATTERN = re.compile(r'(\w+)="([^"\\]*(?:\\.[^"\\]*)*)"')


def compile_sample_pattern(name_pattern: str) -> re.Pattern[str]:
    return re.compile(rf"\n({name_pattern})(?:{{(.*)}})? (\S+)")


SAMPLE_PATTERN = compile_sample_pattern("|".join(KEYS_BY_METRIC))


def iterate_samples(pattern: re.Pattern[str], text: str) -> Iterator[Sample]:
    """Yields each metric's name. Each line of `text` follows a newline."""
    for name, labels_text, value in pattern.findall(text):
        labels = dict(LABEL_PATTERN.findall(labels_text))
        if "\\" in labels_text:
            labels = {key: json.loads(f'"{item}"', strict=False) for key, item in labels.items()}
        yield name, labels, float(value)


def parse_samples(text: str) -> list[Sample]:
    """Returns the links first."""
    samples = [
        (KEYS_BY_METRIC[name], labels, value)
        for name, labels, value in iterate_samples(SAMPLE_PATTERN, text)
    ]
    return sorted(samples, key=lambda sample: sample[0] != "links")


async def fetch_metrics(host: str, port: int, timeout_s: float) -> str:
    body = await fetch_body(host, port, "/metrics", timeout_s, MAX_REPLY_SIZE)
    return "\n" + body.decode(errors="replace")


async def scrape_node(address: str, host: str, port: int) -> RunningNode | None:
    """Returns None without a complete reply. Raises ConnectionRefusedError."""
    time_s = time.time()
    try:
        text = await fetch_metrics(host, port, SCRAPE_TIMEOUT_S)
        return parse_node(address, time_s, parse_samples(text))
    except ConnectionRefusedError:
        raise
    except (OSError, ValueError, KeyError):
        return None


class ScrapeReader:
    def __init__(self, plan: Plan) -> None:
        self.plan = plan

    def read_nodes(
        self, names: Collection[str], min_time_s: float
    ) -> tuple[RunningFleet, set[str]]:
        fleet: RunningFleet = {}
        stopped_names: set[str] = set()

        async def read_node(name: str) -> None:
            node, is_refused = self.plan.inventory[name], False
            endpoints = [(node.address, *self.plan.get_metrics_endpoint(node))]
            if former_endpoint := self.plan.state.former_endpoints.get(name):
                endpoints.append(former_endpoint)
            for endpoint in endpoints:
                try:
                    if running := await scrape_node(*endpoint):
                        fleet[name] = running
                        return
                except ConnectionRefusedError:
                    is_refused |= endpoint is endpoints[0]
            if is_refused:
                stopped_names.add(name)

        run_requests(read_node, names)
        return fleet, stopped_names
