"""The order in which synctree-fleet apply disrupts nodes, so that each radio keeps a path."""

import pytest

from fleet_commands import HEADER
from recorded_fleet import RecordedFleet

GRANDMASTERS = f"""{HEADER}
gm-a,grandmaster,192.0.2.1,,gnss,
gm-b,grandmaster,192.0.2.2,,gnss,
"""
GRANDMASTER_RESTART_CLASSES = "[settings.grandmaster]\nserver.worker_count = 2"
RADIO_OPTION_CLASSES = "[settings.radio]\nparent.short_exchange = false"


def format_inventory(east_parents="gm-a gm-b", west_parents="gm-a gm-b"):
    return f"""{GRANDMASTERS}
east,relay,192.0.2.3,{east_parents},ocxo,fibre
west,relay,192.0.2.4,{west_parents},ocxo,fibre
radio,radio,192.0.2.5,east west,tcxo,access
"""


def record_batches(fleet):
    """Returns a list that receives the names of the nodes that `apply` changes together."""
    batches: list[list[str]] = []

    def record_batch():
        if steps := fleet.steps[sum(len(batch) for batch in batches) :]:
            batches.append(sorted(name for name, _, _ in steps))

    fleet.handle_steps = record_batch
    return batches


@pytest.mark.parametrize(
    "parents, expected_batches",
    [
        (("gm-a west", "gm-b east"), [["gm-a"], ["gm-b"]]),
        (("gm-a", "gm-b"), [["gm-a"], ["gm-b"]]),
        (("gm-a west", "gm-a east"), [["gm-a", "gm-b"]]),
    ],
    ids=["ring", "single_uplinks", "ring_without_alternative"],
)
def test_both_paths_of_a_radio_are_not_restarted_together(network, parents, expected_batches):
    fleet = RecordedFleet(network, format_inventory(*parents))
    fleet.run_plan(format_inventory(*parents), GRANDMASTER_RESTART_CLASSES)
    batches = record_batches(fleet)
    assert fleet.apply_plan()[0] == 0
    assert batches == expected_batches


def test_last_uplink_of_a_ring_is_not_restarted(network):
    inventory = format_inventory("gm-a west", "gm-b east")
    fleet = RecordedFleet(network, inventory)
    fleet.conditions = {("west", "gm-b"): "no_response", ("east", "west"): "loop_rule"}
    settings = "[settings.node.east]\nparents.gm-a.short_exchange = false"
    fleet.run_plan(inventory, f"{settings}\n[settings.node.gm-a]\nserver.worker_count = 2")
    assert fleet.apply_plan()[0] == 2 and fleet.steps == []
    fleet.conditions = {}
    assert fleet.apply_plan()[0] == 0


def test_relay_keeps_its_old_parent_while_the_planned_one_depends_on_it(network):
    fleet = RecordedFleet(network, format_inventory("gm-a west", "gm-b east"))
    fleet.conditions = {("west", "gm-b"): "no_response", ("east", "west"): "loop_rule"}
    fleet.run_plan(format_inventory("west", "gm-b east"))
    assert "east: it keeps its link to gm-a" in fleet.apply_plan()[1]
    fleet.conditions = {}
    assert fleet.apply_plan()[0] == 0


def test_serving_relays_without_a_metrics_listener_restart_in_turn(network):
    fleet = RecordedFleet(network, format_inventory())
    fleet.stopped_nodes, batches = ["east", "west"], record_batches(fleet)
    assert fleet.apply_plan()[0] == 0
    assert batches == [["east"], ["west"]]


@pytest.mark.parametrize(
    "setting, roles, deferral",
    [
        ("domain = 45", ("grandmaster", "relay", "radio"), "it waits for the planned domain on"),
        ("network.port = 1319", ("relay",), "east does not listen on its planned port yet"),
    ],
)
def test_radio_changes_its_domain_or_port_after_a_parent(network, setting, roles, deferral):
    fleet = RecordedFleet(network, format_inventory())
    fleet.run_plan(format_inventory(), "".join(f"[settings.{role}]\n{setting}\n" for role in roles))
    summary = fleet.apply_plan("[ $SYNCTREE_NODE != east -a $SYNCTREE_NODE != west ]")[1]
    assert f"radio: {deferral}" in summary and "radio" not in fleet.applied_names
    assert fleet.apply_plan()[0] == 0


@pytest.mark.parametrize("condition", ["true", "false"])
def test_rollout_stops_at_a_relay_that_a_reload_unlocks(network, condition):
    """A failed command can have changed its node too."""

    def unlock_relay():
        if (fleet.directory / "east.started").exists():
            fleet.reasons["east"] = "bound_over_budget"

    fleet = RecordedFleet(network, format_inventory())
    fleet.run_plan(format_inventory(), f"[settings.node.east]\nrate_hz = 8\n{RADIO_OPTION_CLASSES}")
    fleet.handle_steps = unlock_relay
    summary = fleet.apply_plan(f"touch $SYNCTREE_NODE.started && {condition}")[1]
    assert "it has not locked since its reload" in summary
    assert not (fleet.directory / "radio.started").exists()


def test_unlocked_node_that_runs_the_plan_is_named(network):
    fleet = RecordedFleet(network, format_inventory())
    fleet.reasons["radio"] = "no_response"
    assert "Not locked when last read: radio." in fleet.apply_plan()[1]


def test_server_keeps_a_moved_client_without_metrics_across_two_plans(network):
    fleet = RecordedFleet(network, format_inventory())
    fleet.down_nodes = ["radio"]
    for _ in range(2):
        fleet.run_plan(format_inventory().replace("east west", "west"))
    assert "east: it also admits radio" in fleet.apply_plan()[1]
    assert "192.0.2.5" in fleet.configs["east"]["server"]["allowed_networks"]


def test_interrupted_change_of_a_released_daemon_does_not_restart_both_links(network):
    def interrupt_run():
        if fleet.steps:
            raise KeyboardInterrupt

    def list_options(config):
        return [parent.get("short_exchange", True) for parent in config["parent"]]

    fleet = RecordedFleet(network, format_inventory())
    fleet.released_nodes = ["radio"]
    fleet.apply_plan()
    fleet.run_plan(format_inventory(), RADIO_OPTION_CLASSES)
    fleet.handle_steps = interrupt_run
    with pytest.raises(KeyboardInterrupt):
        fleet.apply_plan()
    assert list_options(fleet.configs["radio"]) == [True, False]
    fleet.handle_steps = lambda: None
    fleet.sources["radio", "west"] = fleet.sources["radio", "west"] | {"bound_seconds": 600e-9}
    assert fleet.apply_plan()[0] == 0
    options = list(map(list_options, fleet.list_installed_configs("radio")))
    assert options == [[True, False], [False, False]]


def test_stopped_released_daemon_gets_no_new_key_from_another_command(network):
    fleet = RecordedFleet(network, format_inventory())
    fleet.released_nodes = ["radio"]
    fleet.apply_plan("false")
    fleet.stopped_nodes = ["radio"]
    fleet.run_plan(format_inventory(), "[settings.radio]\noscillator.max_wander_ppb = 9")
    assert fleet.apply_plan()[0] == 0
    assert fleet.steps and all("limits_edit_time_ms" not in step[2] for step in fleet.steps)


def test_ring_relay_withdraws_the_limit_of_its_uplink_without_a_holdover(network):
    inventory = format_inventory("gm-a west", "gm-b east")
    fleet = RecordedFleet(network, inventory)
    fleet.conditions["east", "west"] = "loop_rule"
    declared = "max_asymmetry_ns = 200, floor_window_s = 60"
    fleet.run_plan(inventory, f"[link.fibre]\ndeclared = {{ {declared} }}")
    fleet.apply_plan()
    assert fleet.configs["east"]["parent"][0]["max_asymmetry_ns"] == 200
    pytest.xfail("the nodes that follow east hold over until the loop rule admits west")
