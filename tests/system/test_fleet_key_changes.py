"""The changes of a plan that revoke or keep a node's link keys, on a recorded fleet."""

import shutil

import pytest

from fleet_commands import HEADER, SYNCTREE_FLEET, read_config, run_plan
from harness import SYNCTREECTL, run_command
from recorded_fleet import RecordedFleet
from synctree_fleet.files import InputError

INVENTORY = f"""{HEADER},neighbors
gm-a,grandmaster,192.0.2.1,,gnss,
gm-b,grandmaster,192.0.2.2,,gnss,
east,relay,192.0.2.3,gm-a gm-b,ocxo,fibre
west,relay,192.0.2.4,gm-a gm-b,ocxo,fibre
other,radio,192.0.2.6,east west,tcxo,access
radio,radio,192.0.2.5,east west,tcxo,access
"""
WITHOUT_RADIO = INVENTORY.partition("radio,radio")[0]


@pytest.fixture
def fleet(network):
    return RecordedFleet(network, INVENTORY)


def format_key_file(fleet, name):
    return run_command(SYNCTREE_FLEET, "keys", fleet.directory / "plan", name).stdout


def test_removal_that_is_undone_before_apply_revokes_nothing(fleet):
    fleet.run_plan(WITHOUT_RADIO)
    fleet.run_plan(INVENTORY)
    assert fleet.apply_plan()[0] == 0 and fleet.steps == []


def test_other_node_at_the_address_of_a_removed_one_gets_new_keys_without_an_apply_between(fleet):
    fleet.run_plan(WITHOUT_RADIO)
    fleet.run_plan(INVENTORY.replace("radio,radio", "new,radio"))
    assert format_key_file(fleet, "new") != fleet.key_texts["radio"]
    assert "generation 192.0.2.5 1" in format_key_file(fleet, "east")
    assert format_key_file(fleet, "other") == fleet.key_texts["other"]


def test_renamed_node_keeps_its_keys_with_a_notice(fleet):
    output = fleet.run_plan(INVENTORY.replace("radio,radio", "new,radio"))
    assert "keys stay valid at the address of new" in output
    assert format_key_file(fleet, "new") == fleet.key_texts["radio"]


@pytest.mark.parametrize("has_earlier_plan", [False, True])
def test_revocation_covers_the_former_address_of_a_row(fleet, has_earlier_plan):
    inventory = INVENTORY.replace("2.5,", "2.9,")
    if has_earlier_plan:
        fleet.run_plan(inventory)
    fleet.run_plan(inventory, "", "--revoke-keys=radio")
    fleet.down_nodes = ["radio"]
    assert fleet.apply_plan()[0] > 0
    assert all("generation 192.0.2.5 1" in fleet.key_texts[name] for name in ("east", "west"))


def test_node_at_the_former_address_of_a_moved_one_gets_a_notice(fleet):
    fleet.run_plan(inventory := INVENTORY.replace("2.5,", "2.9,"))
    output = fleet.run_plan(f"{inventory}new,radio,192.0.2.5,east west,tcxo,access")
    assert "keys stay valid at the address of new" in output


@pytest.mark.parametrize("change", ["lost", "revoked", "removed"])
def test_lost_or_outdated_root_key_file_is_refused(fleet, change):
    path = fleet.directory / "plan/plan-link-keys.json"
    old_text = path.read_text()
    options = ["--revoke-keys=radio"] if change == "revoked" else []
    fleet.run_plan(WITHOUT_RADIO if change == "removed" else INVENTORY, "", *options)
    latest_text = path.read_text()
    assert fleet.apply_plan()[0] == 0
    path.unlink()
    if change != "lost":
        path.write_text(old_text)
    cause = "is missing" if change == "lost" else "is not the latest copy"
    assert cause in run_plan(fleet.directory, INVENTORY, "", 2).stderr
    result = run_command(SYNCTREE_FLEET, "keys", path.parent, "other", expected_status=2)
    assert cause in result.stderr
    with pytest.raises(InputError, match=cause):
        fleet.apply_plan()
    path.write_text(latest_text)
    assert fleet.apply_plan()[0] == 0 and fleet.steps == []


@pytest.mark.parametrize("name", ["radio", "east", "gm-a", None])
def test_restored_directory_undoes_no_revocation(fleet, name):
    fleet.run_plan(INVENTORY, "", "--revoke-keys=other")
    shutil.copytree(fleet.directory / "plan", fleet.directory / "backup")
    if name:
        fleet.run_plan(INVENTORY, "", f"--revoke-keys={name}")
    else:
        fleet.run_plan(WITHOUT_RADIO)
    assert fleet.apply_plan()[0] == 0
    shutil.copytree(fleet.directory / "backup", fleet.directory / "plan", dirs_exist_ok=True)
    # The number of revocations is the same again.
    fleet.run_plan(INVENTORY, "", "--revoke-keys=west")
    with pytest.raises(InputError, match="lacks a revocation that is installed on east"):
        fleet.apply_plan()
    assert fleet.steps == []
    fleet.run_plan(INVENTORY, "", "--rotate-key")
    assert fleet.apply_plan()[0] == 0
    assert all(fleet.list_key_ids(item) == [1_000_002] for item in fleet.configs)


def test_removal_that_is_undone_during_its_apply_is_no_missing_revocation(fleet):
    classes = '[settings.relay]\nserver.allowed_networks = ["192.0.2.0/24"]'
    fleet.run_plan(INVENTORY.replace("2.5,", "2.9,").replace("9,east west", "9,east"), classes)
    fleet.down_nodes = ["radio"]
    assert fleet.apply_plan()[0] > 0
    fleet.down_nodes = []
    fleet.run_plan(INVENTORY, classes)
    assert fleet.apply_plan()[0] == 0


def test_replaced_relay_keeps_its_keys_while_a_radio_needs_it(fleet):
    fleet.run_plan(INVENTORY.replace("west", "new").replace("2.4,", "2.7,"))
    fleet.stopped_nodes, fleet.conditions["radio", "new"] = ["new"], "denied"
    (line,) = [line for line in fleet.key_texts["radio"].split("\n") if "192.0.2.4" in line]
    for _ in range(2):
        assert fleet.apply_plan()[0] > 0
        assert line in fleet.key_texts["radio"] and "generation" not in fleet.key_texts["gm-a"]
    fleet.conditions = {}
    assert fleet.apply_plan()[0] == 0
    fleet.run_plan(INVENTORY)
    assert "generation 192.0.2.4 1" in format_key_file(fleet, "gm-a")


def test_node_with_the_revoked_shared_key_does_not_bring_it_back_to_its_parents(fleet):
    fleet.key_texts["radio"] = (fleet.directory / "plan/configs/sa.cfg").read_text()
    fleet.run_plan(INVENTORY, "[settings.relay]\nrate_hz = 16")
    assert fleet.apply_plan("[ $SYNCTREE_NODE != radio ]")[0] == 1
    assert fleet.applied_names == {"east", "west"} and fleet.list_key_ids("east") == [1_000_001]
    assert fleet.apply_plan()[0] == 0 and fleet.list_key_ids("radio") == [1_000_001]


def test_fleet_returns_to_the_shared_key(fleet):
    def check_state():
        for name, config in fleet.configs.items():
            for parent in config.get("parent", ()):
                assert fleet.get_active_key_id(name) in fleet.list_key_ids(parent["name"])
                assert fleet.get_active_key_id(parent["name"]) in fleet.list_key_ids(name)

    fleet.handle_steps = check_state
    fleet.run_plan(INVENTORY, "derived_keys = false")
    assert fleet.apply_plan()[0] == 0
    shared_text = (fleet.directory / "plan/configs/sa.cfg").read_text()
    assert set(fleet.key_texts.values()) == {shared_text}


@pytest.mark.parametrize("text", ["", "[]", '{"version": 1, "root_secrets": {"1": "zz"}}'])
def test_damaged_root_key_is_not_replaced(fleet, text):
    path = fleet.directory / "plan/plan-link-keys.json"
    assert path.stat().st_mode & 0o077 == 0
    path.write_text(text)
    assert "restore it from a backup" in run_plan(fleet.directory, INVENTORY, "", 2).stderr
    assert path.read_text() == text


def test_key_file_of_a_node_does_not_replace_the_shared_keys(fleet):
    (fleet.directory / "plan/configs/sa.cfg").write_text(fleet.key_texts["east"])
    assert "it has the link keys of one node" in run_plan(fleet.directory, INVENTORY, "", 2).stderr


def test_either_row_names_a_pair_of_neighbors(fleet):
    fleet.run_plan(INVENTORY.rstrip() + ",other")
    assert fleet.apply_plan()[0] == 0 and fleet.applied_names == {"radio", "other"}
    expected = [{"name": "radio", "address": "192.0.2.5"}]
    assert read_config(fleet.directory, "other")["neighbor"] == expected
    secret = fleet.key_texts["other"].partition("peer 192.0.2.5 ")[2].split()[0]
    assert [name for name, text in fleet.key_texts.items() if secret in text] == ["other", "radio"]


@pytest.mark.parametrize(
    "name, owner, cause",
    [("east", "radio", "a server line"), ("radio", "east", "a peer line for 192.0.2.3")],
)
def test_daemon_refuses_the_key_file_of_a_node_with_other_links(fleet, name, owner, cause):
    configs = fleet.directory / "plan/configs"
    (configs / "sa.cfg").write_text(fleet.key_texts[owner])
    result = run_command(SYNCTREECTL, "check-config", configs / f"{name}.toml", expected_status=2)
    assert f"sa_file must have {cause}" in result.stderr


@pytest.mark.parametrize(
    "cell, classes, options, cause",
    [
        ("east", "", [], "neighbors requires two radios with synctree: 'east'"),
        ("radio", "", [], "neighbors names the node itself"),
        ("absent", "", [], "neighbors names an undefined node: 'absent'"),
        ("", 'derived_keys = "no"', [], "derived_keys must be true or false"),
        ("", "", ["--revoke-keys=absent"], "absent, which the inventory lacks"),
        ("", "derived_keys = false", ["--revoke-keys=radio"], "derived_keys = true"),
    ],
)
def test_bad_input_is_named(tmp_path, cell, classes, options, cause):
    inventory = f"{INVENTORY.rstrip()},{cell}"
    assert cause in run_plan(tmp_path, inventory, classes, 2, options).stderr
