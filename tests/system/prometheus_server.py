"""Runs an unmodified Prometheus that scrapes daemons and evaluates alert rules."""

import json
import urllib.parse
from pathlib import Path
from typing import Any, Callable, Sequence

from harness import SOURCE_DIRECTORY, Daemon, Network, allocate_address
from monitoring import METRICS_PORT, fetch_http

RULES_PATH = SOURCE_DIRECTORY / "packaging/prometheus/synctree-alerts.yml"
PROMETHEUS_PORT = 19090

Series = list[dict[str, str]]


def start_prometheus(
    network: Network, daemons: Sequence[Daemon], rules_path: Path = RULES_PATH
) -> Callable[[str], Any]:
    """Returns a function that evaluates a query and returns the labels of each series."""
    address = allocate_address()
    targets = [f"{daemon.address}:{METRICS_PORT}" for daemon in daemons]
    config = {
        "global": {"scrape_interval": "1s", "evaluation_interval": "1s"},
        "rule_files": [str(rules_path)],
        "scrape_configs": [{"job_name": "synctree", "static_configs": [{"targets": targets}]}],
    }
    (network.directory / "prometheus.yml").write_text(json.dumps(config))
    network.start_process(
        "prometheus",
        "--config.file=prometheus.yml",
        "--storage.tsdb.path=data",
        f"--web.listen-address={address}:{PROMETHEUS_PORT}",
        cwd=network.directory,
    )

    def query_series(expression: str) -> Series | None:
        path = "/api/v1/query?" + urllib.parse.urlencode({"query": expression})
        try:
            reply = json.loads(fetch_http(address, PROMETHEUS_PORT, path))
        except ConnectionError:
            return None
        return [series["metric"] for series in reply["data"]["result"]]

    return query_series
