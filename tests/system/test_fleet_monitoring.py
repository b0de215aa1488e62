"""synctree-fleet status and commission, on a real Prometheus that holds prepared series."""

import json
import shutil
import time

import pytest

from fleet_commands import SAMPLE_INVENTORY, read_config, run_plan
from harness import run_command, wait_until
from monitoring import fetch_http
from recorded_fleet import CALIBRATED_SOURCE, HILL_RADIOS, PAGE_PORT, SURVEYED_SOURCE, RecordedFleet
from synctree_fleet import commission, plan, processes, transaction
from synctree_fleet.prometheus_api import PrometheusClient
from synctree_fleet.prometheus_reader import PrometheusReader

COMMISSIONED_SOURCE = {"floor_lowered": 0, "bound_seconds": 700e-9}


@pytest.fixture
def fleet(network):
    return RecordedFleet(network)


def test_status_ranks_radios_and_never_calls_missing_data_healthy(fleet):
    fleet.start_prometheus()
    lines = fleet.run_fleet("status", expected_status=0).splitlines()
    assert lines[8].split() == ["town-radio-7", "locked", "4100", "900", "town-b"]
    assert "Radios: 12 unmonitored" in fleet.run_fleet("status", "--age-s", 600)
    fleet.url += "/wrong-prefix"
    assert "cannot query Prometheus" in fleet.run_fleet("status", expected_status=2)


def test_page_answers_for_a_cached_moment_without_prometheus(fleet):
    fleet.down_nodes, fleet.reasons = ["hill"], dict.fromkeys(HILL_RADIOS, "no_response")
    fleet.reject_parent("hill", "no_response")
    fleet.start_prometheus()
    address = fleet.start_server()

    def fetch_status(query=""):
        return json.loads(fetch_http(address, PAGE_PORT, f"/api/status?node=hill-radio-1&{query}"))

    expected = fetch_status()
    assert expected["state_counts"]["radio"] == {"holdover": 3, "locked": 9}
    fleet.prometheus.terminate()
    fleet.prometheus.wait()
    time_s = int(expected["time_s"]) + 1
    wait_until(lambda: time.time() > time_s, "time_s is in the past")
    actual = fetch_status(f"time={time_s}")
    for key in ("incidents", "radios", "branch"):
        assert actual[key] == expected[key]
    with pytest.raises(ConnectionError, match="status 503"):
        fetch_status(f"time={time_s - 60}")


def test_lost_references_are_the_causes_of_a_whole_tree_in_holdover(fleet):
    for name in fleet.configs:
        fleet.reasons[name] = "reference_lost" if name.startswith("gm") else "stale_chain"
        fleet.reject_parent(name, fleet.reasons[name])
    radios = sorted(name for name in fleet.configs if "radio" in name)
    expected = [(name, "reference_lost", radios) for name in ("gm-a", "gm-b")]
    assert fleet.fetch_incidents() == expected


def test_grandmaster_in_a_healthy_holdover_is_an_incident(fleet):
    fleet.further_series = {
        name: [("synctree_healthy_holdover", "", 1)] for name in ("gm-a", "hill")
    }
    assert fleet.fetch_incidents() == [("gm-a", "reference_lost", [])]


def test_partitioned_relay_is_the_cause_although_it_reports_lock(fleet):
    fleet.reject_parent("hill", "no_response")
    fleet.reasons = dict.fromkeys(HILL_RADIOS, "no_response")
    assert fleet.fetch_incidents() == [("hill", "unusable", HILL_RADIOS)]


def test_stale_chains_point_to_a_relay_that_has_not_been_scraped_since(fleet):
    names = ["town-radio-1", "town-radio-2"]
    for name in names:
        fleet.reasons[name] = fleet.conditions[name, "town-a"] = "stale_chain"
    assert fleet.fetch_incidents() == [("town-a", "unusable", names)]


def test_returned_relay_stays_the_cause_until_its_radios_lock(fleet):
    fleet.returned_nodes = ["hill"]
    fleet.reasons = dict.fromkeys(HILL_RADIOS, "checking_frequency")
    assert fleet.fetch_incidents() == [("hill", "recovering", HILL_RADIOS)]


def test_site_outage_does_not_hide_independent_faults(fleet):
    fleet.down_nodes = ["hill", *HILL_RADIOS]
    fleet.reasons["hill-radio-4"] = fleet.conditions["hill-radio-4", "town-b"] = "disputed"
    fleet.conditions["town-radio-1", "town-b"] = "denied"
    assert fleet.fetch_incidents() == [
        ("hill", "down", HILL_RADIOS),
        ("hill-radio-4", "disputed", ["hill-radio-4"]),
        ("town-radio-1", "source_unusable", []),
    ]


def test_nodes_that_die_during_a_restart_of_prometheus_are_down(fleet):
    fleet.record_scrapes([-10])
    fleet.down_nodes = ["hill", *HILL_RADIOS]
    assert fleet.fetch_incidents() == [("hill", "down", HILL_RADIOS)]


def test_fault_that_ends_during_a_restart_of_prometheus_is_no_incident(fleet):
    fleet.reject_parent("hill", "no_response")
    fleet.reasons = dict.fromkeys(HILL_RADIOS, "no_response")
    fleet.record_scrapes([-10])
    fleet.reasons, fleet.conditions = {}, {}
    fleet.start_prometheus()
    assert "Radios: 12 locked" in fleet.run_fleet("status", expected_status=0)


def test_scrape_is_outdated_after_three_intervals(fleet):
    fleet.start_prometheus([-51, -41, -31])
    assert "Radios: 12 unmonitored" in fleet.run_fleet("status")
    assert "in a recent scrape" in fleet.run_fleet("commission", expected_status=2)
    fleet.start_prometheus([-151, -91, -31])
    fleet.run_fleet("status", expected_status=0)


def test_series_of_another_address_do_not_describe_a_node(fleet):
    fleet.configs["hill-radio-1"]["metrics"]["address"] = "203.0.113.99"
    fleet.start_prometheus()
    assert "Radios: 11 locked, 1 unmonitored" in fleet.run_fleet("status")
    assert "hill-radio-1 to hill: no metrics" in fleet.run_fleet("commission")
    assert fleet.read_limits("hill-radio-1") == [(None, 60)]


def test_survey_of_another_address_is_not_declared_for_the_same_management_address(fleet):
    fleet.configs["hill-radio-1"]["network"]["address"] = "203.0.113.99"
    fleet.start_prometheus()
    assert "hill-radio-1 to hill: no metrics" in fleet.run_fleet("commission")
    assert fleet.read_limits("hill-radio-1") == [(None, 60)]


def test_dead_standby_does_not_explain_the_loss_of_a_healthy_parent(fleet):
    fleet.down_nodes = ["core-b"]
    fleet.reject_parent("core-b", "no_response")
    fleet.reject_parent("hill", "stale_chain")
    fleet.reasons = dict.fromkeys(HILL_RADIOS, "stale_chain")
    fleet.reasons["hill"] = fleet.conditions["hill", "core-a"] = "no_response"
    assert fleet.fetch_incidents() == [("hill", "no_response", HILL_RADIOS), ("core-b", "down", [])]


@pytest.mark.parametrize("down_name", ["core-a", "core-b"], ids=["active", "standby"])
def test_dead_standby_does_not_explain_a_wide_bound_below_a_usable_parent(fleet, down_name):
    fleet.down_nodes, fleet.reasons["town-a"] = [down_name], "bound_over_budget"
    fleet.reject_parent(down_name, "no_response")
    incidents = fleet.fetch_incidents()
    assert (("town-a", "bound_over_budget", []) in incidents) == (down_name == "core-b")


def test_disputed_receiver_is_a_critical_incident(fleet):
    fleet.referenced_nodes = ["town-a"]
    fleet.further_series["hill"] = [("synctree_local_reference_disputed", "", 1)]
    assert fleet.fetch_incidents() == [("hill", "disputed", [])]


def test_frequency_check_is_an_incident_only_if_it_lasts(fleet):
    fleet.conditions["town-radio-1", "town-b"] = "checking_frequency"
    fleet.record_scrapes(range(-70, -5, 10))
    fleet.start_prometheus()
    fleet.run_fleet("status", expected_status=0)
    fleet.record_scrapes(range(-310, -5, 10))
    assert fleet.fetch_incidents() == [("town-radio-1", "source_unusable", [])]


def test_flapping_nodes_raise_one_alert(fleet):
    series = [
        {"series": f'synctree_parent_changes_total{{node="n{step}"}}', "values": f"0+{step}x10"}
        for step in range(3)
    ]
    query = 'count(ALERTS{alertname="SynctreeNodesFlapping", alertstate="firing"})'
    checks = [
        {"expr": query, "eval_time": "1m", "exp_samples": []},
        {"expr": query, "eval_time": "10m", "exp_samples": [{"labels": "{}", "value": 1}]},
    ]
    case = {"interval": "1m", "input_series": series, "promql_expr_test": checks}
    path = fleet.directory / "suite.yml"
    path.write_text(json.dumps({"rule_files": ["plan/prometheus/alerts.yml"], "tests": [case]}))
    run_command("promtool", "test", "rules", path)


def test_missing_standby_is_an_incident(fleet):
    name = fleet.configs["town-radio-1"]["parent"].pop()["name"]
    assert fleet.fetch_incidents() == [("town-radio-1", "unplanned", [])]
    reply = fetch_http(fleet.start_server(), PAGE_PORT, "/api/status?node=town-radio-1")
    assert json.loads(reply)["branch"]["sources"][1] == {"name": name, "problem": "not_configured"}


def test_commission_allows_for_cooling_once_and_resumes_a_failed_rollout(fleet):
    fleet.sources["town-a", "core-b"] = {"floor_window_seconds": 60}
    output = fleet.roll_out(condition="[ $SYNCTREE_NODE != core-b ]", expected_status=1)
    assert "town-a to core-b: no complete survey" in output
    assert "core-b: the command exited with status 1" in output
    assert fleet.applied_names == fleet.configs.keys() - {"gm-a", "gm-b", "core-b"}
    fleet.roll_out(expected_status=1)
    assert fleet.applied_names == {"core-b"}

    run_plan(fleet.directory, SAMPLE_INVENTORY.read_text().replace("2.22,", "2.99,"), "", 1)
    assert fleet.read_limits("hill") == [(499_920, 60)] * 2
    assert fleet.read_limits("town-a") == [(499_920, None), (None, 60)]
    assert fleet.read_limits("town-b") == [(None, 60)] * 2


def test_commission_declares_narrower_calibrations_of_fixed_routes_on_gnss(fleet):
    fleet.sources = dict.fromkeys(fleet.sources, CALIBRATED_SOURCE)
    fleet.sources["town-a", "core-b"] = CALIBRATED_SOURCE | {
        "max_asymmetry_to_declare_seconds": 900e-9
    }
    fleet.start_prometheus()
    assert "\n1 new calibration." in fleet.run_fleet("commission", expected_status=0)
    parent = read_config(fleet.directory, "town-a")["parent"][0]
    assert (parent["delay_asymmetry_ns"], parent["max_asymmetry_ns"]) == (-7, 21)


def test_commission_lists_changed_routes(fleet):
    fleet.start_prometheus()
    fleet.run_fleet("commission", expected_status=0)
    fleet.configs = {name: read_config(fleet.directory, name) for name in fleet.configs}
    fleet.sources |= {link: COMMISSIONED_SOURCE for link in fleet.sources if link[0] != "hill"}
    refuted = {"floor_lowered": 1, "round_trip_to_declare_seconds": 400_000e-9}
    fleet.sources |= {
        ("hill", "core-a"): SURVEYED_SOURCE | {"round_trip_to_declare_seconds": 600_000e-9},
        ("hill", "core-b"): SURVEYED_SOURCE | refuted,
        ("town-a", "core-a"): COMMISSIONED_SOURCE | {"bound_seconds": 10_000e-9},
        ("town-a", "core-b"): COMMISSIONED_SOURCE | refuted,
    }
    fleet.start_prometheus()
    output = fleet.run_fleet("commission")
    assert output.count("Changed route") == 4
    for name in ("hill", "town-a"):
        assert f"{name} to core-a: longer" in output and f"{name} to core-b: shorter" in output
    assert fleet.read_limits("hill") == [(499_920, 60), (399_936, 60)]
    assert fleet.read_limits("town-a") == [(499_920, None), (None, 60)]
    fleet.run_fleet("commission", "--accept-longer-routes")
    assert fleet.read_limits("hill")[0] == (599_904, 60)
    assert fleet.read_limits("town-a") == [(None, 60)] * 2


def test_commission_in_many_processes_writes_what_one_does(fleet, monkeypatch, capsys):
    fleet.roll_out()
    refuted = {"floor_lowered": 1, "round_trip_to_declare_seconds": 400_000e-9}
    fleet.sources["hill", "core-b"] = SURVEYED_SOURCE | refuted
    fleet.sources["town-radio-8", "town-a"] = COMMISSIONED_SOURCE | refuted
    fleet.sources["hill", "core-a"] = SURVEYED_SOURCE | {"round_trip_to_declare_seconds": 6e-4}
    fleet.start_prometheus(range(0, 400, 5))
    shutil.copytree(fleet.directory / "plan", fleet.directory / "copy")
    expected = fleet.run_fleet("commission")
    monkeypatch.setattr(processes, "MIN_NODES_PER_PROCESS", 2)
    monkeypatch.setattr(transaction, "MIN_NODES_PER_PROCESS", 2)
    monkeypatch.setattr(transaction, "MAX_FSYNC_COUNT", 0)
    copy = plan.load_plan(fleet.directory / "copy")
    capsys.readouterr()
    reader = PrometheusReader(copy, PrometheusClient(fleet.url), contacts_nodes=False)
    commission.report_pending_nodes(commission.commission_fleet(copy, reader, False)[1])
    assert capsys.readouterr().out == expected and expected.count("Changed route") == 3
    states = [plan.load_state(fleet.directory / name) for name in ("plan", "copy")]
    assert states[0].copy_link_records() == states[1].copy_link_records()
    assert not list(copy.directory.rglob("*~"))
