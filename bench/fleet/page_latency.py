"""Times the fleet page on a real Prometheus that holds the series of carrier's 30,402 nodes.

A mock serves, for each node, every series of a real daemon, in shards of 200 nodes. One relay then
fails with all that depends on it. The last line is JSON. Run it through `./run bench fleet page`.
"""

import argparse
import functools
import http.server
import json
import random
import statistics
import tempfile
import threading
import time
import urllib.error
import urllib.request
from pathlib import Path

import yaml
from synctree_fleet.incidents import IncidentFinder
from synctree_fleet.installation import DATA_DIRECTORY
from synctree_fleet.lab_fleet import run_lab_fleet, run_process, wait_for_log
from synctree_fleet.plan import Plan, create_plan
from synctree_fleet.plan_output import write_plan
from synctree_fleet.prometheus_config import SCRAPE_INTERVAL_S, format_prometheus_config

from make_inventory import format_inventory

CARRIER_PATH = Path(__file__).resolve().parents[2] / "scenarios/carrier.toml"
SHARD_SIZE = 200
FAILED_RELAY = "relay-1-0"


def fetch_text(url: str) -> str:
    """Repeats the request while the server still queries Prometheus, as the page does."""
    deadline_s = time.monotonic() + 60
    while True:
        try:
            with urllib.request.urlopen(url, timeout=60) as response:
                return response.read().decode()
        except urllib.error.HTTPError as error:
            if error.code != 503 or time.monotonic() > deadline_s:
                raise
            time.sleep(0.1)


def record_series(directory: Path) -> list[str]:
    """Returns the lines of a locked radio's metrics, with those of only one of its parents."""
    samples = DATA_DIRECTORY / "samples"
    plan = create_plan(samples / "inventory.csv", samples / "classes.toml", directory)
    with run_lab_fleet(plan, [], None, 2) as fleet:
        while not fleet.client.query_vector('synctree_state{node="hill-radio-1"}==1', time.time()):
            time.sleep(1)
        address = plan.inventory["hill-radio-1"].address
        lines = fetch_text(f"http://{address}:{plan.metrics_port}/metrics").splitlines()
    replaced = ("#", "synctree_info", "synctree_state", "synctree_bound", "synctree_source_info")
    kept_lines = [line for line in lines if not line.startswith(replaced)]
    return [line if "{" in line else line.replace(" ", "{} ") for line in kept_lines]


class MockFleet:
    def __init__(self, plan: Plan, recorded_lines: list[str]) -> None:
        self.nodes = list(plan.inventory.values())
        self.paths = IncidentFinder(plan).planned_paths
        self.source_text = "\n".join(line for line in recorded_lines if '"hill"' in line)
        self.node_text = "\n".join(line for line in recorded_lines if '"hill"' not in line)
        self.failed_name = ""

    @functools.cache
    def format_shard(self, shard_index: int, failed_name: str) -> bytes:
        texts = []
        for node in self.nodes[shard_index * SHARD_SIZE : (shard_index + 1) * SHARD_SIZE]:
            path = self.paths[node.name]
            reason = "stale_chain" if failed_name in path else ""
            lines = [
                f'synctree_info{{role="{node.role}",parent="{"".join(path[:1])}",'
                f'reason="{reason}"}} 1',
                f"synctree_state{{}} {2 if reason else 1}",
                f"synctree_bound_seconds{{}} {random.uniform(3e-7, 2e-6)}",
                "up{} 1",
                self.node_text,
            ]
            for parent in node.parents:
                is_impaired = failed_name in (parent, *self.paths[parent])
                condition = "stale_chain" if is_impaired else "usable"
                lines.append(f'synctree_source_info{{name="{parent}",condition="{condition}"}} 1')
                lines.append(self.source_text.replace('"hill"', f'"{parent}"'))
            text = "up{} 0" if node.name == failed_name else "\n".join(lines)
            texts.append(
                text.replace("{", f'{{node="{node.name}",planned_role="{node.role}",') + "\n"
            )
        return "".join(texts).encode()

    def start_server(self, address: str) -> list[dict[str, object]]:
        """Returns the scrape targets."""
        fleet = self

        class Handler(http.server.BaseHTTPRequestHandler):
            def do_GET(self) -> None:
                self.send_response_only(200)
                self.end_headers()
                self.wfile.write(fleet.format_shard(int(self.path[1:]), fleet.failed_name))

        shard_indices = range(len(self.nodes) // SHARD_SIZE + 1)
        for index in shard_indices:
            for failed_name in ("", FAILED_RELAY):
                self.format_shard(index, failed_name)
        server = http.server.ThreadingHTTPServer((address, 0), Handler)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        endpoints = [f"{address}:{server.server_port}"]
        return [
            {"targets": endpoints, "labels": {"__metrics_path__": f"/{key}", "instance": str(key)}}
            for key in shard_indices
        ]


def measure_page(fleet: MockFleet, page_url: str, prometheus_url: str) -> dict[str, object]:
    latencies_s = []

    def fetch_status(query: str = "") -> dict:
        time.sleep(2)
        start_s = time.monotonic()
        status = json.loads(fetch_text(f"{page_url}/api/status?{query}"))
        latencies_s.append(time.monotonic() - start_s)
        return status

    def list_alerted_nodes() -> list[str]:
        alerts = json.loads(fetch_text(f"{prometheus_url}/api/v1/alerts"))["data"]["alerts"]
        return [alert["labels"].get("node") for alert in alerts if alert["state"] == "firing"]

    while fetch_status()["unmonitored_count"]:
        pass
    time.sleep(3 * SCRAPE_INTERVAL_S)
    latencies_s.clear()
    for _ in range(10):
        assert fetch_status()["incidents"] == []
    fleet.failed_name, failure_s = FAILED_RELAY, time.monotonic()
    while [incident["node"] for incident in fetch_status()["incidents"]] != [FAILED_RELAY]:
        pass
    named_s = time.monotonic() - failure_s
    while FAILED_RELAY not in list_alerted_nodes():
        fetch_status()
    alerted_s = time.monotonic() - failure_s
    (incident,) = fetch_status()["incidents"]
    head = json.loads(fetch_text(f"{prometheus_url}/api/v1/status/tsdb"))["data"]["headStats"]
    return {
        "series_count": head["numSeries"],
        "median_latency_s": round(statistics.median(latencies_s), 2),
        "max_latency_s": round(max(latencies_s), 2),
        "cause_named_s": round(named_s, 1),
        "alerted_s": round(alerted_s, 1),
        "alerted_nodes": list_alerted_nodes(),
        "unlocked_radio_count": incident["unlocked_radio_count"],
    }


def measure_past_latencies_s(page_url: str) -> list[float]:
    """Times both requests of the page for 10 distinct moments, before and after the failure."""
    latencies_s, end_s = [], int(time.time())
    for time_s in range(end_s - 70, end_s, 7):
        start_s = time.monotonic()
        status = json.loads(fetch_text(f"{page_url}/api/status?time={time_s}"))
        fetch_text(f"{page_url}/api/history")
        latencies_s.append(round(time.monotonic() - start_s, 2))
        assert status["state_counts"]["radio"]["locked"] > 0
        time.sleep(1)
    return latencies_s


def run_benchmark(directory: Path, radio_scale: float) -> None:
    (directory / "inventory.csv").write_text(format_inventory(CARRIER_PATH, radio_scale))
    plan = create_plan(directory / "inventory.csv", CARRIER_PATH, directory)
    write_plan(plan)
    fleet = MockFleet(plan, record_series(directory / "sample"))
    address = f"127.{random.randint(128, 254)}.{random.randint(0, 255)}.1"
    page_endpoint, prometheus_endpoint = f"{address}:9320", f"{address}:9321"
    (directory / "prometheus/targets.json").write_text(json.dumps(fleet.start_server(address)))
    config_path = directory / "prometheus/prometheus.yml"
    config = yaml.safe_load(format_prometheus_config(page_endpoint))
    config["scrape_configs"][0]["honor_labels"] = True
    config_path.write_text(yaml.safe_dump(config))
    command = [
        "prometheus",
        f"--config.file={config_path}",
        f"--storage.tsdb.path={directory}/data",
    ]
    command.append(f"--web.listen-address={prometheus_endpoint}")
    with run_process(command, directory / "prometheus.log") as prometheus:
        wait_for_log(prometheus, directory / "prometheus.log", "Server is ready")
        prometheus_url = f"http://{prometheus_endpoint}"
        command = ["synctree-fleet", "serve", str(directory), f"--listen={page_endpoint}"]
        command.append(f"--prometheus={prometheus_url}")
        page_url = f"http://{page_endpoint}"
        with run_process(command, directory / "serve.log") as server:
            print(wait_for_log(server, directory / "serve.log", "Page: .*")[0], flush=True)
            results = measure_page(fleet, page_url, prometheus_url)
            results["past_latencies_s"] = measure_past_latencies_s(page_url)
        # A restart empties the snapshot cache.
        with run_process(command, directory / "restart.log") as server:
            wait_for_log(server, directory / "restart.log", "Page: .*")
            results["cold_past_latencies_s"] = measure_past_latencies_s(page_url)
    print(json.dumps(results))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--radio-scale", type=float, default=1)
    with tempfile.TemporaryDirectory(prefix="synctree-fleet-") as temporary_directory:
        run_benchmark(Path(temporary_directory), parser.parse_args().radio_scale)
