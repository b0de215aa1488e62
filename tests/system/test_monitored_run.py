"""`synctree-lab run --monitor-port`, with the fleet's monitoring attached."""

import csv
import json
import subprocess

import pytest

from fleet_commands import SYNCTREE_FLEET
from harness import SYNCTREE_LAB, run_command, wait_until
from lab_commands import run_lab
from live_scenario import make_event, reserve_endpoints, write_scenario

MONITOR_PORT = 9400


def start_host(network, prefix, scenario, endpoints, index, *options):
    return network.start_process(
        *(*prefix, SYNCTREE_LAB, "run", scenario, "--output", scenario.parent),
        *("--hosts", ",".join(endpoints), "--host-index", index),
        *("--monitor-port", MONITOR_PORT, *options),
        stderr=subprocess.PIPE,
    )


def test_status_shows_the_hosted_radios_of_another_host(network, hosts, tmp_path):
    crash = make_event(0.5, "crash", "gm-b")
    scenario = write_scenario(
        tmp_path, link_limits={"floor_window_s": 60}, max_radio_processes=1, event=[crash]
    )
    monitor, worker = hosts
    endpoints = [
        f"[{host.address}]:7000" if ":" in host.address else f"{host.address}:7000"
        for host in hosts
    ]
    for host in hosts:
        run_command(*host.command_prefix, "ip", "link", "set", "lo", "up")
    start_host(network, monitor.command_prefix, scenario, endpoints, 0, "--host-share-percent", 0)
    start_host(network, worker.command_prefix, scenario, endpoints, 1)
    inventory_path, plan = tmp_path / "lab-inventory.csv", tmp_path / "plan"
    wait_until(inventory_path.exists, "host 0 writes the inventory")
    rows = csv.DictReader(inventory_path.read_text().splitlines())
    assert {row["management_address"] for row in rows if row["role"] != "radio"} == {worker.address}
    options = ["--classes", tmp_path / "lab-classes.toml", "--output", plan]
    run_command(SYNCTREE_FLEET, "plan", inventory_path, *options)
    network.start_process(
        *(*monitor.command_prefix, "prometheus", f"--storage.tsdb.path={plan}/data"),
        *(f"--config.file={plan}/prometheus/prometheus.yml", "--web.listen-address=127.0.0.1:9090"),
    )

    def shows_locked_radios_and_the_crash():
        command = [*monitor.command_prefix, SYNCTREE_FLEET, "status", plan, "--json"]
        status = json.loads(run_command(*command, expected_status=None).stdout or "{}")
        incidents = [(item["node"], item["cause"]) for item in status.get("incidents", [])]
        return incidents == [("gm-b", "down")] and status["state_counts"]["radio"] == {"locked": 8}

    wait_until(shows_locked_radios_and_the_crash, "status has every report", timeout_s=120)


def test_hosts_with_different_loopback_addresses_are_refused(network, tmp_path):
    scenario = write_scenario(tmp_path)
    endpoints = [f"{address}:{port}" for address, port in reserve_endpoints(2)]
    prefix = network.create_loopback_namespace()
    for process in [start_host(network, prefix, scenario, endpoints, index) for index in (0, 1)]:
        assert "requires the same loopback addresses" in process.communicate(timeout=120)[1]
        assert process.returncode == 2


@pytest.mark.parametrize(
    "options, message",
    [
        (("--monitor-port", 65_533), "at most 65532 for 4 servers"),
        (("--monitor-port", 0), "--monitor-port"),
        (("--monitor-port", MONITOR_PORT, "--set", "metrics_port=9319"), "exclude each other"),
    ],
)
def test_bad_monitor_port_is_bad_input(tmp_path, options, message):
    result = run_lab("run", write_scenario(tmp_path), tmp_path, *options, expected_status=2)
    assert message in result.stderr
