"""Times the page, the alerts and `commission` for a large fleet of mock relays.

Prometheus, `serve` and `commission` are real, and run on the first `--cores` of the allowed
cores. The mock takes the others. The last line is JSON. Run it through `./run bench fleet page`.
"""

import argparse
import gc
import json
import os
import random
import resource
import statistics
import subprocess
import sys
import threading
import time
import urllib.error
import urllib.request
from collections.abc import Callable
from pathlib import Path
from typing import Any

from synctree_fleet.installation import DATA_DIRECTORY
from synctree_fleet.lab_fleet import run_process, wait_for_log
from synctree_fleet.plan import load_plan

from mock_servers import MockFleet
from operate_tree import Tree
from plan_latency import list_rows

PAGE_URL, PROMETHEUS_URL = "http://127.0.0.1:9320", "http://127.0.0.1:9090"
VIEWER_COUNT = 3
TIMEOUT_S = 180


def fetch_json(url: str) -> Any:
    with urllib.request.urlopen(url, timeout=60) as response:
        return json.load(response)


def wait_until(condition: Callable[[], object], description: str) -> float:
    """Returns the seconds that it waited."""
    start_s = time.monotonic()
    while time.monotonic() - start_s < TIMEOUT_S:
        try:
            if condition():
                return round(time.monotonic() - start_s, 1)
        except urllib.error.URLError:
            pass
        time.sleep(0.25)
    sys.exit(f"timed out after {TIMEOUT_S} s: {description}")


def record_relay_metrics(directory: Path) -> str:
    """Returns a scrape of a real relay with two parents and two radios."""
    tree = Tree(directory, 2, 2)
    tree.run_plan()
    tree.start_apply(tree.command).wait()
    tree.wait_for_redundancy()
    time.sleep(2)
    address = load_plan(directory / "plan").inventory["relay-0"].management_address
    with urllib.request.urlopen(f"http://{address}:9319/metrics") as response:
        text = response.read().decode()
    for path in tree.hosts.glob("*/pid"):
        os.kill(int(path.read_text()), 15)
    return text


def list_alerts() -> list[str]:
    alerts = fetch_json(f"{PROMETHEUS_URL}/api/v1/alerts")["data"]["alerts"]
    labels = [alert["labels"] for alert in alerts if alert["state"] == "firing"]
    return [item.get("node", item["alertname"]) for item in labels]


def is_healthy() -> bool:
    status = fetch_json(f"{PAGE_URL}/api/status")
    return not (status["unmonitored_count"] or status["incident_count"] or list_alerts())


class Viewers:
    """Each asks for the page's data or for one radio, twice a second."""

    def __init__(self, radio_count: int) -> None:
        self.radio_count, self.outdated_count = radio_count, 0
        self.latencies_s: list[float] = []
        self.stop_event = threading.Event()
        self.threads = [threading.Thread(target=self.view_page) for _ in range(VIEWER_COUNT)]

    def view_page(self) -> None:
        while not self.stop_event.wait(random.random()):
            name = f"radio-{random.randrange(self.radio_count)}"
            query, start_s = random.choice(["", f"node={name}", f"search={name}"]), time.monotonic()
            try:
                is_outdated = fetch_json(f"{PAGE_URL}/api/status?{query}")["outdated_cause"]
            except OSError:
                is_outdated = True
            self.outdated_count += bool(is_outdated)
            self.latencies_s.append(time.monotonic() - start_s)

    def summarize_latencies(self) -> dict[str, float]:
        return {
            "request_count": len(self.latencies_s),
            "outdated_count": self.outdated_count,
            "median_latency_s": round(statistics.median(self.latencies_s), 3),
            "p99_latency_s": round(statistics.quantiles(self.latencies_s, n=100)[98], 3),
            "max_latency_s": round(max(self.latencies_s), 3),
        }


def measure_alerts(fleet: MockFleet, failure_count: int) -> dict[str, Any]:
    """Every second failed relay hangs. The last fault is a relay that is 3.8 µs out of phase."""
    relay_names = [name for name in fleet.clients if fleet.inventory[name].parents]
    *names, shifted_name = random.sample(relay_names, failure_count + 1)
    delays_s, wrong_alerts = [], []
    for index, name in enumerate(names):
        time.sleep(random.uniform(0, 5))
        start_s = time.monotonic()
        fleet.failed_names, fleet.hung_names = {name}, {name} if index % 2 else set()
        fleet.update_nodes([name])
        wait_until(list_alerts, f"the failure of {name} raises an alert")
        delays_s.append(round(time.monotonic() - start_s, 1))
        time.sleep(5)
        wrong_alerts += [] if (alerts := list_alerts()) == [name] else [alerts]
        fleet.failed_names, fleet.hung_names = set(), set()
        fleet.update_nodes([name])
        wait_until(is_healthy, f"the alert of {name} ends")
        print(f"{name}: alerted after {delays_s[-1]} s", flush=True)
    fleet.shifts_ns[shifted_name] = 3800
    fleet.update_nodes([shifted_name])
    phase_s = wait_until(list_alerts, f"the phase of {shifted_name} raises an alert")
    wrong_alerts += [] if (alerts := list_alerts()) == [shifted_name] else [alerts]
    fleet.shifts_ns.clear()
    fleet.update_nodes([shifted_name])
    results = {"alert_delays_s": delays_s, "phase_alert_s": phase_s, "wrong_alerts": wrong_alerts}
    if radios := list(fleet.plan.third_party_radios.values()):
        wait_until(is_healthy, f"the alert of {shifted_name} ends")
        radio = random.choice(radios)
        fleet.shifts_ns[radio.name] = 3000
        fleet.update_nodes(radio.parents)
        results["radio_alert_s"] = wait_until(list_alerts, f"{radio.name} raises an alert")
        wrong_alerts += [] if (alerts := list_alerts()) == [radio.name] else [alerts]
    return results


def read_peak_memory_gib(process: subprocess.Popen[bytes]) -> float:
    text = Path(f"/proc/{process.pid}/status").read_text()
    return round(int(text.partition("VmHWM:")[2].split()[0]) / 2**20, 2)


def run_benchmark(arguments: argparse.Namespace) -> dict[str, Any]:
    directory, cores = arguments.output, sorted(os.sched_getaffinity(0))
    prefix = ["taskset", "--cpu-list", ",".join(map(str, cores[: arguments.cores]))]
    results: dict[str, Any] = {}

    def time_command(name: str, *options: str) -> None:
        start_s = time.monotonic()
        command = [*prefix, "synctree-fleet", name, *options]
        result = subprocess.run(command, cwd=directory, stdout=subprocess.PIPE, text=True)
        results[f"{name}_s"] = round(time.monotonic() - start_s, 1)
        print(
            *result.stdout.splitlines()[:6],
            f"{name}: {results[f'{name}_s']} s",
            sep="\n",
            flush=True,
        )
        if result.returncode > (name == "plan"):
            sys.exit(f"{name} exited with status {result.returncode}")

    relay_metrics = record_relay_metrics(directory / "sample")
    site_count = arguments.radios // (1 + arguments.site_radios)
    rows = [
        "name,role,parents,oscillator,link,address,third_party,parent_interface",
        *list_rows(arguments.relays, site_count),
        *(
            f"radio-{index},radio,radio-{index % site_count},,fibre,02{index:010x},yes,"
            f"eth{index // site_count}"
            for index in range(site_count, arguments.radios)
        ),
    ]
    (directory / "inventory.csv").write_text("\n".join(rows))
    classes_option = f"--classes={DATA_DIRECTORY}/samples/classes.toml"
    time_command("plan", "inventory.csv", classes_option, "--output=plan")
    os.sched_setaffinity(0, cores[arguments.cores :] or cores)
    fleet = MockFleet(load_plan(directory / "plan"), relay_metrics)
    fleet.prepare_details()
    fleet.start_servers()
    gc.freeze()  # A full collection would stop every mock server for seconds.
    command = [*prefix, "prometheus", f"--config.file={directory}/plan/prometheus/prometheus.yml"]
    command += [f"--storage.tsdb.path={directory}/data", "--web.listen-address=127.0.0.1:9090"]
    with (
        run_process(command, directory / "prometheus.log") as prometheus,
        run_process(
            [*prefix, "synctree-fleet", "serve", f"{directory}/plan"], directory / "serve.log"
        ) as server,
    ):
        wait_for_log(server, directory / "serve.log", "Page: ")
        wait_until(is_healthy, "every node is monitored")
        time_command("status", "plan")
        if arguments.commission_only:
            time_command("commission", "plan")
            results["first_plan_s"] = results["plan_s"]
            rows.append("new,radio,relay-0 relay-1,tcxo,access,127.15.0.1")
            (directory / "inventory.csv").write_text("\n".join(rows))
            time_command("plan", "inventory.csv", classes_option, "--output=plan")
            return results
        time.sleep(arguments.soak_s)
        viewers = Viewers(arguments.radios)
        for thread in viewers.threads:
            thread.start()
        try:
            results |= measure_alerts(fleet, arguments.failures)
        finally:
            viewers.stop_event.set()
        results |= viewers.summarize_latencies()
        head = fetch_json(f"{PROMETHEUS_URL}/api/v1/status/tsdb")["data"]["headStats"]
        results["series_count"] = head["numSeries"]
        results["prometheus_gib"] = read_peak_memory_gib(prometheus)
        results["serve_gib"] = read_peak_memory_gib(server)
        print(json.dumps(results), flush=True)
        time_command("commission", "plan")
    return results


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--relays", type=int, default=4000)
    parser.add_argument("--radios", type=int, default=300_000)
    parser.add_argument(
        "--site-radios", type=int, default=0, help="third-party radios below each other radio"
    )
    parser.add_argument("--cores", type=int, default=8)
    parser.add_argument("--failures", type=int, default=5)
    parser.add_argument("--soak-s", type=int, default=0, help="a wait before the first failure")
    parser.add_argument(
        "--commission-only",
        action="store_true",
        help="skip the page and the alerts, and plan a new row",
    )
    parser.add_argument("--output", type=Path, required=True, help="a new directory")
    _, max_file_count = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max_file_count, max_file_count))
    results = run_benchmark(parser.parse_args())
    print(json.dumps(results))
    return 1 if results.get("wrong_alerts") else 0


if __name__ == "__main__":
    sys.exit(main())
