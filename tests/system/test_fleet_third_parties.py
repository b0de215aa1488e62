"""Inventory rows without synctree, through plan, apply and commission."""

import pytest

from fleet_commands import HEADER, read_config, read_plan, run_plan
from harness import SYNCTREE_LAB, SYNCTREECTL, run_command
from manual import find_example
from recorded_fleet import RecordedFleet

INVENTORY = f"""{HEADER},third_party,parent_interface
core,grandmaster,192.0.2.1,,gnss,,yes
gm,grandmaster,192.0.2.2,,gnss,
hub,relay,192.0.2.3,core gm,ocxo,fibre
site,radio,192.0.2.4,hub gm,tcxo,access
unit-1,radio,02-00-00-00-00-0A,site,,fibre,yes,fronthaul0
unit-2,radio,0200.0000.000b,site,,fibre,yes,fronthaul1
unit-3,radio,192.0.2.5,hub gm,,access,Yes
"""
SETTINGS = """[settings.grandmaster]
third_party = { authentication = false, timescale = "tai" }
"""


def test_plan_configures_only_the_daemons(tmp_path):
    run_plan(tmp_path, INVENTORY, SETTINGS)
    paths = sorted((tmp_path / "plan/configs").glob("*.toml"))
    assert [path.stem for path in paths] == ["gm", "hub", "site"]
    for path in paths:
        run_command(SYNCTREECTL, "check-config", path)
    hub, site = read_config(tmp_path, "hub"), read_config(tmp_path, "site")
    assert hub["server"]["allowed_networks"] == ["192.0.2.4", "192.0.2.5"]
    assert hub["authentication"]["network"] == [{"clients": ["192.0.2.5"], "authentication": False}]
    core, other = hub["parent"]
    assert core["authentication"] is False and core["third_party"]["timescale"] == "tai"
    assert core["third_party"]["max_error_ns"] == 40
    assert not other.keys() & {"authentication", "third_party"}
    assert [port["interface"] for port in site["ethernet_port"]] == ["fronthaul0", "fronthaul1"]

    report = read_plan(tmp_path)
    assert sorted(sum(report["rollout"], [])) == ["gm", "hub", "site"]
    radios = report["radios"]
    assert radios["unit-1"]["path"] == ["site", *radios["site"]["path"]]
    assert radios["unit-1"]["single_points_of_failure"] == ["site"]
    assert radios["unit-3"]["bound_ns"] == report["relays"]["hub"]["bound_ns"]
    assert report["relays"]["hub"]["client_count"] == 2
    text = (tmp_path / "plan/prometheus/targets.json").read_text()
    assert "site" in text and "core" not in text and "unit" not in text
    options = ["--output", tmp_path / "lab", "--duration-s=1", "--set=warmup_s=0"]
    run_command(SYNCTREE_LAB, "simulate", tmp_path / "plan/scenario.toml", *options)


def test_later_plan_follows_the_rows_of_third_parties(tmp_path):
    run_plan(tmp_path, INVENTORY, SETTINGS)
    inventory = INVENTORY.replace("fronthaul1", "fronthaul2").replace("192.0.2.5", "192.0.2.6")
    run_plan(tmp_path, inventory, SETTINGS)
    assert read_config(tmp_path, "site")["ethernet_port"][1]["interface"] == "fronthaul2"
    assert read_config(tmp_path, "hub")["server"]["allowed_networks"][1:] == ["192.0.2.6"]


@pytest.mark.parametrize(
    "row, message",
    [
        ("x,relay,192.0.2.9,gm,ocxo,fibre,yes", "third_party must be no for a relay"),
        ("x,radio,192.0.2.9,gm,,fibre,Acme", "third_party must be yes or no"),
        ("x,radio,192.0.2.9,core,,fibre,yes", "names another third party"),
        ("x,radio,192.0.2.9,site,,fibre,yes", "names a radio"),
        ("x,radio,02:00:00:00:00:01,hub,,fibre,yes", "requires parent_interface"),
        ("x,radio,192.0.2.9,hub,,fibre,yes,eth1", "must be a MAC address"),
        ("x,radio,01:00:00:00:00:01,hub,,fibre,yes,eth1", "must be a unicast address"),
        ("x,radio,02000000000a,hub,,fibre,yes,eth1", "duplicates line 6"),
        ("x,radio,02:00:00:00:00:01,hub gm,,fibre,yes,eth1", "with one parent"),
        ("x,radio,02:00:00:00:00:01,hub,tcxo,fibre,no,eth1", "requires a third_party radio"),
    ],
)
def test_bad_row_is_named(tmp_path, row, message):
    error = run_plan(tmp_path, f"{INVENTORY}{row}\n", SETTINGS, 2).stderr
    assert "inventory.csv:9: " in error and message in error


@pytest.mark.parametrize(
    "settings, message",
    [
        ("", "requires the setting third_party.authentication"),
        (SETTINGS.replace("tai", "local"), "timescale"),
        (SETTINGS + "[settings.radio]\nthird_party.colour = 1", "third_party.colour is unknown"),
        (
            SETTINGS + "[settings.radio]\nthird_party.authentication = {spp=1, active_key_id=1}",
            "must name an association",
        ),
    ],
)
def test_bad_setting_is_named(tmp_path, settings, message):
    assert message in run_plan(tmp_path, INVENTORY, settings, 2).stderr


def test_link_to_a_third_party_grandmaster_is_commissioned_and_applied(network):
    fleet = RecordedFleet(network, INVENTORY, SETTINGS)
    assert "Commissioned 4 of 4" in fleet.roll_out()
    assert fleet.applied_names == {"hub", "site"}
    assert fleet.read_limits("hub") == [(499_920, None)] * 2


def test_grandmaster_that_becomes_a_third_party_is_surveyed_again(network):
    fleet = RecordedFleet(network, INVENTORY.replace(",,gnss,,yes", ",,gnss,"), SETTINGS)
    fleet.roll_out()
    assert "No longer declared" in fleet.run_plan(INVENTORY, SETTINGS)
    assert fleet.read_limits("hub") == [(None, 60), (499_920, None)]
    assert not (network.directory / "plan/configs/core.toml").exists()


ETHERNET_INVENTORY = INVENTORY.replace(
    "parent_interface", "parent_interface,client_interface"
).replace("192.0.2.1,,gnss,,yes", "02:00:00:00:00:01,,gnss,,yes,,core0")


def test_ethernet_grandmaster_gives_its_clients_a_port_in_the_planned_order(tmp_path):
    settings = SETTINGS + "[settings.node.core]\nthird_party.ethernet_port.domain = 25"
    run_plan(tmp_path, ETHERNET_INVENTORY, settings)
    run_command(SYNCTREECTL, "check-config", tmp_path / "plan/configs/hub.toml")
    hub = read_config(tmp_path, "hub")
    (port,), (parent,) = hub["ethernet_port"], hub["parent"]
    assert [port[key] for key in ("name", "interface", "role", "domain")] == [
        "core",
        "core0",
        "client",
        25,
    ]
    assert port["local_priority"] < parent["local_priority"] and port["floor_window_s"] == 60
    run_plan(tmp_path, ETHERNET_INVENTORY.replace("00:01,", "00:02,"), settings)
    assert read_config(tmp_path, "hub") == hub
    run_plan(tmp_path, ETHERNET_INVENTORY, settings + "\nreference.max_error_ns = 500")
    assert "limits_edit_time_ms" in read_config(tmp_path, "hub")
    rows = [line for line in ETHERNET_INVENTORY.splitlines() if not line.startswith("core")]
    run_plan(tmp_path, "\n".join(rows).replace("core gm", "gm"), SETTINGS, 1)
    assert "ethernet_port" not in read_config(tmp_path, "hub")


def test_released_daemon_gets_its_third_party_radios_after_its_upgrade(network):
    inventory = INVENTORY.replace(",,gnss,,yes", ",,gnss,")
    fleet = RecordedFleet(network, inventory.partition("unit-1")[0], SETTINGS)
    fleet.released_nodes = ["hub", "site"]
    fleet.run_plan(inventory, SETTINGS)
    assert "Installed but not verified: hub, site" in fleet.apply_plan()[1]
    for name in fleet.released_nodes:
        (config,) = fleet.list_installed_configs(name)
        assert not config.keys() & {"monitor", "ethernet_port"}
        assert "network" not in config["authentication"]
    assert {action for _, action, _ in fleet.steps} == {"reload"}
    fleet.released_nodes = []
    assert fleet.apply_plan()[0] == 0
    assert fleet.configs["site"]["ethernet_port"]
    assert fleet.configs["hub"]["authentication"]["network"]


@pytest.mark.parametrize("inventory", [INVENTORY, ETHERNET_INVENTORY], ids=["unicast", "ethernet"])
def test_released_daemon_gets_no_third_party_grandmaster(network, inventory):
    rows = [line for line in inventory.splitlines() if not line.startswith("core")]
    fleet = RecordedFleet(network, "\n".join(rows).replace("core gm", "gm"), SETTINGS)
    fleet.released_nodes = ["hub"]
    fleet.run_plan(inventory, SETTINGS)
    assert "Deferred: hub: release 0.7.0 cannot use core; upgrade" in fleet.apply_plan()[1]
    assert "hub" not in fleet.applied_names


def test_inventory_of_the_manual_is_planned(tmp_path):
    inventory, settings = (find_example("third-parties.md", kind) for kind in ("csv", "toml"))
    run_plan(tmp_path, inventory, settings, expected_status=1)
    assert {item["kind"] for item in read_plan(tmp_path)["findings"]} == {"single_point_of_failure"}
    for name in ("hub", "site"):
        run_command(SYNCTREECTL, "check-config", tmp_path / f"plan/configs/{name}.toml")


def test_two_grandmasters_on_one_port_are_refused(tmp_path):
    inventory = ETHERNET_INVENTORY.replace(
        "192.0.2.2,,gnss,", "02:00:00:00:00:02,,gnss,,yes,,core0"
    )
    assert (
        "two parents have the client_interface" in run_plan(tmp_path, inventory, SETTINGS, 2).stderr
    )
