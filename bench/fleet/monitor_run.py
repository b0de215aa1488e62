"""Runs host 0 of a live run, with the fleet's monitoring attached, and records what that shows.

`plan`, Prometheus and `serve` are the shipped ones, and listen on their default loopback ports.
Times are scenario times. The last line is JSON, and the exit status is the lab's. Run it through
`./run bench fleet monitor`.
"""

import argparse
import json
import os
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

from synctree_fleet.lab_fleet import run_process, wait_for_log

from page_latency import PAGE_URL, PROMETHEUS_URL, fetch_json, list_alerts, read_peak_memory_gib

POLL_INTERVAL_S = 1
PRINTED_ALERT_COUNT = 5


class Timeline:
    """The alerts and the page, from the start of the scenario."""

    def __init__(self) -> None:
        self.start_s = time.monotonic()
        self.alert_times_s: dict[str, float] = {}
        self.latencies_s: list[float] = []
        self.outdated_count = 0
        self.last_text = ""

    def read_time_s(self) -> float:
        return round(time.monotonic() - self.start_s, 1)

    def poll_monitoring(self) -> None:
        request_s = time.monotonic()
        try:
            status = fetch_json(f"{PAGE_URL}/api/status")
            self.latencies_s.append(time.monotonic() - request_s)
            alerts = sorted(list_alerts())
        except OSError as error:
            self.outdated_count += 1
            self.print_change(f"no answer: {error}")
            return
        self.outdated_count += bool(status["outdated_cause"])
        for name in alerts:
            self.alert_times_s.setdefault(name, self.read_time_s())
        self.print_change(
            f"{status['state_counts'].get('radio')}, {status['incident_count']} incidents, "
            f"{len(alerts)} alerts {alerts[:PRINTED_ALERT_COUNT]} {status['outdated_cause'] or ''}"
        )

    def print_change(self, text: str) -> None:
        if text != self.last_text:
            print(f"{self.read_time_s():6} s: {text}", flush=True)
        self.last_text = text


def describe_load(process: subprocess.Popen[bytes]) -> dict[str, float]:
    fields = Path(f"/proc/{process.pid}/stat").read_text().rpartition(")")[2].split()
    cpu_s = (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")
    return {"cpu_s": cpu_s, "peak_gib": read_peak_memory_gib(process)}


def monitor_run(
    lab: subprocess.Popen[bytes], output_directory: Path, plan_directory: Path, duration_s: float
) -> dict[str, Any]:
    timeline = Timeline()
    command = ["synctree-fleet", "plan", f"{output_directory}/lab-inventory.csv"]
    command += [f"--classes={output_directory}/lab-classes.toml", f"--output={plan_directory}"]
    if subprocess.run(command, stdout=subprocess.DEVNULL).returncode not in (0, 1):
        sys.exit("synctree-fleet plan failed")
    results: dict[str, Any] = {"plan_s": timeline.read_time_s()}
    command = ["prometheus", f"--config.file={plan_directory}/prometheus/prometheus.yml"]
    command += [f"--storage.tsdb.path={plan_directory}/data", "--web.listen-address=127.0.0.1:9090"]
    serve_command = ["synctree-fleet", "serve", str(plan_directory)]
    with (
        run_process(command, output_directory / "prometheus.log") as prometheus,
        run_process(serve_command, output_directory / "serve.log") as server,
    ):
        wait_for_log(prometheus, output_directory / "prometheus.log", "Server is ready")
        wait_for_log(server, output_directory / "serve.log", "Page: ")
        while lab.poll() is None and timeline.read_time_s() < duration_s:
            timeline.poll_monitoring()
            time.sleep(POLL_INTERVAL_S)
        head = fetch_json(f"{PROMETHEUS_URL}/api/v1/status/tsdb")["data"]["headStats"]
        latencies_s = timeline.latencies_s or [0]
        return results | {
            "series_count": head["numSeries"],
            "prometheus": describe_load(prometheus),
            "serve": describe_load(server),
            "request_count": len(timeline.latencies_s),
            "outdated_count": timeline.outdated_count,
            "median_latency_s": round(statistics.median(latencies_s), 3),
            "max_latency_s": round(max(latencies_s), 3),
            "alert_times_s": timeline.alert_times_s,
        }


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--output", type=Path, required=True)
    parser.add_argument("--duration-s", required=True)
    parser.add_argument("--monitor-port", required=True)
    parser.epilog = "The scenario and all options also go to `synctree-lab run`."
    arguments, _ = parser.parse_known_args()
    arguments.output.mkdir(parents=True, exist_ok=True)
    log_path = arguments.output / "lab.log"
    with (
        run_process(["synctree-lab", "run", *sys.argv[1:]], log_path) as lab,
        tempfile.TemporaryDirectory(dir="/dev/shm") as plan_directory,
    ):
        wait_for_log(lab, log_path, " 0 s of")
        duration_s = float(arguments.duration_s)
        results = monitor_run(lab, arguments.output, Path(plan_directory), duration_s)
        status = lab.wait()
    print(json.dumps(results))
    return status


if __name__ == "__main__":
    sys.exit(main())
