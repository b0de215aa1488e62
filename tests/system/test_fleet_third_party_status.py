"""The incidents and alerts of third parties: from given reports, and from ptp4l in the lab."""

import json
import struct
import time
import tomllib
from pathlib import Path
from subprocess import PIPE

import pytest

from chromium import start_chromium, wait_for_text
from fleet_commands import HEADER, SYNCTREE_FLEET, read_config, run_plan
from harness import SYNCTREE_LAB, SYNCTREECTL, allocate_address, run_command, wait_until
from live_scenario import make_node, write_scenario
from monitoring import METRICS_PORT, fetch_http
from recorded_fleet import PAGE_PORT, PROMETHEUS_PORT, RecordedFleet
from synctree_fleet.config_text import format_config
from synctree_fleet.incidents import IncidentFinder
from synctree_fleet.plan import load_plan
from synctree_fleet.prometheus_config import format_prometheus_config
from synctree_fleet.snapshot import NodeState
from synctree_fleet.third_party_status import ThirdPartyMonitor, compute_client_checksum
from test_fleet_third_parties import INVENTORY, SETTINGS

ACTIVE, STANDBY, MEASURED = 1, 2, 5
HEALTHY_ENTRIES = {
    ("site", "unit-1"): (MEASURED, 100),
    ("site", "unit-2"): (ACTIVE, 0),
    ("hub", "unit-3"): (MEASURED, -1400),
    ("gm", "unit-3"): (STANDBY | 4, 9000),
}
OFF, UNSERVED = (MEASURED, 3000), (0, 0)


@pytest.mark.parametrize(
    "entries, states, expected",
    [
        ({}, {}, []),
        ({("gm", "unit-1"): OFF}, {}, []),
        ({("site", "unit-1"): OFF}, {}, [("unit-1", "out_of_phase", ["unit-1"])]),
        ({("site", "unit-2"): UNSERVED}, {}, [("unit-2", "unserved", ["unit-2"])]),
        ({("hub", "unit-3"): UNSERVED}, {}, [("unit-3", "unserved", ["unit-3"])]),
        (
            {("site", "unit-1"): OFF, ("site", "unit-2"): OFF},
            {},
            [("site", "radios_out_of_phase", ["unit-1", "unit-2"])],
        ),
        (
            {("site", "unit-1"): None, ("site", "unit-2"): None},
            {"site": NodeState("down")},
            [("site", "down", ["site", "unit-1", "unit-2"])],
        ),
        (
            {("site", "unit-1"): OFF},
            {"site": NodeState("holdover", reason="no_response")},
            [("site", "no_response", ["site", "unit-1", "unit-2"])],
        ),
        (
            {},
            {"hub": NodeState("locked", "gm", unusable_sources={"core": "no_response"})},
            [("core", "down", [])],
        ),
    ],
)
def test_each_fault_gives_one_incident(tmp_path, entries, states, expected):
    run_plan(tmp_path, INVENTORY, SETTINGS)
    plan = load_plan(tmp_path / "plan")
    snapshot = {
        name: NodeState("locked", next(iter(node.parents), None))
        for name, node in plan.inventory.items()
    }
    snapshot |= {"core": NodeState()} | states
    sections = []
    for (parent, name), entry in (HEALTHY_ENTRIES | entries).items():
        if entry:
            values = compute_client_checksum(plan.all_nodes[name]), *entry, 50, entry[1]
            sections.append((parent, struct.pack(">6xIB3xfff", *values)))
    monitor = ThirdPartyMonitor(plan)
    monitor.add_grandmasters(snapshot)
    monitor.add_radios(snapshot, sections)
    incidents = IncidentFinder(plan).find_incidents(snapshot)
    assert [
        (item.node, item.cause, item.unlocked_radios + item.shifted_radios) for item in incidents
    ] == expected
    assert all(state.state != "unmonitored" for state in snapshot.values())


def test_grandmaster_without_its_reference_is_the_one_incident(network):
    inventory = INVENTORY.replace("core gm", "core").replace("hub gm", "hub")
    fleet = RecordedFleet(network, inventory, SETTINGS)
    fleet.conditions = {("hub", "core"): "reference_lost", ("site", "hub"): "reference_lost"}
    fleet.reasons = {"hub": "reference_lost", "site": "reference_lost"}
    assert fleet.fetch_incidents() == [("core", "reference_lost", ["site"])]


LAB_CLASSES = f"""metrics_port = {METRICS_PORT}
scrape_radios = false
authentication = false
[link.patch]
declared = {{ max_asymmetry_ns = 30, floor_window_s = 60 }}
"""
LAB_PEERS = """[[peer]]
program = "ptp4l"
nodes = ["vendor-*-0"]
settings = "net_sync_monitor 1\\nhybrid_e2e 1"
[[peer]]
program = "ptp4l"
nodes = ["vendor-site-1"]
settings = "net_sync_monitor 1\\nhybrid_e2e 1\\ndelayAsymmetry 3000"
"""


def start_lab_fleet(network):
    """Plans the nodes of a running lab, and gives each daemon its planned [[monitor]] tables."""
    directory, radios = network.directory, {"oscillator": "local", "link": "quiet"}
    nodes = [
        {"name": "gm", "role": "grandmaster", "oscillator": "reference"},
        make_node("hub", "relay", ["gm"], vendor_radios=radios),
        make_node("site", "radio", ["hub"], vendor_radios=radios | {"count": 3}),
    ]
    scenario = write_scenario(directory, node=nodes, metrics_port=METRICS_PORT)
    (directory / "peers.toml").write_text(LAB_PEERS)
    options = ["--output", directory / "lab", "--peers", directory / "peers.toml"]
    lab = network.start_process(SYNCTREE_LAB, "run", scenario, *options, stderr=PIPE)
    run_directory = Path(lab.stderr.readline().split()[-1])
    assert "0 s of" in lab.stderr.readline()
    rows, paths = [f"{HEADER},third_party,parent_interface"], {}
    for node in nodes:
        name, parents = node["name"], " ".join(node.get("parents", ()))
        paths[name] = run_directory / name / "synctreed.toml"
        config = tomllib.loads(paths[name].read_text())
        rows.append(f"{name},{node['role']},{config['network']['address']},{parents},ocxo,patch")
        for index, port in enumerate(config.get("ethernet_port", ())):
            address = f"020000{1 + int(port['interface'].removeprefix('link')):06x}"
            rows.append(f"{name}-{index},radio,{address},{name},,patch,yes,{port['interface']}")
    run_plan(directory, "\n".join(rows), LAB_CLASSES, expected_status=1)
    for name in ("hub", "site"):
        with paths[name].open("a") as file:
            file.write(format_config({"monitor": read_config(directory, name)["monitor"]}))
        command = [SYNCTREECTL, "--config", paths[name], "reload"]
        wait_until(lambda: not run_command(*command, expected_status=None).returncode, "a reload")
    return lab


def test_ptp4l_that_is_3_us_off_raises_the_only_alert(network):
    lab = start_lab_fleet(network)
    directory, address = network.directory / "plan", allocate_address()
    page_endpoint, endpoint = f"{address}:{PAGE_PORT}", f"{address}:{PROMETHEUS_PORT}"
    config_path = directory / "prometheus/prometheus.yml"
    config_path.write_text(format_prometheus_config(page_endpoint))
    options = [f"--storage.tsdb.path={directory}/data", f"--web.listen-address={endpoint}"]
    network.start_process("prometheus", f"--config.file={config_path}", *options)
    options = [directory, "--prometheus", f"http://{endpoint}"]
    network.start_process(SYNCTREE_FLEET, "serve", *options, "--listen", page_endpoint)
    expected = {"site": "locked", "hub-0": "measured", "site-0": "measured"}
    expected |= {"site-1": "out_of_phase", "site-2": "unmeasured"}

    def find_status():
        result = run_command(SYNCTREE_FLEET, "status", *options, "--json", expected_status=None)
        status = json.loads(result.stdout or '{"radios": {"nodes": []}}')
        radios = {node["name"]: node for node in status["radios"]["nodes"]}
        states = {name: node["state"] for name, node in radios.items()}
        # The servos have settled.
        is_settled = states == expected and abs(abs(radios["site-1"]["error_ns"]) - 3000) < 500
        return is_settled and status["incident_count"] == 1 and status

    def list_alerted_nodes():
        alerts = json.loads(fetch_http(address, PROMETHEUS_PORT, "/api/v1/alerts"))["data"]
        firing = [alert["labels"] for alert in alerts["alerts"] if alert["state"] == "firing"]
        return [item["node"] for item in firing if item["alertname"] == "SynctreeIncident"]

    start_s = time.monotonic()
    (incident,) = wait_until(find_status, f"the radios are {expected}", 180)["incidents"]
    assert (incident["node"], incident["cause"]) == ("site-1", "out_of_phase")
    wait_until(lambda: list_alerted_nodes() == ["site-1"], "only that radio has an alert")
    print(f"Alert {time.monotonic() - start_s:.0f} s after the start")
    with start_chromium() as browser:
        browser.get(f"http://{page_endpoint}/#node=site")
        wait_for_text(browser, "#incidents", "site-1 is ")
        wait_for_text(browser, "#tree", "served, unmeasured")
    lab.terminate()
    lab.wait(timeout=60)
