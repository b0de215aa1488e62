"""What synctree-fleet declares and applies after a change of the plan or the network."""

import json
import shutil
import tomllib

import pytest

from fleet_commands import HEADER, SAMPLE_CLASSES, read_config
from harness import SOURCE_DIRECTORY
from recorded_fleet import CALIBRATED_SOURCE, SURVEYED_SOURCE, RecordedFleet, list_limits
from synctree_fleet.commissioning_state import load_state

INVENTORY = f"""{HEADER},gnss_error_ns,route_can_change,interface
gm-a,grandmaster,192.0.2.1,,gnss,
gm-b,grandmaster,192.0.2.2,,gnss,
dual,radio,192.0.2.3,gm-a gm-b,tcxo,access
assisted,radio,192.0.2.4,gm-a,tcxo,access,10,no,eth1
changing,radio,192.0.2.5,gm-a,tcxo,access,,yes
"""
CLASSES = SAMPLE_CLASSES.read_text().replace(
    "= 100, floor", "= 100, max_asymmetry_change_ns = 5, floor"
)
DECLARED, SURVEYING = (499_920, None), (None, 60)
# With kernel timestamps, the predicted bounds need a capped survey.
CAPPED = (499_920, 60)
SHORTER_SOURCE = SURVEYED_SOURCE | {
    "round_trip_to_declare_seconds": 400_000e-9,
    "round_trip_floor_seconds": 400_100e-9,
}
# Written from INVENTORY and CLASSES. Release 0.5.0 has the same synctree-fleet.
RELEASED_PLAN = SOURCE_DIRECTORY / "tests/system/fixtures/0.6.0-plan"


@pytest.fixture
def fleet(network):
    fleet = RecordedFleet(network, INVENTORY, CLASSES)
    fleet.sources["assisted", "gm-a"], fleet.referenced_nodes = CALIBRATED_SOURCE, ["assisted"]
    return fleet


def get_asymmetry_limit_ns(config):
    return config["parent"][0]["max_asymmetry_ns"]


def test_rollout_applies_exactly_the_nodes_that_lack_their_declarations(fleet):
    restored_config = fleet.configs["changing"]
    fleet.roll_out()
    assert fleet.applied_names == {"dual", "assisted", "changing"}
    assert "Applied 0 configurations; 0 pending" in fleet.roll_out()
    fleet.configs["changing"] = restored_config
    fleet.roll_out()
    assert fleet.applied_names == {"changing"}


def test_node_does_not_inherit_the_survey_of_its_address(fleet):
    fleet.roll_out()
    inventory = INVENTORY.replace("2.3,", "2.9,").replace("2.5,", "2.3,")
    assert "No longer declared" in fleet.run_plan(inventory, CLASSES)
    assert fleet.read_limits("changing") == [SURVEYING]
    fleet.run_plan(inventory + "new,radio,192.0.2.5,gm-a,tcxo,access", CLASSES)
    assert fleet.read_limits("new") == [SURVEYING]
    fleet.configs |= {
        name: read_config(fleet.directory, name) for name in ("dual", "changing", "new")
    }
    fleet.sources["new", "gm-a"] = SHORTER_SOURCE
    fleet.roll_out()
    assert list_limits(fleet.configs["new"]) == [(399_936, None)]


@pytest.mark.parametrize("condition", ["true", "false"], ids=["applied", "pending"])
def test_renamed_node_keeps_or_gets_its_declarations(fleet, condition):
    fleet.roll_out(condition=condition, expected_status=None)
    fleet.run_plan(INVENTORY.replace("assisted", "renamed"), CLASSES)
    fleet.configs["renamed"], fleet.referenced_nodes = fleet.configs.pop("assisted"), ["renamed"]
    if condition == "false":
        fleet.sources["renamed", "gm-a"] = CALIBRATED_SOURCE
    fleet.roll_out()
    assert list_limits(fleet.configs["renamed"]) == fleet.read_limits("renamed") == [DECLARED]
    assert get_asymmetry_limit_ns(fleet.configs["renamed"]) == 21


@pytest.mark.parametrize(
    "old, new",
    [
        ("# Example", 'timestamping = "kernel"\ntimestamp_noise_ns = 1\n#'),
        ("# Example", "timestamp_noise_ns = 20\n#"),
        ("eth1", "eth2"),
        ("floor_window_s = 60", "floor_window_s = 600"),
        ("max_wander_ppb = 2.5", "max_wander_ppb = 25"),
    ],
)
def test_survey_ends_with_a_premise_and_returns_if_the_change_is_undone(fleet, old, new):
    fleet.roll_out()
    fleet.run_plan(INVENTORY.replace(old, new), CLASSES.replace(old, new))
    assert fleet.read_limits("assisted")[0][0] is None
    fleet.run_plan(INVENTORY, CLASSES)
    fleet.roll_out(expected_status=1)
    assert fleet.read_limits("assisted") == [DECLARED]
    assert fleet.applied_names == {"assisted"}  # Only its calibration is measured again.


def test_tighter_limit_keeps_the_records(fleet):
    fleet.roll_out()
    fleet.run_plan(INVENTORY, CLASSES.replace("max_wander_ppb = 2.5", "max_wander_ppb = 2"))
    assert read_config(fleet.directory, "assisted") == fleet.configs["assisted"]
    fleet.run_plan(INVENTORY, CLASSES)
    assert read_config(fleet.directory, "dual") == fleet.configs["dual"]
    fleet.run_plan(INVENTORY, CLASSES.replace("max_wander_ppb = 2.5", "max_wander_ppb = 3"))
    assert fleet.read_limits("dual") == [SURVEYING] * 2


def test_node_that_lacks_a_planned_parent_is_pending(fleet):
    fleet.roll_out()
    del fleet.configs["dual"]["parent"][1]
    fleet.roll_out(expected_status=1)
    expected = [[DECLARED, SURVEYING], [DECLARED, DECLARED]]
    assert list(map(list_limits, fleet.list_installed_configs("dual"))) == expected


def test_link_calibrates_from_the_start_after_a_limit_above_it_is_withdrawn(fleet):
    fleet.run_plan(INVENTORY, CLASSES.replace("max_error_ns = 40", "max_error_ns = 50"))
    fleet.configs = {name: read_config(fleet.directory, name) for name in fleet.configs}
    assert "without max_asymmetry_change_ns" in fleet.roll_out(expected_status=1)
    assert "max_asymmetry_change_ns" not in fleet.configs["assisted"]["parent"][0]
    assert get_asymmetry_limit_ns(read_config(fleet.directory, "assisted")) == 100
    fleet.sources["assisted", "gm-a"] = SURVEYED_SOURCE
    fleet.roll_out()
    fleet.sources["assisted", "gm-a"] = CALIBRATED_SOURCE
    fleet.roll_out()
    assert get_asymmetry_limit_ns(fleet.configs["assisted"]) == 21


def test_outdated_calibration_is_replaced_without_apply(fleet):
    fleet.run_plan(INVENTORY.replace("access,10", "access,15"), CLASSES)
    fleet.configs["assisted"] = read_config(fleet.directory, "assisted")
    for expected_limits_ns in [(None, 100), (5, 100), (5, 21)]:
        is_calibrating = "max_asymmetry_change_ns" in fleet.configs["assisted"]["parent"][0]
        fleet.sources["assisted", "gm-a"] = CALIBRATED_SOURCE if is_calibrating else SURVEYED_SOURCE
        fleet.start_prometheus()
        fleet.run_fleet("commission", expected_status=None)
        fleet.configs["assisted"] = read_config(fleet.directory, "assisted")
        link = fleet.configs["assisted"]["parent"][0]
        assert (link.get("max_asymmetry_change_ns"), link["max_asymmetry_ns"]) == expected_limits_ns


def test_survey_of_a_node_that_still_has_software_timestamps_is_not_recorded(fleet):
    fleet.configs["gm-b"]["network"]["timestamping"] = "software"
    output = fleet.roll_out(expected_status=1)
    assert "dual to gm-b: its survey rests on a withdrawn timestamping" in output
    assert fleet.read_limits("dual") == [DECLARED, SURVEYING]
    fleet.roll_out()
    assert list_limits(fleet.configs["dual"]) == [DECLARED] * 2


@pytest.mark.parametrize(
    "old, new",
    [
        ("access,10", "access,15"),
        ("change_ns = 5", "change_ns = 9"),
        ("max_asymmetry_change_ns = 5, ", ""),
        ("max_error_ns = 40", "max_error_ns = 50"),
        ("max_error_ns = 40", "max_error_ns = 40, max_steering_ppb = 3000"),
    ],
)
def test_calibration_is_withdrawn_with_a_limit_that_it_includes(fleet, old, new):
    fleet.roll_out()
    fleet.run_plan(INVENTORY.replace(old, new), CLASSES.replace(old, new))
    # The node still reports the calibration that it has made under the old limit.
    fleet.roll_out(expected_status=None)
    assert get_asymmetry_limit_ns(fleet.configs["assisted"]) == 100
    assert list_limits(fleet.configs["assisted"]) == [DECLARED]


CHAIN_INVENTORY = f"""{HEADER},gnss_error_ns
gm,grandmaster,192.0.2.1,,gnss,
relay,relay,192.0.2.3,core,ocxo,fibre
assisted,radio,192.0.2.4,relay,tcxo,access,10
other,radio,192.0.2.5,gm,tcxo,access,10
core,relay,192.0.2.2,gm,ocxo,fibre
"""
MOVED_INVENTORY = CHAIN_INVENTORY.replace(",core,", ",gm,")


@pytest.fixture
def calibrated_chain(network):
    fleet = RecordedFleet(network, CHAIN_INVENTORY, CLASSES)
    fleet.sources["assisted", "relay"] = fleet.sources["other", "gm"] = CALIBRATED_SOURCE
    fleet.referenced_nodes = ["assisted", "other"]
    assert "2 new calibrations" in fleet.roll_out()
    return fleet


def list_calibrated_nodes(fleet):
    configs = {name: read_config(fleet.directory, name) for name in ("assisted", "other")}
    return [name for name, config in configs.items() if get_asymmetry_limit_ns(config) == 21]


@pytest.mark.parametrize(
    "inventory, options, expected_names",
    [
        (MOVED_INVENTORY, [], ["other"]),
        (MOVED_INVENTORY.partition("core,")[0], [], ["other"]),
        (CHAIN_INVENTORY, ["--cooling-kelvin", 60], ["other"]),
        (CHAIN_INVENTORY.replace(",core,", ",core gm,"), [], ["assisted", "other"]),
        (CHAIN_INVENTORY.replace("core", "renamed"), [], ["assisted", "other"]),
    ],
    ids=["moved", "removed", "cooled", "added", "renamed"],
)
def test_calibration_ends_with_a_link_above_it(
    calibrated_chain, inventory, options, expected_names
):
    calibrated_chain.run_plan(inventory, CLASSES, *options)
    assert list_calibrated_nodes(calibrated_chain) == expected_names


def test_records_of_version_2_take_their_upstream_links_from_the_stored_plan(calibrated_chain):
    path = calibrated_chain.directory / "plan/commissioning.json"
    state = json.loads(path.read_text()) | {"version": 2}
    del state["upstream_round_trips_ns"]
    path.write_text(json.dumps(state))
    calibrated_chain.run_plan(MOVED_INVENTORY, CLASSES)
    assert list_calibrated_nodes(calibrated_chain) == ["other"]


@pytest.mark.parametrize("floor_lowered", [0, 1])
def test_link_calibrates_again_after_a_survey_above_it_is_refuted(calibrated_chain, floor_lowered):
    fleet = calibrated_chain
    fleet.sources["core", "gm"] = SHORTER_SOURCE | {"floor_lowered": floor_lowered}
    assert "1 calibration, of assisted" in fleet.roll_out(expected_status=1)
    assert list_calibrated_nodes(fleet) == ["other"]
    fleet.sources["core", "gm"] = SHORTER_SOURCE
    fleet.roll_out(expected_status=1)  # The node still reports its old calibration.
    assert get_asymmetry_limit_ns(fleet.configs["assisted"]) == 100
    for source in (SURVEYED_SOURCE, CALIBRATED_SOURCE):
        fleet.sources["assisted", "relay"] = source
        fleet.roll_out()
    assert list_calibrated_nodes(fleet) == ["assisted", "other"]


@pytest.mark.parametrize("cause", ["unplanned_parent", "down"])
def test_calibration_below_unknown_limits_is_not_recorded(calibrated_chain, cause):
    fleet = calibrated_chain
    path = fleet.directory / "plan/commissioning.json"
    path.write_text(json.dumps(json.loads(path.read_text()) | {"calibrations": {}}))
    for name in ("assisted", "other"):
        fleet.configs[name]["parent"][0] |= {"max_asymmetry_ns": 100, "delay_asymmetry_ns": 0}
    if cause == "down":
        fleet.down_nodes = ["core"]
    else:
        fleet.configs["core"]["parent"].append({"name": "old", "address": "192.0.2.99"})
    assert "Not recorded: the calibrations of assisted" in fleet.roll_out(expected_status=1)
    assert list_calibrated_nodes(fleet) == ["other"]
    fleet.down_nodes = []
    fleet.roll_out()
    assert list_calibrated_nodes(fleet) == ["assisted", "other"]


def test_pending_declaration_is_verified_before_it_is_applied(fleet):
    fleet.roll_out(condition="false", expected_status=1)
    fleet.sources["dual", "gm-a"] = SHORTER_SOURCE
    fleet.sources["dual", "gm-b"] = {"floor_window_seconds": 60}
    output = fleet.roll_out(expected_status=1)
    assert "dual to gm-a: shorter" in output and "gm-b has not confirmed" in output
    assert list_limits(fleet.configs["dual"]) == [(399_936, None), SURVEYING]


def test_pending_calibration_waits_for_the_receiver(fleet):
    fleet.roll_out(condition="false", expected_status=1)
    fleet.referenced_nodes = []
    assert "needs its receiver" in fleet.roll_out(expected_status=1)
    assert get_asymmetry_limit_ns(fleet.configs["assisted"]) == 100
    assert fleet.fetch_incidents() == [("assisted", "reference_unusable", [])]
    fleet.referenced_nodes = ["assisted"]
    fleet.roll_out()
    assert get_asymmetry_limit_ns(fleet.configs["assisted"]) == 21


def test_more_cooling_is_applied_to_one_link_of_a_node_at_a_time(fleet):
    fleet.roll_out()
    fleet.run_plan(INVENTORY, CLASSES, "--cooling-kelvin", 60)
    fleet.start_prometheus()
    assert "3 pending" in fleet.run_fleet("commission")
    fleet.roll_out()
    assert list_limits(fleet.configs["changing"]) == [(499_760, 60)]
    expected = [[DECLARED, (499_760, None)], [(499_760, None)] * 2]
    assert list(map(list_limits, fleet.list_installed_configs("dual"))) == expected


@pytest.mark.parametrize("keeps_records", [True, False])
def test_refuted_links_of_one_node_survey_again_in_turn(fleet, keeps_records):
    fleet.roll_out()
    if not keeps_records:
        (fleet.directory / "plan/commissioning.json").unlink()
    for name in ("gm-a", "gm-b"):
        fleet.sources["dual", name] = SHORTER_SOURCE | {"floor_lowered": 1}
    fleet.reasons["dual"] = "bound_over_budget"  # It can have locked since that scrape.

    def start_survey():
        if list_limits(fleet.configs["dual"])[1] == SURVEYING:
            fleet.sources["dual", "gm-b"] = {"floor_window_seconds": 60, "bound_seconds": 1e-4}

    fleet.handle_steps = start_survey
    for _ in range(2):
        assert "it keeps its link to gm-a" in fleet.roll_out(expected_status=1)
        assert list_limits(fleet.configs["dual"]) == [DECLARED, SURVEYING]
    fleet.handle_steps, fleet.sources["dual", "gm-b"] = lambda: None, SHORTER_SOURCE
    fleet.roll_out(expected_status=1)
    assert list_limits(fleet.configs["dual"]) == [SURVEYING, (399_936, None)]


def test_declaration_is_not_below_the_minimum_of_the_class_until_that_is_refuted(network):
    classes = CLASSES.replace("= 5, floor", "= 5, min_round_trip_ns = 499990, floor")
    fleet = RecordedFleet(network, INVENTORY, classes)
    fleet.sources["dual", "gm-b"] = SHORTER_SOURCE | {"floor_lowered": 1}
    fleet.roll_out(expected_status=1)
    assert list_limits(fleet.configs["dual"]) == [(499_990, None), (399_936, None)]


def test_minimum_of_the_class_is_no_survey_after_its_correction(network):
    classes = CLASSES.replace("= 5, floor", "= 5, min_round_trip_ns = 500000, floor")
    fleet = RecordedFleet(network, INVENTORY, classes)
    fleet.sources["dual", "gm-b"] = SURVEYED_SOURCE | {"round_trip_to_declare_seconds": 500_050e-9}
    fleet.roll_out()
    fleet.run_plan(INVENTORY, classes.replace("trip_ns = 500000", "trip_ns = 200"))
    fleet.roll_out(expected_status=1)
    assert fleet.read_limits("dual") == [(200, 60), (499_969, None)]


def test_survey_of_another_interface_is_not_declared_for_the_default_one(fleet):
    fleet.run_plan(INVENTORY.replace("eth1", ""), CLASSES)
    assert "rests on a withdrawn interface" in fleet.roll_out(expected_status=1)
    assert fleet.read_limits("assisted") == [SURVEYING]


def test_suspended_survey_is_not_recorded_again_before_its_interface_is_unbound(network):
    classes = 'timestamping = "kernel"\n' + CLASSES
    fleet = RecordedFleet(network, INVENTORY, classes)
    fleet.configs["dual"]["network"]["interface"] = "eth3"
    fleet.roll_out(condition="false", expected_status=1)
    assert fleet.read_limits("dual") == [CAPPED] * 2
    fleet.run_plan(INVENTORY.replace("eth1", ""), classes)
    assert "rests on a withdrawn interface" in fleet.roll_out(expected_status=1)
    assert fleet.read_limits("assisted") == [SURVEYING]
    fleet.roll_out()


def test_removed_interface_has_no_first_survey_declared(network):
    classes = 'timestamping = "kernel"\n' + CLASSES
    fleet = RecordedFleet(network, INVENTORY, classes)
    for _ in range(2):
        fleet.run_plan(INVENTORY.replace("eth1", ""), classes)
    assert "rests on a withdrawn interface" in fleet.roll_out(expected_status=1)
    assert fleet.read_limits("assisted") == [SURVEYING]
    fleet.roll_out()
    assert "interface" not in fleet.configs["assisted"]["network"]
    assert list_limits(fleet.configs["assisted"]) == [DECLARED]


@pytest.mark.parametrize("name, mode", [("dual", "software"), ("gm-b", "hardware")])
def test_survey_of_an_unplanned_interface_is_declared_only_with_that_interface(network, name, mode):
    classes = 'timestamping = "kernel"\n' + CLASSES
    fleet = RecordedFleet(network, INVENTORY, classes)
    fleet.configs[name]["network"] |= {"interface": "eth3", "timestamping": mode}
    fleet.roll_out()
    fleet.run_plan(INVENTORY, classes)
    assert read_config(fleet.directory, name)["network"].get("interface") == "eth3"
    assert fleet.read_limits("dual") == [CAPPED] * 2
    del fleet.configs[name]["network"]["interface"]
    fleet.roll_out(expected_status=1)
    assert "interface" not in read_config(fleet.directory, name)["network"]
    assert list_limits(fleet.configs["dual"])[1] == SURVEYING


@pytest.mark.parametrize(
    "old, new",
    [("gm-b,tcxo,access", "gm-b,tcxo,access,,,eth2"), (",gnss,\n", ",gnss,,,,eth2\n")],
    ids=["node", "parents"],
)
def test_no_link_retains_the_survey_of_another_interface(fleet, old, new):
    fleet.roll_out()
    fleet.run_plan(INVENTORY.replace(old, new), CLASSES)
    fleet.roll_out(expected_status=1)
    assert list_limits(fleet.configs["dual"]) == [SURVEYING] * 2
    fleet.roll_out(expected_status=None)
    fleet.roll_out(expected_status=None)
    assert list_limits(fleet.configs["dual"]) == [DECLARED] * 2


@pytest.fixture
def rebound_ring(network):
    inventory = f"""{HEADER},interface
gm,grandmaster,192.0.2.1,,gnss,
east,relay,192.0.2.2,gm west,ocxo,fibre,eth1
west,relay,192.0.2.3,gm east,ocxo,fibre,eth1
radio,radio,192.0.2.4,east,tcxo,access
"""
    fleet = RecordedFleet(network, inventory, CLASSES)
    fleet.roll_out()
    fleet.run_plan(inventory.replace("eth1", "eth2"), CLASSES)
    return fleet


def test_ring_changes_its_interfaces_without_a_survey_of_an_old_one(rebound_ring):
    fleet = rebound_ring

    def check_surveys():
        for config in fleet.configs.values():
            for parent in config.get("parent", ()):
                if fleet.configs[parent["name"]]["network"]["interface"] == "eth2":
                    assert "min_round_trip_ns" not in parent

    fleet.handle_steps = check_surveys
    fleet.roll_out(expected_status=1)
    for name in ("west", "east"):
        assert fleet.configs[name]["network"]["interface"] == "eth2"
        assert list_limits(fleet.configs[name]) == [SURVEYING] * 2
    fleet.handle_steps = lambda: None
    fleet.roll_out()


def plan_new_server_interface(fleet, cause):
    """Only the client `changing` still declares its survey of gm-a."""
    fleet.roll_out()
    inventory = INVENTORY.replace("2.1,,gnss,", "2.1,,gnss,,,,eth2")
    if cause == "moved":
        inventory = inventory.replace("2.5,gm-a", "2.5,gm-b")
    fleet.run_plan(inventory, CLASSES)
    fleet.configs |= {name: read_config(fleet.directory, name) for name in ("dual", "assisted")}
    fleet.down_nodes = ["changing"] if cause == "unscraped" else []
    fleet.released_nodes = ["changing"] if cause == "released_daemon" else []
    fleet.nodes_without_limits = ["changing"] if cause == "without_limits" else []


@pytest.mark.parametrize("cause", ["unscraped", "without_limits", "moved", "released_daemon"])
def test_server_keeps_its_interface_while_a_client_may_declare_its_survey(fleet, cause):
    plan_new_server_interface(fleet, cause)
    # `apply` can correct a client that it can read, so its command must fail for it to remain.
    is_readable = cause in ("moved", "released_daemon")
    condition = "[ $SYNCTREE_NODE != changing ]" if is_readable else "true"
    output = fleet.roll_out(condition=condition, expected_status=1)
    assert "gm-a" not in fleet.applied_names and "declared by changing" in output
    fleet.down_nodes, fleet.nodes_without_limits = [], []
    fleet.configs["changing"] = read_config(fleet.directory, "changing")
    fleet.roll_out(expected_status=1)
    assert fleet.configs["gm-a"]["network"]["interface"] == "eth2"


@pytest.mark.parametrize("cause", ["moved", "released_daemon"])
def test_server_changes_its_interface_after_its_last_client_has_withdrawn_the_survey(fleet, cause):
    plan_new_server_interface(fleet, cause)
    fleet.roll_out(expected_status=1)
    names = [name for name, _, _ in fleet.steps]
    assert names.index("gm-a") == len(names) - 1 and "changing" in names
    assert list_limits(fleet.configs["changing"]) == [SURVEYING]
    assert fleet.configs["gm-a"]["network"]["interface"] == "eth2"


RELAY_PAIR_INVENTORY = f"""{HEADER}
gm,grandmaster,192.0.2.1,,gnss,
first,relay,192.0.2.2,gm,ocxo,fibre
second,relay,192.0.2.3,gm,ocxo,fibre
radio,radio,192.0.2.4,first second,tcxo,access
"""


@pytest.mark.parametrize("is_scraped", [True, False])
def test_resumed_rollout_restarts_a_second_parent_after_the_first_has_locked(network, is_scraped):
    fleet = RecordedFleet(network, RELAY_PAIR_INVENTORY, CLASSES)
    fleet.roll_out()
    fleet.run_plan(RELAY_PAIR_INVENTORY, CLASSES, "--cooling-kelvin", 60)
    fleet.roll_out(condition="[ $SYNCTREE_NODE = first ]", expected_status=1)
    fleet.reasons["first"], fleet.down_nodes = "bound_over_budget", [] if is_scraped else ["first"]
    output = fleet.roll_out(expected_status=1)
    assert list_limits(fleet.configs["second"]) == [DECLARED]
    assert list_limits(fleet.configs["radio"])[1] == DECLARED
    assert "second: no other parent is usable for radio" in output
    fleet.reasons, fleet.down_nodes = {}, []
    fleet.roll_out(expected_status=None)
    assert "second" in fleet.applied_names


@pytest.mark.parametrize("is_scraped", [True, False])
def test_rollout_restarts_a_first_parent_after_the_second_has_locked(network, is_scraped):
    fleet = RecordedFleet(network, RELAY_PAIR_INVENTORY, CLASSES)
    fleet.roll_out()
    fleet.run_plan(RELAY_PAIR_INVENTORY, CLASSES, "--cooling-kelvin", 60)
    fleet.reasons["second"] = "bound_over_budget"
    fleet.down_nodes = [] if is_scraped else ["second"]
    output = fleet.roll_out(expected_status=1)
    assert "first" not in fleet.applied_names
    assert ("second" in fleet.applied_names) == is_scraped
    assert "first: no other parent is usable for radio" in output
    fleet.reasons, fleet.down_nodes = {}, []
    fleet.roll_out(expected_status=None)
    assert "first" in fleet.applied_names


@pytest.mark.parametrize(
    "old, new",
    [
        ("max_asymmetry_ns = 30", "max_asymmetry_ns = 300"),
        ("max_asymmetry_ns = 30", "max_asymmetry_ns = 30, delay_asymmetry_ns = 20"),
        ("max_wander_ppb = 0.13", "max_wander_ppb = 1.3"),
        ("min_round_trip_ns = 50000", "min_round_trip_ns = 40000"),
    ],
)
@pytest.mark.parametrize("alternate_state", ["down", "disconnected", "surveying"])
def test_correction_of_a_limit_waits_only_for_an_alternate_that_is_acquiring_a_lock(
    network, old, new, alternate_state
):
    classes = CLASSES.replace("= 30, floor_window_s = 60", "= 30, min_round_trip_ns = 50000")
    fleet = RecordedFleet(network, RELAY_PAIR_INVENTORY, classes)
    fleet.run_plan(RELAY_PAIR_INVENTORY, classes.replace(old, new))
    fleet.reasons["second"] = "bound_over_budget"
    if alternate_state == "down":
        fleet.down_nodes = ["second"]
    elif alternate_state == "disconnected":
        fleet.conditions["second", "gm"] = "no_response"
    else:
        fleet.configs["second"]["parent"][0]["floor_window_s"] = 60
        fleet.sources["second", "gm"] = {"floor_window_seconds": 60}
    fleet.roll_out(condition="[ $SYNCTREE_NODE = first ]", expected_status=1)
    assert ("first" in fleet.applied_names) == (alternate_state != "surveying")


def test_pending_correction_of_delay_asymmetry_needs_attention(network):
    classes = CLASSES.replace("floor_window_s = 60", "min_round_trip_ns = 40000")
    fleet = RecordedFleet(network, RELAY_PAIR_INVENTORY, classes)
    classes = classes.replace("= 30, min", "= 30, delay_asymmetry_ns = 20, min")
    fleet.run_plan(RELAY_PAIR_INVENTORY, classes)
    fleet.start_prometheus()
    assert "2 pending" in fleet.run_fleet("commission", expected_status=1)


@pytest.mark.parametrize("is_usable", [True, False])
def test_inactive_receiver_is_an_incident_unless_it_is_usable(fleet, is_usable):
    fleet.referenced_nodes = []
    fleet.further_series["assisted"] = [("synctree_local_reference_usable", "", int(is_usable))]
    fleet.start_prometheus()
    fleet.run_fleet("status", expected_status=0 if is_usable else 1)


def test_interface_of_the_inventory_is_not_reported_as_adopted(fleet):
    shutil.rmtree(fleet.directory / "plan")
    shutil.copytree(RELEASED_PLAN, fleet.directory / "plan")
    assert "Planned the running interface" not in fleet.roll_out(expected_status=None)


def test_server_changes_its_interface_after_its_clients_withdraw_their_surveys(rebound_ring):
    fleet = rebound_ring
    output = fleet.roll_out(condition="[ $SYNCTREE_NODE != radio ]", expected_status=1)
    assert fleet.configs["east"]["network"]["interface"] == "eth1"
    assert "east: a survey of its interface" in output
    fleet.roll_out(expected_status=1)
    fleet.roll_out()
    assert {fleet.configs[name]["network"]["interface"] for name in ("east", "west")} == {"eth2"}


@pytest.mark.parametrize("down_nodes, condition", [(["gm-b"], "usable"), ([], "no_response")])
def test_survey_waits_for_the_metrics_and_replies_of_its_parent(fleet, down_nodes, condition):
    fleet.down_nodes, fleet.conditions["dual", "gm-b"] = down_nodes, condition
    fleet.roll_out(expected_status=1)
    assert fleet.read_limits("dual") == [DECLARED, SURVEYING]
    fleet.down_nodes, fleet.conditions = [], {}
    fleet.roll_out()
    assert list_limits(fleet.configs["dual"]) == [DECLARED] * 2


def test_silent_link_does_not_confirm_a_pending_declaration(fleet):
    fleet.roll_out(condition="false", expected_status=1)
    fleet.conditions["dual", "gm-b"] = "no_response"
    fleet.roll_out(expected_status=1)
    assert list_limits(fleet.configs["dual"]) == [DECLARED, SURVEYING]


def test_wide_margin_of_a_survey_is_no_longer_route(fleet):
    fleet.sources["dual", "gm-a"] = SURVEYED_SOURCE | {
        "round_trip_floor_seconds": 506_000e-9,
        "bound_seconds": 3_600e-9,
    }
    fleet.roll_out()
    assert "Changed route" not in fleet.roll_out()


def test_longer_route_of_a_calibrated_link_is_listed(network):
    fleet = RecordedFleet(
        network,
        INVENTORY,
        "round_trip_slack_ns = 50000\n" + CLASSES.replace("max_asymmetry_ns = 100, ", ""),
    )
    fleet.sources["assisted", "gm-a"], fleet.referenced_nodes = CALIBRATED_SOURCE, ["assisted"]
    fleet.roll_out()
    fleet.sources["assisted", "gm-a"] = SURVEYED_SOURCE | {"bound_seconds": 20_000e-9}
    output = fleet.roll_out("--accept-longer-routes", expected_status=1)
    assert "assisted to gm-a: longer" in output
    assert list_limits(fleet.configs["assisted"]) == [SURVEYING]


@pytest.mark.parametrize("is_applied", [True, False])
def test_bound_from_before_a_calibration_is_no_longer_route(network, is_applied):
    fleet = RecordedFleet(network, INVENTORY, CLASSES.replace("max_asymmetry_ns = 100, ", ""))
    fleet.referenced_nodes = ["assisted"]
    fleet.roll_out()
    fleet.sources["assisted", "gm-a"] = CALIBRATED_SOURCE | {"bound_seconds": 250_000e-9}
    fleet.start_prometheus()
    output = fleet.run_fleet("commission", expected_status=None)
    assert "1 new calibration" in output
    if is_applied:
        fleet.record_scrapes(range(-60, -10, 5))
        fleet.configs["assisted"] = read_config(fleet.directory, "assisted")
        fleet.sources["assisted", "gm-a"] = {"floor_lowered": 0}  # No exchange since the reload.
    assert "Changed route" not in fleet.roll_out("--accept-longer-routes", expected_status=None)
    assert get_asymmetry_limit_ns(fleet.configs["assisted"]) == 21


LONGER_CALIBRATED_SOURCE = CALIBRATED_SOURCE | {
    "round_trip_to_declare_seconds": 600_000e-9,
    "round_trip_floor_seconds": 600_100e-9,
    "assumed_round_trip_seconds": 600_000e-9,
    "asymmetry_to_declare_seconds": 70e-9,
}


def get_asymmetry_declaration_ns(config):
    return config["parent"][0].get("delay_asymmetry_ns", 0), get_asymmetry_limit_ns(config)


@pytest.mark.parametrize("is_accepted", [False, True])
def test_survey_is_not_declared_with_the_calibration_of_a_longer_route(fleet, is_accepted):
    fleet.sources["assisted", "gm-a"] = SURVEYED_SOURCE
    fleet.roll_out(condition="false", expected_status=1)
    fleet.sources["assisted", "gm-a"] = LONGER_CALIBRATED_SOURCE
    # Without its window, the link would report that calibration with the declared round trip.
    for _ in range(2):
        assert "assisted to gm-a: longer" in fleet.roll_out(expected_status=1)
        assert get_asymmetry_declaration_ns(fleet.configs["assisted"]) == (0, 100)
        assert list_limits(fleet.configs["assisted"]) == [(499_920, 60)]
    fleet.run_plan(INVENTORY, CLASSES)
    assert fleet.read_limits("assisted") == [(499_920, 60)]
    if is_accepted:
        fleet.roll_out("--accept-longer-routes", expected_status=1)
    else:
        fleet.sources["assisted", "gm-a"] = CALIBRATED_SOURCE
        fleet.roll_out()
    config = fleet.configs["assisted"]
    assert get_asymmetry_declaration_ns(config) == (70 if is_accepted else -7, 21)
    assert list_limits(config) == [(599_904, None) if is_accepted else DECLARED]


@pytest.mark.parametrize("has_window", [True, False])
def test_calibration_of_an_unconfirmed_route_is_not_recorded(fleet, has_window):
    fleet.sources["assisted", "gm-a"] = SURVEYED_SOURCE
    fleet.roll_out(condition="false" if has_window else "true", expected_status=None)
    source = fleet.sources["assisted", "gm-a"] = LONGER_CALIBRATED_SOURCE.copy()
    del source["round_trip_to_declare_seconds"]
    if not has_window:
        source |= {"assumed_round_trip_seconds": 499_920e-9, "bound_seconds": 50_000e-9}
    fleet.roll_out(expected_status=None)
    assert get_asymmetry_declaration_ns(read_config(fleet.directory, "assisted")) == (0, 100)


@pytest.mark.parametrize("is_longer", [True, False])
def test_survey_verifies_a_calibration_with_higher_round_trips(fleet, is_longer):
    fleet.sources["assisted", "gm-a"] = SURVEYED_SOURCE
    fleet.roll_out()
    source = LONGER_CALIBRATED_SOURCE if is_longer else CALIBRATED_SOURCE
    fleet.sources["assisted", "gm-a"] = source | {
        "assumed_round_trip_seconds": 499_920e-9,
        "round_trip_floor_seconds": 600_100e-9,
    }
    assert "assisted to gm-a: possibly longer" in fleet.roll_out(expected_status=1)
    assert get_asymmetry_declaration_ns(fleet.configs["assisted"]) == (0, 100)
    assert list_limits(fleet.configs["assisted"]) == [(499_920, 60)]
    fleet.sources["assisted", "gm-a"] = source
    fleet.roll_out(expected_status=int(is_longer))
    config = fleet.configs["assisted"]
    assert get_asymmetry_declaration_ns(config) == ((0, 100) if is_longer else (-7, 21))
    assert list_limits(config) == [(499_920, 60) if is_longer else DECLARED]


@pytest.mark.parametrize("precedes_reload", [False, True])
def test_possibly_longer_link_is_listed_until_its_survey_is_complete(fleet, precedes_reload):
    fleet.sources["assisted", "gm-a"] = SURVEYED_SOURCE
    fleet.roll_out()
    source = CALIBRATED_SOURCE | {"round_trip_floor_seconds": 600_100e-9}
    del source["round_trip_to_declare_seconds"]
    fleet.sources["assisted", "gm-a"] = source
    fleet.start_prometheus(range(0, 400, 20))  # The first scrape precedes the reload.
    fleet.run_fleet("commission")
    fleet.apply_plan()
    if not precedes_reload:
        fleet.start_prometheus()
    assert "assisted to gm-a: possibly longer" in fleet.run_fleet("commission")
    fleet.sources["assisted", "gm-a"] = CALIBRATED_SOURCE
    fleet.roll_out()
    assert list_limits(fleet.configs["assisted"]) == [DECLARED]
    assert get_asymmetry_declaration_ns(fleet.configs["assisted"]) == (-7, 21)


@pytest.mark.parametrize("has_window", [True, False])
@pytest.mark.parametrize(
    "rise_ns, class_limit_ns, expected_limit_ns",
    [(4_000, 9_000, 1_441), (4_000, 1_000, 1_000), (8_000, 9_000, 9_000)],
    ids=["within_slack", "wider_than_class", "beyond_slack"],
)
def test_survey_of_a_released_plan_has_the_planned_slack(
    network, has_window, rise_ns, class_limit_ns, expected_limit_ns
):
    classes = CLASSES.replace("max_asymmetry_ns = 100,", f"max_asymmetry_ns = {class_limit_ns},")
    fleet = RecordedFleet(network, INVENTORY, "round_trip_slack_ns = 5000\n" + classes)
    fleet.roll_out(condition="false" if has_window else "true", expected_status=None)
    path = fleet.directory / "plan/commissioning.json"
    path.write_text(json.dumps(json.loads(path.read_text()) | {"lowest_round_trips_ns": {}}))
    round_trip_s = (500_000 + rise_ns) * 1e-9
    fleet.referenced_nodes = ["assisted"]
    fleet.sources["assisted", "gm-a"] = CALIBRATED_SOURCE | {
        "round_trip_to_declare_seconds": round_trip_s,
        "round_trip_floor_seconds": round_trip_s,
    }
    is_longer = rise_ns > 5000
    assert ("longer" in fleet.roll_out(expected_status=int(is_longer))) == is_longer
    assert list_limits(fleet.configs["assisted"]) == [(499_920, 60) if is_longer else DECLARED]
    # A calibration includes half of the rise beyond the tolerance of 1,160 ns.
    assert get_asymmetry_limit_ns(fleet.configs["assisted"]) == expected_limit_ns


def test_calibration_after_a_reroute_without_a_window_covers_the_surveyed_route(network):
    fleet = RecordedFleet(network, INVENTORY, CLASSES.replace("max_asymmetry_ns = 100, ", ""))
    fleet.roll_out()
    # The delays change from 250 us each to 450 us and 150 us. The lowest round trip remains.
    fleet.referenced_nodes = ["assisted"]
    fleet.sources["assisted", "gm-a"] = CALIBRATED_SOURCE | {
        "assumed_round_trip_seconds": 499_920e-9,
        "asymmetry_to_declare_seconds": 150_000e-9,
        "max_asymmetry_to_declare_seconds": 50_060e-9,
        "bound_seconds": 51_000e-9,
    }
    fleet.roll_out(expected_status=None)
    asymmetry_ns, limit_ns = get_asymmetry_declaration_ns(fleet.configs["assisted"])
    assert 0 < asymmetry_ns - limit_ns <= 99_939, "if it is fixed, remove the expected failure"
    pytest.xfail("the declared calibration excludes the surveyed route's asymmetry of 0")


@pytest.mark.parametrize("limit_ns, is_withdrawn", [(30, True), (11, True), (10, False)])
def test_calibration_below_a_withdrawn_delay_asymmetry_is_not_recorded(
    network, limit_ns, is_withdrawn
):
    classes = CLASSES.replace("= 30, floor_window_s = 60", "= 30, min_round_trip_ns = 50000")
    limits = f"= {limit_ns}, delay_asymmetry_ns = 20, min"
    fleet = RecordedFleet(network, CHAIN_INVENTORY, classes.replace("= 30, min", limits))
    fleet.configs["core"]["parent"][0] |= {"max_asymmetry_ns": 30, "delay_asymmetry_ns": 0}
    fleet.sources["assisted", "relay"], fleet.referenced_nodes = CALIBRATED_SOURCE, ["assisted"]
    fleet.start_prometheus()
    fleet.run_fleet("commission", expected_status=int(is_withdrawn))
    assert list_calibrated_nodes(fleet) == ([] if is_withdrawn else ["assisted"])


@pytest.mark.parametrize(
    "old, new, expected_action",
    [
        ("max_wander_ppb = 1.9", "max_wander_ppb = 3", "restart"),
        ("max_wander_ppb = 1.9", "max_wander_ppb = 1.8", "restart"),
        ("access,10", "access,", "restart"),
        ("assisted,radio", "assisted,relay", "restart"),
        ("access,10", "access,15", "reload"),
    ],
)
def test_apply_is_told_if_the_change_needs_a_restart(fleet, old, new, expected_action):
    fleet.run_plan(INVENTORY.replace(old, new), CLASSES.replace(old, new))
    fleet.roll_out(condition='printf "$SYNCTREE_ACTION" >$SYNCTREE_NODE', expected_status=None)
    assert (fleet.directory / "assisted").read_text() == expected_action


def test_released_plan_directory_opens_whole_and_its_records_are_verified(fleet):
    directory = fleet.directory / "plan"
    shutil.rmtree(directory)
    shutil.copytree(RELEASED_PLAN, directory)
    fleet.install_shared_key()
    fleet.start_prometheus()
    fleet.run_fleet("status", expected_status=0)
    fleet.run_plan(INVENTORY, CLASSES)
    for path in RELEASED_PLAN.glob("configs/*"):
        assert (directory / "configs" / path.name).read_text() == path.read_text()
    old, new = (
        json.loads((path / "commissioning.json").read_text()) for path in (RELEASED_PLAN, directory)
    )
    for key in ("cooling_kelvin", "surveyed_round_trips_ns", "calibrations"):
        assert old[key] and new[key] == old[key]

    fleet.sources["dual", "gm-a"], fleet.down_nodes = SHORTER_SOURCE, ["changing"]
    fleet.roll_out(expected_status=1)
    assert fleet.applied_names == {"dual", "assisted"}
    assert list_limits(fleet.configs["dual"]) == [(399_904, None), (499_880, None)]
    released_text = (RELEASED_PLAN / "configs/assisted.toml").read_text()
    assert fleet.configs["assisted"] == tomllib.loads(released_text)
    # The directory also has the record of a node that had left the plan.
    assert "192.0.2.6 192.0.2.1 access" in old["surveyed_round_trips_ns"]
    fleet.run_plan(INVENTORY + "new,radio,192.0.2.6,gm-a,tcxo,access", CLASSES)
    assert fleet.read_limits("new") == [SURVEYING]


def test_plan_directory_of_0_7_0_opens_whole_and_needs_only_new_key_files(fleet):
    directory, released = fleet.directory / "plan", RELEASED_PLAN.with_name("0.7.0-plan")
    shutil.rmtree(directory)
    shutil.copytree(released, directory)
    fleet.configs = {name: read_config(fleet.directory, name) for name in fleet.configs}
    fleet.install_shared_key()
    assert fleet.apply_plan(starts_migration=False)[0] == 0 and fleet.steps == []
    configs = fleet.configs.copy()
    assert fleet.apply_plan()[0] == 0 and fleet.configs == configs
    assert {action for _, action, _ in fleet.steps} == {"reload"}
    assert all(fleet.list_key_ids(name) == [1_000_001] for name in configs)
    assert "1 calibrated link, assisted to gm-a" in fleet.run_plan(INVENTORY, CLASSES)
    for path in released.glob("configs/*"):
        assert (directory / "configs" / path.name).read_text() == path.read_text()
    old, new = json.loads((released / "commissioning.json").read_text()), vars(
        load_state(directory)
    )
    assert old["calibrations"] and old["premises"] and old["applied_configs"]
    for key in old.keys() - {"version", "applied_configs", "applied_round_trips_ns"}:
        assert new[key] == old[key]
