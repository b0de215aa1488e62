"""Reports of real daemons, as the fleet tool reads them from the servers' tables."""

import json
import signal
import sys
import time
import tomllib

import pytest

from fleet_commands import HEADER, SYNCTREE_FLEET, run_plan
from harness import (
    EVENT_PORT,
    SOURCE_DIRECTORY,
    SYNCTREED,
    allocate_address,
    run_command,
    wait_until,
)
from monitoring import METRICS_PORT, fetch_http
from recorded_fleet import PROMETHEUS_PORT

sys.path.insert(0, str(SOURCE_DIRECTORY / "bench/fleet"))
import mock_reports  # noqa: E402
from mock_servers import LINE_PATTERN, MockFleet  # noqa: E402
from synctree_fleet import processes, report_details, report_reader, report_table  # noqa: E402
from synctree_fleet.plan import load_plan  # noqa: E402
from synctree_fleet.running_fleet import parse_node  # noqa: E402
from synctree_fleet.scrape_reader import ScrapeReader, parse_samples  # noqa: E402

PARENTS = {"gm": "", "first": "gm", "second": "gm", "dual": "first second", "single": "first"}
RADIO_NAMES = ["dual", "single"]
CLASSES = f"""timestamping = "kernel"
phase_budget_ns = 1e7
scrape_radios = false
metrics_port = {METRICS_PORT}
[oscillator.host]
declared = {{ max_offset_ppb = 600000, max_wander_ppb = 2000 }}
[link.loopback]
declared = {{ max_asymmetry_ns = 1e6, min_round_trip_ns = 1 }}
[settings.oscillator.host]
network.port = {EVENT_PORT}
[settings.grandmaster]
reference.source = "system_clock"
[settings.node.dual]
parents.second.short_exchange = false
"""


class LiveFleet:
    def __init__(self, network):
        self.network, self.directory = network, network.directory
        rows = [HEADER]
        for name, parents in PARENTS.items():
            role = "radio" if name in RADIO_NAMES else "relay" if parents else "grandmaster"
            rows.append(f"{name},{role},{allocate_address()},{parents},host,loopback")
        run_plan(self.directory, "\n".join(rows), CLASSES, expected_status=1)
        self.plan, self.daemons = load_plan(self.directory / "plan"), {}
        for name in PARENTS:
            with open(self.plan.get_config_path(name), "a") as config:
                config.write(f'[paths]\nclock_page = "{name}.page"\ncontrol_socket = "{name}.s"\n')
            self.daemons[name] = network.start_process(
                SYNCTREED, "--config", self.plan.get_config_path(name)
            )
        wait_until(lambda: self.count_usable_links() == 3, "each link of a radio is usable")

    def fetch_reports(self):
        return report_reader.ReportReader(self.plan).fetch_nodes(RADIO_NAMES)

    def count_usable_links(self):
        nodes = [node for node in self.fetch_reports().values() if node.is_locked]
        return sum(link.condition == "usable" for node in nodes for link in node.links.values())

    def fetch_metrics(self, name):
        return fetch_http(self.plan.inventory[name].address, METRICS_PORT, "/metrics")

    def start_prometheus(self):
        config_path = self.directory / "plan/prometheus/prometheus.yml"
        config = {"job_name": "synctree", "file_sd_configs": [{"files": ["targets.json"]}]}
        config_path.write_text(json.dumps({"scrape_configs": [config | {"scrape_interval": "1s"}]}))
        endpoint = f"{allocate_address()}:{PROMETHEUS_PORT}"
        options = [f"--storage.tsdb.path={self.directory}/data", f"--web.listen-address={endpoint}"]
        self.network.start_process("prometheus", f"--config.file={config_path}", *options)
        self.url = f"http://{endpoint}"

    def run_fleet(self, command, *options):
        arguments = [SYNCTREE_FLEET, command, self.plan.directory, "--prometheus", self.url]
        return run_command(*arguments, *options, expected_status=None)

    def wait_for_radios(self, expected_states, *options):
        def find_status():
            status = json.loads(self.run_fleet("status", "--json", *options).stdout or "{}")
            radios = {node["name"]: node for node in status.get("radios", {}).get("nodes", ())}
            states = [radios.get(name, {}).get("state") for name in RADIO_NAMES]
            relay_counts = status.get("state_counts", {}).get("relay", {})
            return states == expected_states and "unmonitored" not in relay_counts and status

        return wait_until(find_status, f"the radios are {expected_states}")


@pytest.fixture
def fleet(network):
    return LiveFleet(network)


def test_forked_processes_decode_the_same_reports(fleet, monkeypatch):
    def fetch_complete_tables():
        tables = report_table.fetch_tables(fleet.plan, ["first", "second"], "/reports?details", 30)
        radios = [fleet.plan.inventory[name] for name in RADIO_NAMES]
        nodes = report_reader.decode_reports(tables, radios)
        return sorted(nodes) == RADIO_NAMES and (tables, nodes)

    tables, expected = wait_until(fetch_complete_tables, "each radio has a complete report")
    monkeypatch.setattr(report_reader, "fetch_tables", lambda *_: tables)
    monkeypatch.setattr(processes, "MIN_NODES_PER_PROCESS", 1)
    assert fleet.fetch_reports() == expected


def test_report_has_what_a_scrape_has_and_the_mock_sends_the_same_bytes(fleet):
    def read_measured_node(reader):
        node = reader.read_nodes(["dual"], 0)[0].get("dual")
        return (
            node and all("lowest_ns" in link.measurement for link in node.links.values()) and node
        )

    readers = report_reader.ReportReader(fleet.plan), ScrapeReader(fleet.plan)
    reported, scraped = (
        wait_until(lambda: read_measured_node(reader), "the links have a floor")
        for reader in readers
    )
    for link, scraped_link in zip(reported.links.values(), scraped.links.values()):
        assert link.measurement.keys() == scraped_link.measurement.keys()
        link.measurement = scraped_link.measurement
    reported.time_s = scraped.time_s
    assert reported == scraped

    address = report_table.pack_address(fleet.plan.inventory["dual"].address)
    (table,) = report_table.fetch_tables(fleet.plan, ["second"], "/reports?details", 30).values()
    ((actual_address, _, sections),) = report_reader.iterate_reports(table)
    node = report_details.decode_running_node("", 0, sections)
    measurements = [link.measurement for link in node.links.values()]
    fields_end, numbers = report_table.STATE_LAYOUTS[2]
    bound_ns, *offsets_ns = numbers.unpack_from(sections[0], fields_end)
    links = [
        mock_reports.MockLink(
            parent_address, link.condition, offset_ns, link.measurement["bound_ns"]
        )
        for (parent_address, link), offset_ns in zip(node.links.items(), offsets_ns)
    ]
    with open(fleet.plan.get_config_path("dual"), "rb") as file:
        config = tomllib.load(file)
    mock = MockFleet(fleet.plan, fleet.fetch_metrics("first"))
    expected = [mock_reports.encode_state("radio", bound_ns, links)]
    mock.selector.key_plan.uses_link_keys = False  # These daemons were installed by hand.
    digest = mock.selector.compute_planned_digest(fleet.plan.inventory["dual"], config)
    expected += mock_reports.encode_details(config, digest, measurements)
    # The generation is random, and a radio can follow either of two equal parents.
    active_offset = 10
    actual = [bytearray(section[:2] + bytes(4) + section[6:]) for section in sections]
    actual[0][active_offset] = expected[0][active_offset]
    assert (actual_address, actual) == (address, expected)

    for item in fleet.plan.inventory.values():
        mock.update_node(item)
    texts = mock.build_body("first", b"/metrics").decode(), fleet.fetch_metrics("first")
    mock_names, names = (sorted(line[0] for line in LINE_PATTERN.findall(text)) for text in texts)
    assert mock_names == names


def test_radios_are_monitored_and_reconciled_without_a_scrape_of_them(fleet):
    fleet.start_prometheus()
    assert fleet.wait_for_radios(["locked", "locked"])["incidents"] == []
    assert 'synctree_radio_reports{state="locked"} 2' in fleet.fetch_metrics("first")
    assert "0 pending for apply" in fleet.run_fleet("commission").stdout
    reader = report_reader.DirectReader(fleet.plan, max_scraped_count=0)
    nodes, _ = reader.reports.read_nodes(RADIO_NAMES, start_s := time.time() - 1)
    assert nodes and all(start_s <= node.time_s < time.time() for node in nodes.values())

    fleet.daemons["dual"].send_signal(signal.SIGSTOP)
    assert reader.read_nodes(["dual"], time.time()) == ({}, set())
    (incident,) = fleet.wait_for_radios(["down", "locked"])["incidents"]
    assert incident["node"] == "dual" and "its last report is stale" in incident["summary"]
    fleet.wait_for_radios(["stale", "locked"], "--age-s=1")

    fleet.daemons["dual"].send_signal(signal.SIGCONT)
    fleet.daemons["first"].kill()
    expected = [("first", "down", ["single"], ["dual"])]

    def list_incidents():
        incidents = fleet.wait_for_radios(["locked", "holdover"])["incidents"]
        keys = ("node", "cause", "unlocked_radios", "degraded_radios")
        return [tuple(map(incident.get, keys)) for incident in incidents]

    wait_until(lambda: list_incidents() == expected, "the relay is the only incident")


def test_counts_do_not_show_a_planned_radio_as_locked_in_place_of_an_unplanned_one(fleet):
    fleet.start_prometheus()
    fleet.wait_for_radios(["locked", "locked"], "--prometheus-only")
    inventory = (fleet.directory / "inventory.csv").read_text()
    inventory = inventory.replace(
        f",{fleet.plan.inventory['single'].address},", f",{allocate_address()},"
    )
    run_plan(fleet.directory, inventory, CLASSES, expected_status=1)
    fleet.wait_for_radios(["locked", "unmonitored"], "--prometheus-only")


def test_ethernet_client_port_is_read_as_a_link_outside_the_plan(fleet):
    text = fleet.fetch_metrics("single")
    endpoint = f"{fleet.plan.inventory['first'].address}:{EVENT_PORT}"
    node = parse_node("", 0, parse_samples(text.replace(endpoint, "ethernet:eth1")))
    assert node and list(node.links) == ["ethernet:first"]
