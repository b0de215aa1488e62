"""Reads the nodes' state from the metrics endpoint of each daemon."""

import asyncio
import contextlib
import json
import re
import time
from collections.abc import Collection, Iterator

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

# Below the usual limit of 1,024 open files.
CONNECTION_COUNT = 512
SCRAPE_TIMEOUT_S = 5
MAX_REPLY_SIZE = 1 << 20
KEYS_BY_METRIC = {
    name: key for key, name in (DECLARATION_METRICS | NODE_METRICS | LINK_METRICS).items()
}
SAMPLE_PATTERN = re.compile(rf"\n({'|'.join(KEYS_BY_METRIC)})(?:{{(.*)}})? (\S+)")
LABEL_PATTERN = re.compile(r'(\w+)="([^"\\]*(?:\\.[^"\\]*)*)"')


def parse_samples(text: str) -> list[Sample]:
    """Returns the links first. Each line of `text`, in Prometheus's format, follows a newline."""
    samples = []
    for name, labels_text, value in SAMPLE_PATTERN.findall(text):
        labels = dict(LABEL_PATTERN.findall(labels_text))
        if "\\" in labels_text:
            labels = {key: json.loads(f'"{item}"', strict=False) for key, item in labels.items()}
        samples.append((KEYS_BY_METRIC[name], labels, float(value)))
    return sorted(samples, key=lambda sample: sample[0] != "links")


async def scrape_node(address: str, host: str, port: int) -> RunningNode | None:
    """Returns None without a complete reply. Raises ConnectionRefusedError."""
    time_s = time.time()
    try:
        async with asyncio.timeout(SCRAPE_TIMEOUT_S):
            reader, writer = await asyncio.open_connection(host, port, limit=MAX_REPLY_SIZE)
            with contextlib.closing(writer):
                writer.write(b"GET /metrics HTTP/1.0\r\n\r\n")
                # The daemon sends this series last.
                reply = await reader.readuntil(b"\nsynctree_up ")
        return parse_node(address, time_s, parse_samples(reply.decode(errors="replace")))
    except ConnectionRefusedError:
        raise
    except (OSError, EOFError, asyncio.LimitOverrunError, ValueError, KeyError):
        return None


class ScrapeReader:
    def __init__(self, plan: Plan) -> None:
        self.plan = plan

    async def scrape_nodes(
        self, names: Iterator[str], fleet: RunningFleet, stopped_names: set[str]
    ) -> None:
        for name in names:
            node, running, refusal_count = self.plan.inventory[name], None, 0
            endpoints = [(node.address, *self.plan.get_metrics_endpoint(node))]
            if former_endpoint := self.plan.state.former_endpoints.get(name):
                endpoints.append(former_endpoint)
            for endpoint in endpoints:
                try:
                    if running := await scrape_node(*endpoint):
                        fleet[name] = running
                        break
                except ConnectionRefusedError:
                    refusal_count += endpoint is endpoints[0]
            if refusal_count and not running:
                stopped_names.add(name)

    def read_nodes(
        self, names: Collection[str], min_time_s: float
    ) -> tuple[RunningFleet, set[str]]:
        fleet: RunningFleet = {}
        stopped_names: set[str] = set()

        async def run_workers() -> None:
            queue, count = iter(names), min(len(names), CONNECTION_COUNT)
            await asyncio.gather(
                *(self.scrape_nodes(queue, fleet, stopped_names) for _ in range(count))
            )

        asyncio.run(run_workers())
        return fleet, stopped_names
