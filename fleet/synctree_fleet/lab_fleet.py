"""Runs a plan's scenario live in synctree-lab, with a Prometheus that scrapes it."""

import contextlib
import csv
import io
import os
import re
import shutil
import subprocess
import time
import tomllib
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from .files import InputError
from .installation import SYNCTREE_LAB
from .inventory import COLUMNS
from .plan import Plan
from .plan_output import write_plan
from .prometheus_api import PrometheusClient
from .prometheus_config import PROMETHEUS_CONFIG_PATH, format_endpoint, format_prometheus_config

PROMETHEUS_PORT = 9321
STARTUP_TIMEOUT_S = 120


@dataclass
class LabFleet:
    lab: subprocess.Popen[bytes]
    run_directory: Path
    client: PrometheusClient


@contextlib.contextmanager
def run_process(command: list[str], log_path: Path) -> Iterator[subprocess.Popen[bytes]]:
    with log_path.open("w") as log:
        # setpriv ends the child even if this process is killed.
        prefix = ["setpriv", "--pdeathsig", "TERM"]
        with subprocess.Popen(prefix + command, stdout=log, stderr=log) as process:
            try:
                yield process
            finally:
                process.terminate()


def wait_for_log(process: subprocess.Popen[bytes], log_path: Path, pattern: str) -> re.Match[str]:
    deadline_s = time.monotonic() + STARTUP_TIMEOUT_S
    while not (match := re.search(pattern, log_path.read_text())):
        if process.poll() is not None or time.monotonic() > deadline_s:
            raise InputError(f"a program did not start; {log_path}:\n{log_path.read_text()}")
        time.sleep(0.1)
    return match


def adopt_lab_addresses(plan: Plan, run_directory: Path) -> None:
    """Rewrites the plan with the loopback addresses and interfaces that the lab has assigned."""
    text = io.StringIO()
    writer = csv.DictWriter(text, COLUMNS)
    writer.writeheader()
    for name, node in plan.inventory.items():
        config = tomllib.loads((run_directory / name / "synctreed.toml").read_text())
        node.address, node.interface = config["network"]["address"], config["network"]["interface"]
        node.management_address = node.address
        links = node.links if len(set(node.links)) > 1 else node.links[:1]
        row = {"parents": " ".join(node.parents), "link": " ".join(links)}
        row["neighbors"] = " ".join(node.neighbors)
        writer.writerow({column: row.get(column, getattr(node, column, "")) for column in COLUMNS})
    plan.inventory_text = text.getvalue()
    write_plan(plan)


@contextlib.contextmanager
def run_lab_fleet(
    plan: Plan, lab_options: list[str], fleet_endpoint: str | None, scrape_interval_s: int
) -> Iterator[LabFleet]:
    if not shutil.which("prometheus"):
        raise InputError("prometheus is not in PATH; install the Debian package prometheus")
    write_plan(plan)
    directory = plan.directory
    lab_command = [os.fspath(SYNCTREE_LAB), "run", f"{directory}/scenario.toml", *lab_options]
    lab_command += [f"--output={directory}/lab", f"--set=metrics_port={plan.metrics_port}"]
    with run_process(lab_command, directory / "lab.log") as lab:
        run_directory = Path(wait_for_log(lab, directory / "lab.log", "Run directory: (.*)\n")[1])
        adopt_lab_addresses(plan, run_directory)
        nodes = plan.inventory.values()
        config_path = directory / PROMETHEUS_CONFIG_PATH
        config_path.write_text(format_prometheus_config(fleet_endpoint, scrape_interval_s))
        # The lab has reserved its addresses, so no other fleet listens here.
        endpoint = format_endpoint(next(iter(nodes)).address, PROMETHEUS_PORT)
        command = ["prometheus", f"--config.file={config_path}"]
        command += [f"--storage.tsdb.path={directory}/metrics", f"--web.listen-address={endpoint}"]
        with run_process(command, directory / "prometheus.log") as prometheus:
            wait_for_log(prometheus, directory / "prometheus.log", "Server is ready")
            yield LabFleet(lab, run_directory, PrometheusClient(f"http://{endpoint}"))
