"""Where `commission` keeps a capped survey, and how `apply` installs it."""

import tomllib

import pytest

from fleet_commands import HEADER, SAMPLE_CLASSES, read_plan
from recorded_fleet import SURVEYED_SOURCE, RecordedFleet

INVENTORY = f"""{HEADER},route_can_change
gm,grandmaster,192.0.2.1,,gnss,
core,relay,192.0.2.2,gm,ocxo,long
edge,relay,192.0.2.3,core,ocxo,long
near,radio,192.0.2.4,core,tcxo,long
far,radio,192.0.2.5,edge,tcxo,long
"""
# The allowance for cooling adds 320 ns to the predicted bound on each link.
CLASSES = f"""{SAMPLE_CLASSES.read_text()}
[link.long]
floor_ns = 2000000
declared = {{ max_asymmetry_ns = 150, floor_window_s = 60 }}
"""
PROVEN, CAPPED = (499_920, None, None), (499_920, 60, 80)


@pytest.fixture
def fleet(network):
    return RecordedFleet(network, INVENTORY, CLASSES)


def get_running_limits(fleet, name):
    (parent,) = fleet.configs[name]["parent"]
    return tuple(map(parent.get, ("min_round_trip_ns", "floor_window_s", "cooling_allowance_ns")))


def test_only_the_links_that_a_radio_needs_are_capped(fleet):
    radios = read_plan(fleet.directory)["radios"]
    assert radios["near"]["bound_ns"] < 1500 < radios["far"]["bound_ns"] - 320 < 1500 + 320
    output = fleet.roll_out()
    assert "The links of 2 nodes keep a capped survey: edge, far." in output
    assert "1 radio would be over budget" in output and "surveyed, not proven" in output
    limits = [get_running_limits(fleet, name) for name in ("core", "near", "edge", "far")]
    assert limits == [PROVEN, PROVEN, CAPPED, CAPPED]
    assert all("limits_edit_time_ms" not in config for config in fleet.configs.values())
    assert "Applied 0 configurations; 0 pending" in fleet.roll_out()

    scenario = tomllib.loads((fleet.directory / "plan/scenario.toml").read_text())
    modes = [scenario["link"][node["link"]]["commissioning"] for node in scenario["node"][1:]]
    assert modes == ["fixed_route", "capped_survey", "fixed_route", "capped_survey"]


def test_cap_ends_when_no_radio_needs_it(fleet):
    fleet.roll_out()
    fleet.run_plan(INVENTORY.replace("far,radio,192.0.2.5,edge,tcxo,long\n", ""), CLASSES)
    del fleet.configs["far"]
    assert "capped" not in fleet.roll_out()
    assert get_running_limits(fleet, "edge") == PROVEN


def test_radio_that_no_survey_brings_within_its_budget_keeps_its_proof(network):
    fleet = RecordedFleet(network, INVENTORY, CLASSES.replace("= 150, floor", "= 800, floor"))
    assert "capped" not in fleet.roll_out()
    assert get_running_limits(fleet, "far") == PROVEN


def test_cooled_survey_does_not_replace_the_record_but_a_shorter_route_does(fleet):
    fleet.roll_out()
    cooled = {"round_trip_to_declare_seconds": 499_920e-9, "round_trip_floor_seconds": 500_010e-9}
    fleet.sources["far", "edge"] = SURVEYED_SOURCE | cooled
    assert "Applied 0 configurations; 0 pending" in fleet.roll_out()
    fleet.sources["far", "edge"] = SURVEYED_SOURCE | {"floor_lowered": 1}
    assert "far to edge: shorter" in fleet.roll_out(expected_status=1)
    assert get_running_limits(fleet, "far") == (None, 60, None)


def test_released_daemon_gets_no_survey_without_its_cap(fleet):
    fleet.released_nodes = ["far"]
    fleet.roll_out(expected_status=None)
    assert get_running_limits(fleet, "far") == PROVEN
