"""The steps by which synctree-fleet apply brings a recorded fleet to its plan."""

import os
import shutil
import time

import pytest

from fleet_commands import HEADER, read_config, read_plan
from harness import SYNCTREECTL, run_command
from manual import find_example
from recorded_fleet import RecordedFleet

INVENTORY = f"""{HEADER},max_round_trip_change_ns
gm-a,grandmaster,192.0.2.1,,gnss,
gm-b,grandmaster,192.0.2.2,,gnss,
east,relay,192.0.2.3,gm-a gm-b,ocxo,fibre
west,relay,192.0.2.4,gm-a gm-b,ocxo,fibre
radio,radio,192.0.2.5,east west,tcxo,access
"""
REPLACED_INVENTORY = INVENTORY.replace("west", "new").replace("2.4,", "2.6,")
LOOSER_CLASSES = "[link.access]\ndeclared = { max_asymmetry_ns = 200, floor_window_s = 60 }"
RELAY_RESTART_CLASSES = "[settings.relay]\nserver.worker_count = 2"


@pytest.fixture
def fleet(network):
    return RecordedFleet(network, INVENTORY)


def list_parent_names(config):
    return [parent["name"] for parent in config.get("parent", ())]


def list_actions(fleet):
    return [(name, action) for name, action, _ in fleet.steps]


def assert_plan_is_applied(fleet):
    pending_count, summary = fleet.apply_plan()
    assert pending_count == 0, summary
    for wave in read_plan(fleet.directory)["rollout"]:
        for name in wave:
            assert fleet.configs[name] == read_config(fleet.directory, name)


def test_new_radio_starts_after_both_parents_admit_it(fleet):
    fleet.run_plan(INVENTORY + "added,radio,192.0.2.9,east west,tcxo,access")
    fleet.stopped_nodes = ["added"]
    assert "added: east does not admit it yet" in fleet.apply_plan("false")[1]
    assert_plan_is_applied(fleet)
    assert sorted(list_actions(fleet)[:2]) == [("east", "reload"), ("west", "reload")]
    assert list_actions(fleet)[2:] == [("added", "restart")]


def test_node_without_metrics_is_pending_and_is_not_restarted(fleet):
    fleet.down_nodes = ["radio"]
    pending_count, summary = fleet.apply_plan()
    assert (pending_count, fleet.steps) == (1, []) and "radio: it has no metrics" in summary


@pytest.mark.parametrize("is_radio_known", [True, False])
def test_replaced_relay_keeps_its_clients_and_parents_until_its_successor_is_usable(
    fleet, is_radio_known
):
    fleet.run_plan(REPLACED_INVENTORY)
    fleet.stopped_nodes, fleet.conditions["radio", "new"] = ["new"], "denied"
    fleet.down_nodes = [] if is_radio_known else ["radio"]
    assert fleet.apply_plan()[0] == 3
    assert "west" in list_parent_names(fleet.configs["radio"])
    assert {"192.0.2.4", "192.0.2.6"} < set(fleet.configs["gm-a"]["server"]["relay_networks"])
    fleet.conditions, fleet.down_nodes = {}, []
    assert_plan_is_applied(fleet)
    assert {name for name, _ in list_actions(fleet)[-2:]} == {"gm-a", "gm-b"}


def test_server_keeps_the_old_address_of_a_client_until_that_has_moved(fleet):
    fleet.run_plan(INVENTORY.replace("2.5,", "2.9,"))
    fleet.apply_plan("[ $SYNCTREE_NODE != radio ]")
    assert fleet.configs["east"]["server"]["allowed_networks"] == ["192.0.2.9", "192.0.2.5"]
    assert_plan_is_applied(fleet)
    assert ("radio", "restart") in list_actions(fleet)


def test_removed_radio_is_dropped_at_once(fleet):
    fleet.run_plan(INVENTORY.partition("radio,")[0])
    assert_plan_is_applied(fleet)


@pytest.mark.parametrize("management_addresses", [("", ""), ("192.0.2.3", "192.0.2.4")])
def test_both_parents_of_a_radio_change_their_addresses_in_turn(fleet, management_addresses):
    def check_state():
        addresses = {fleet.configs[name]["network"]["address"] for name in ("east", "west")}
        for parent in fleet.configs["radio"]["parent"]:
            condition = "usable" if parent["address"] in addresses else "no_response"
            fleet.conditions["radio", parent.get("name", parent["address"])] = condition
        assert addresses & {parent["address"] for parent in fleet.configs["radio"]["parent"]}

    inventory = INVENTORY.replace("2.3,", "2.13,").replace("2.4,", "2.14,")
    inventory = inventory.replace("_ns\n", "_ns,management_address\n").replace("fibre", "fibre,,{}")
    fleet.run_plan(inventory.format(*management_addresses))
    fleet.handle_steps = check_state
    assert_plan_is_applied(fleet)


def test_edit_by_hand_is_replaced_but_the_paths_of_the_host_are_not(fleet):
    fleet.configs["gm-a"]["paths"] = {"clock_page": "clock"}
    fleet.configs["east"]["rate_hz"] = 8
    fleet.configs["radio"]["network"]["event_dscp"] = 1
    assert fleet.apply_plan()[0] == 0
    assert list_actions(fleet) == [("east", "reload"), ("radio", "restart")]


def test_rollout_stops_at_a_node_that_loses_its_lock(fleet):
    fleet.run_plan(INVENTORY, RELAY_RESTART_CLASSES + "\n[settings.radio]\nrate_hz = 8")
    fleet.handle_steps = lambda: fleet.reasons.update(
        {name: "no_response" for name, *_ in fleet.steps}
    )
    assert "east: it has not locked since its restart" in fleet.apply_plan()[1]
    assert fleet.applied_names == {"east"}


def test_server_is_not_restarted_while_a_client_cannot_use_its_other_parent(fleet):
    fleet.run_plan(INVENTORY, RELAY_RESTART_CLASSES)
    fleet.conditions["radio", "west"] = "no_response"
    assert "east: no other parent is usable for radio" in fleet.apply_plan()[1]
    assert list_actions(fleet) == [("west", "restart")]


@pytest.mark.parametrize("has_digests", [True, False])
@pytest.mark.parametrize("failed_name", ["gm-a", "east", "radio", "none"])
def test_no_change_of_authentication_separates_two_peers(fleet, failed_name, has_digests):
    def check_state():
        for name, config in fleet.configs.items():
            for parent_name in list_parent_names(config):
                for sender, receiver in ((name, parent_name), (parent_name, name)):
                    received = fleet.configs[receiver].get("authentication")
                    if received and received.get("enforce", True):
                        assert "authentication" in fleet.configs[sender]
                        assert fleet.get_active_key_id(sender) in fleet.list_key_ids(receiver)

    fleet.released_nodes = [] if has_digests else list(fleet.configs)
    fleet.handle_steps = check_state
    for classes, options in (("", ["--rotate-key"]), ("authentication = false", []), ("", [])):
        fleet.run_plan(INVENTORY, classes, *options)
        pending_count, _ = fleet.apply_plan(f"[ $SYNCTREE_NODE != {failed_name} ]")
        assert bool(pending_count) == (failed_name != "none")
        assert_plan_is_applied(fleet)
    for name in fleet.configs:
        assert fleet.list_key_ids(name) == [1_000_002 if has_digests else 2]
    assert "1000001:" not in (fleet.directory / "plan/plan-link-keys.json").read_text()
    assert '"1:' not in (fleet.directory / "plan/plan-keys.json").read_text()


def test_second_rotation_during_the_first_keeps_every_key_in_use(fleet):
    fleet.run_plan(INVENTORY, "", "--rotate-key")
    fleet.apply_plan("[ $SYNCTREE_NODE != radio ]")
    fleet.run_plan(INVENTORY, "", "--rotate-key")
    assert_plan_is_applied(fleet)
    assert fleet.configs["radio"]["authentication"]["active_key_id"] == 3
    assert fleet.list_key_ids("radio") == [1_000_003]


@pytest.mark.parametrize("is_shared", [True, False])
@pytest.mark.parametrize("cause", ["reused_id", "lost_key"])
def test_key_that_would_disconnect_the_nodes_is_not_installed(fleet, cause, is_shared):
    if is_shared:
        fleet.install_shared_key()
    if cause == "lost_key":
        fleet.run_plan(INVENTORY, "", "--rotate-key")
        for path in fleet.directory.glob(
            "plan/plan-keys*" if is_shared else "plan/plan-link-keys*"
        ):
            path.unlink()
    else:
        shutil.rmtree(fleet.directory / "plan")
        fleet.run_plan(INVENTORY)
    description = "1 that sa.cfg lacks" if is_shared else "1000001 that plan-link-keys.json"
    assert f"may sign with a key {description}" in fleet.apply_plan()[1]
    assert fleet.steps == []


def test_edit_time_is_that_of_the_installation_and_outlasts_later_changes(fleet):
    fleet.run_plan(INVENTORY, LOOSER_CLASSES)
    planned_ms = read_config(fleet.directory, "radio")["limits_edit_time_ms"]
    assert abs(planned_ms / 1000 - time.time()) < 600
    assert_plan_is_applied(fleet)
    first_ms, edit_ms = (config["limits_edit_time_ms"] for _, _, config in fleet.steps)
    assert planned_ms < first_ms < edit_ms
    fleet.run_plan(INVENTORY, "[settings.radio]\nrate_hz = 8")  # It tightens the limit again.
    assert_plan_is_applied(fleet)
    times_ms = {name: config.get("limits_edit_time_ms") for name, config in fleet.configs.items()}
    assert times_ms == dict.fromkeys(fleet.configs) | {"radio": edit_ms}


@pytest.mark.parametrize(
    "old_settings, new_settings, is_edit",
    [
        ("", "oscillator.max_wander_ppb = 9", True),
        ("", "oscillator.max_wander_ppb = 1", False),
        ("", "network.max_timestamp_error_ns = 60", True),
        ("", "phase_budget_ns = 9000", False),
        ("", "parent.short_exchange = false", False),
        ("", "output.steer_phc = true", False),
        (
            "output = { steer_phc = true, phc_keeps_adjustment = true }",
            "output.steer_phc = true",
            True,
        ),
    ],
)
def test_edit_time_is_written_only_for_a_withdrawn_limit(
    network, old_settings, new_settings, is_edit
):
    fleet = RecordedFleet(network, INVENTORY, f"[settings.radio]\n{old_settings}")
    fleet.run_plan(INVENTORY, f"[settings.radio]\n{new_settings}")
    assert ("limits_edit_time_ms" in read_config(fleet.directory, "radio")) == is_edit
    assert_plan_is_applied(fleet)
    assert ("limits_edit_time_ms" in fleet.configs["radio"]) == is_edit


def test_edit_that_is_undone_before_apply_has_no_time(fleet):
    fleet.run_plan(INVENTORY, LOOSER_CLASSES)
    fleet.run_plan(INVENTORY)
    assert_plan_is_applied(fleet)
    assert fleet.steps == []


def test_released_daemon_gets_the_new_keys_after_its_upgrade(fleet):
    fleet.released_nodes = ["radio"]
    fleet.run_plan(INVENTORY.replace("access", "access,500"), LOOSER_CLASSES)
    pending_count, summary = fleet.apply_plan()
    assert pending_count == 0 and "Installed but not verified: radio" in summary
    for _, _, config in fleet.steps:
        assert "limits_edit_time_ms" not in config and "max_round_trip_change_ns" not in str(config)
    fleet.apply_plan()
    assert fleet.steps == []
    fleet.apply_plan(condition=": another command")
    assert list_actions(fleet) == [("radio", "reload")]
    fleet.released_nodes = []
    assert fleet.apply_plan(starts_migration=False)[0] == 0
    assert list_actions(fleet) == [("radio", "reload")]
    assert_plan_is_applied(fleet)
    assert all(fleet.list_key_ids(name) == [1_000_001] for name in fleet.configs)
    assert fleet.configs["radio"]["parent"][0]["max_round_trip_change_ns"] == 500
    assert "limits_edit_time_ms" in fleet.configs["radio"]


def test_command_of_the_manual_installs_both_files(fleet):
    """`ssh` runs its command here, with /etc/synctree in the test's directory."""
    programs, host = fleet.directory / "bin", fleet.directory / "host"
    programs.mkdir()
    scripts = {
        "synctree-fleet": 'exec sh -c "$4"',
        "ssh": f'exec sh -c "$(echo "$2" | sed s,/etc/synctree,{host},g)"',
        "chgrp": "true",
        "systemctl": 'echo "$@"',
    }
    for name, script in scripts.items():
        (programs / name).write_text(f"#!/bin/sh\n{script}\n")
        (programs / name).chmod(0o755)
    configs = fleet.directory / "plan/configs"
    environment = {
        "PATH": f"{programs}:{SYNCTREECTL.parent}:{os.environ['PATH']}",
        "SYNCTREE_NODE": "radio",
        "SYNCTREE_CONFIG": f"{configs}/radio.toml",
        "SYNCTREE_ACTION": "reload",
    }
    output = run_command(
        "sh", "-c", find_example("fleet.md", "sh", "--command"), env=environment
    ).stdout
    assert output.endswith("reload synctreed\n")
    assert (host / "synctreed.toml").read_text() == (configs / "radio.toml").read_text()
    assert (host / "sa.cfg").read_text() == (configs / "sa.cfg").read_text()
