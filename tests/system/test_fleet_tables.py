"""The incidents that follow from the reports, with mock servers on loopback."""

import random
import sys

import pytest

from chromium import get_text, start_chromium, wait_for_text
from fleet_commands import HEADER, run_plan
from harness import SOURCE_DIRECTORY, allocate_address
from monitoring import METRICS_PORT
from recorded_fleet import PAGE_PORT, RecordedFleet, plan

sys.path.insert(0, str(SOURCE_DIRECTORY / "bench/fleet"))
from mock_reports import encode_row  # noqa: E402
from mock_servers import MockFleet  # noqa: E402
from synctree_fleet.incidents import IncidentFinder  # noqa: E402
from synctree_fleet.report_monitor import MAX_RETURN_LAG_S, ReportMonitor  # noqa: E402
from synctree_fleet.report_reader import ReportReader  # noqa: E402
from synctree_fleet.snapshot import UNMONITORED, NodeState  # noqa: E402
from synctree_fleet.status import FleetStatus  # noqa: E402

CLASSES = f"metrics_port = {METRICS_PORT + 1}"
SERVER_PARENTS = {
    "gm-a": "",
    "gm-b": "",
    "core-a": "gm-a gm-b",
    "core-b": "gm-b gm-a",
    "core-c": "gm-a",
    "edge-0": "core-a core-b",
    "edge-1": "core-b core-a",
    "edge-2": "core-c",
    "edge-3": "core-c",
    "edge-4": "core-b",
    "edge-5": "core-b",
}


def list_radios(*edge_indices):
    """Five radios of each edge relay list the next one too."""
    indices = {index % 6 for edge_index in edge_indices for index in (edge_index, edge_index - 1)}
    return sorted(f"radio-{index}-{number}" for index in indices for number in range(5))


class MonitoredFleet(MockFleet):
    def __init__(self, fleet_plan):
        super().__init__(fleet_plan)
        self.monitor = ReportMonitor(fleet_plan, 1)


@pytest.fixture
def inventory():
    parents = SERVER_PARENTS | {
        name: f"edge-{name[6]} edge-{(int(name[6]) + 1) % 6}" for name in list_radios(*range(6))
    }
    prefix, rows = allocate_address().rpartition(".")[0], [HEADER]
    for index, (name, text) in enumerate(parents.items(), 1):
        role = "radio" if "radio" in name else "relay" if text else "grandmaster"
        rows.append(f"{name},{role},{prefix}.{index},{text},{'ocxo' if text else 'gnss'},fibre")
    return "\n".join(rows)


@pytest.fixture
def fleet(tmp_path, inventory):
    run_plan(tmp_path, inventory, CLASSES, expected_status=None)
    mock = MonitoredFleet(plan.load_plan(tmp_path / "plan"))
    mock.prepare_details()
    mock.start_servers()
    yield mock
    mock.stop_servers()


def fetch_status(fleet, server_bound_ns=None):
    """Prometheus shows every server as locked to its first parent."""
    snapshot = dict.fromkeys(fleet.inventory, UNMONITORED)
    for name, parents in SERVER_PARENTS.items():
        bound_ns = server_bound_ns or fleet.compute_bound_ns(fleet.inventory[name])
        snapshot[name] = NodeState("locked", parents.split(" ")[0] or None, bound_ns=bound_ns)
    fleet.monitor.complete_snapshot(snapshot, {})
    return FleetStatus(fleet.plan, IncidentFinder(fleet.plan), snapshot, 0)


def list_incidents(fleet, server_bound_ns=None):
    fleet.update_nodes(fleet.inventory)
    incidents = fetch_status(fleet, server_bound_ns).incidents
    return [(item.node, item.cause, item.shifted_radios) for item in incidents]


def test_small_differences_raise_no_incident(fleet):
    fleet.shifts_ns = {"edge-0": 500, "edge-1": -500}
    assert list_incidents(fleet) == []


@pytest.mark.parametrize("server_bound_ns", [None, 4500], ids=["own_bounds", "equal_bounds"])
@pytest.mark.parametrize(
    "name, edge_indices", [("edge-0", [0]), ("edge-2", [2]), ("core-c", [2, 3]), ("core-a", [0, 1])]
)
def test_shifted_relay_is_one_incident_with_its_cells(fleet, name, edge_indices, server_bound_ns):
    fleet.shifts_ns[name] = 3800
    assert list_incidents(fleet, server_bound_ns) == [
        (name, "out_of_phase", list_radios(*edge_indices))
    ]


def test_independent_shifts_are_separate_incidents_and_name_the_direction(fleet):
    fleet.shifts_ns = {"edge-0": 3800, "edge-3": -3800}
    fleet.update_nodes(fleet.inventory)
    text = fetch_status(fleet).format_text()
    assert "2 incidents" in text and "out of phase: radio-0-0" in text
    assert "µs ahead of edge-1" in text and "µs behind edge-2" in text


def test_one_asymmetric_link_names_only_its_client(fleet):
    fleet.link_shifts_ns["radio-1-0", "edge-1"] = 3800
    assert list_incidents(fleet) == [("radio-1-0", "out_of_phase", ["radio-1-0"])]
    fleet.link_shifts_ns = {("edge-0", "core-a"): 3800}
    assert list_incidents(fleet) == [("edge-0", "out_of_phase", list_radios(0))]


def test_failed_relay_is_confirmed_before_prometheus_notices_it(fleet):
    fetch_status(fleet)
    fleet.failed_names = {"core-c", "edge-2"}
    assert [item[:2] for item in list_incidents(fleet)] == [("core-c", "down")]
    assert 'confirmed_failure{node="core-c"} 1\n#' in fetch_status(fleet).format_metrics(0)


def test_returned_relay_is_not_down_until_prometheus_could_have_scraped_it(fleet):
    def fetch_state():
        fleet.update_nodes(fleet.inventory)
        snapshot = dict.fromkeys(fleet.inventory, UNMONITORED) | {"core-c": NodeState("down")}
        fleet.monitor.complete_snapshot(snapshot, {})
        return snapshot["core-c"].state

    fleet.failed_names = {"core-c"}
    assert fetch_state() == "down"
    fleet.failed_names = set()
    assert fetch_state() == "unmonitored"
    fleet.monitor.return_times_s["core-c"] -= MAX_RETURN_LAG_S
    assert fetch_state() == "down"
    # In a crash loop, a further return must not interrupt the incident.
    fleet.failed_names = {"core-c"}
    assert fetch_state() == "down"
    fleet.failed_names = set()
    assert fetch_state() == "down"


def test_old_report_is_stale_and_an_alarm_is_counted(fleet):
    fleet.report_ages_ms["radio-0-0"], fleet.alarm_masks["radio-0-1"] = 42_000, 1 << 5
    assert [item[:2] for item in list_incidents(fleet)] == [
        ("radio-0-0", "down"),
        ("radio-0-1", "alarm"),
    ]
    assert "radio-0-0" not in ReportReader(fleet.plan).fetch_nodes(fleet.inventory)
    fleet.monitor.scrapes.clear()
    fleet.monitor.scrape_radios = lambda *_: None
    status = fetch_status(fleet)
    node = status.describe_node("radio-0-0")
    assert (node["state"], node["report_age_s"], node["bound_ns"]) == ("stale", 42, None)
    assert status.unmonitored_names == ["radio-0-0"]
    assert 'radio_alarms{alarm="floor_lowered"} 1' in status.format_metrics(0)


def test_server_cannot_speak_for_a_radio_that_does_not_list_it(fleet):
    fleet.failed_names = {"radio-0-0"}
    fleet.states["radio-3-0"] += fleet.states["radio-0-0"] + fleet.details["radio-0-0"]
    assert fetch_status(fleet).snapshot["radio-0-0"].state == "down"
    assert "radio-0-0" not in ReportReader(fleet.plan).fetch_nodes(fleet.inventory)


def test_damaged_report_affects_only_its_own_radio(fleet):
    generator, address = random.Random(1), fleet.inventory["radio-0-0"].address
    rows, sections = fleet.states["radio-0-0"] + fleet.details["radio-0-0"], []
    while rows:
        sections.append(rows[21 : 21 + rows[20]])
        rows = rows[21 + rows[20] :]
    for _ in range(150):
        damaged = list(map(bytearray, sections))
        section = generator.choice(damaged)
        for _ in range(3):
            section[generator.randrange(6, len(section))] = generator.choice([0, 127, 255, 240])
        del section[generator.choice([len(section), generator.randrange(6, len(section))]) :]
        encoded = [encode_row(address, 0, item) for item in damaged]
        fleet.states["radio-0-0"], fleet.details["radio-0-0"] = encoded[0], b"".join(encoded[1:])
        for replies in fleet.replies.values():
            replies.clear()
        assert {item.node for item in fetch_status(fleet).incidents} <= {"radio-0-0"}
        assert len(ReportReader(fleet.plan).fetch_nodes(fleet.inventory)) >= 29


def test_page_lists_the_shifted_radios_and_marks_a_stale_report(fleet, inventory, network):
    fleet.shifts_ns["edge-2"], fleet.report_ages_ms["radio-5-0"] = 3800, 42_000
    fleet.update_nodes(fleet.inventory)
    recorded = RecordedFleet(network, inventory, CLASSES)
    recorded.configs = {name: recorded.configs[name] for name in SERVER_PARENTS}
    recorded.bounds_s["edge-2"] = 4e-6
    recorded.start_prometheus()
    with start_chromium() as browser:
        address = recorded.start_server(contacts_nodes=True)
        browser.get(f"http://{address}:{PAGE_PORT}/#node=radio-5-0")
        wait_for_text(browser, "#incidents", "µs ahead of edge-1, edge-3")
        assert "10 radios out of phase" in get_text(browser, "#incidents")
        assert "29 of 30" in get_text(browser, "#metrics")
        assert "stale report, 42 s old" in get_text(browser, '#tree [aria-current="true"]')
        assert browser.get_log("browser") == []
