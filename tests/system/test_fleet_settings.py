"""The settings, management addresses, link classes and stable routes of synctree-fleet plan."""

import json

import pytest

from fleet_commands import HEADER, read_config, read_plan, run_plan
from harness import SYNCTREE_LAB, SYNCTREECTL, run_command
from recorded_fleet import RecordedFleet, list_limits, plan
from synctree_fleet.network_view import NetworkView
from synctree_fleet.step import StepSelector

INVENTORY = f"""{HEADER},management_address,max_clients
gm-a,grandmaster,192.0.2.1,,gnss,,2001:DB8::1,10
gm-b,grandmaster,192.0.2.2,,gnss,
mixed,radio,192.0.2.3,gm-a gm-b,tcxo,fibre access
other.1,radio,192.0.2.4,gm-a gm-b,ocxo,access,198.51.100.4
"""
SETTINGS = """[settings.grandmaster]
network.port = 1319
server = { max_clients = 20, allowed_networks = ["203.0.113.0/24"] }
[settings.radio]
output.steer_phc = true
network.event_dscp = 1
parent.local_priority = 1
accepted_clock_classes = [6, 7]
[settings.oscillator.tcxo]
network.event_dscp = 2
[settings.link.fibre]
parent.local_priority = 2
[settings.node."other.1"]
network.event_dscp = 3
metrics.port = 9000
parents.gm-b.short_exchange = false
paths.management_socket = "a \\"b\\" \\\\ é"
"""


def test_each_scope_overrides_the_wider_ones(tmp_path):
    run_plan(tmp_path, INVENTORY, SETTINGS)
    names = ("gm-a", "gm-b", "mixed", "other.1")
    first, second, mixed, other = (read_config(tmp_path, name) for name in names)
    for name in names:
        run_command(SYNCTREECTL, "check-config", tmp_path / f"plan/configs/{name}.toml")
    assert [config["server"]["max_clients"] for config in (first, second)] == [10, 20]
    assert first["server"]["allowed_networks"] == ["192.0.2.3", "192.0.2.4", "203.0.113.0/24"]
    assert mixed["output"] == {"steer_phc": True} and mixed["accepted_clock_classes"] == [6, 7]
    assert [config["network"]["event_dscp"] for config in (mixed, other)] == [2, 3]
    keys = ("port", "local_priority", "max_asymmetry_ns")
    assert [[parent[key] for key in keys] for parent in mixed["parent"]] == [
        [1319, 2, 30],
        [1319, 1, 100],
    ]
    assert [parent.get("short_exchange") for parent in other["parent"]] == [None, False]
    assert other["paths"]["management_socket"] == 'a "b" \\ é'
    assert other["metrics"] == {"address": "198.51.100.4", "port": 9000}
    targets = json.loads((tmp_path / "plan/prometheus/targets.json").read_text())
    assert [targets[index]["targets"][0] for index in (0, 3)] == [
        "[2001:db8::1]:9319",
        "198.51.100.4:9000",
    ]
    run_command(
        SYNCTREE_LAB,
        "simulate",
        tmp_path / "plan/scenario.toml",
        "--output",
        tmp_path,
        "--threads=1",
    )


def test_prediction_follows_the_link_class_of_each_parent_and_the_settings(tmp_path):
    def list_bounds_ns(classes):
        run_plan(tmp_path, INVENTORY, classes)
        return [path["bound_ns"] for path in read_plan(tmp_path)["radios"]["mixed"]["paths"]]

    fibre_ns, access_ns = list_bounds_ns("")
    assert fibre_ns < access_ns
    assert (
        list_bounds_ns("[settings.radio]\nnetwork.max_timestamp_error_ns = 550")[0]
        >= fibre_ns + 500
    )


@pytest.mark.parametrize(
    "settings, message",
    [
        ("radios.rate_hz = 1", "settings.radios is unknown"),
        ("radio = 1", "settings.radio must be a table"),
        ("radio.output.steer_phk = true", "output.steer_phk"),
        (
            "radio.network.event_dscp = 64",
            "settings of mixed (line 4) are invalid: network.event_dscp",
        ),
        ("radio.rate_hz = 0", "rate_hz must be"),
        ("radio.rate_hz = nan", "settings.radio.rate_hz must be a number"),
        ('radio.rate_hz = "fast"', "settings.radio.rate_hz must be a number"),
        ("radio.server.worker_count = 2", 'is not allowed with role = "radio"'),
        ("grandmaster.parent.local_priority = 1", "a grandmaster has no parents"),
        (
            'radio.ethernet_port = [{ interface = "eth1", role = "client" }]',
            'settings.radio.ethernet_port.role cannot be "client"',
        ),
        ("radio.domain = 45", "another domain"),
        ('radio.clock_identity = "0011223344556677"', "only allowed in settings.node"),
        ("radio.parent.max_asymmetry_ns = 1", "`declared` of the link class"),
        ('node.mixed.network.address = "192.0.2.9"', "the column address"),
        ("node.absent.rate_hz = 1", "no node 'absent'"),
        ("node.mixed.parents.absent.local_priority = 1", "names no parent"),
        ("oscillator.absent.rate_hz = 1", "names no oscillator class"),
    ],
)
def test_bad_setting_is_named_and_changes_nothing(tmp_path, settings, message):
    run_plan(tmp_path, INVENTORY)
    expected = read_config(tmp_path, "mixed")
    assert message in run_plan(tmp_path, INVENTORY, f"[settings]\n{settings}", 2).stderr
    assert read_config(tmp_path, "mixed") == expected


def test_later_plan_validates_the_settings_of_a_new_row(tmp_path):
    settings = "[settings.relay]\nrate_hz = 0"
    run_plan(tmp_path, INVENTORY, settings)
    inventory = INVENTORY + "new,relay,192.0.2.5,gm-a gm-b,ocxo,fibre"
    assert "the settings of new" in run_plan(tmp_path, inventory, settings, 2).stderr


@pytest.mark.parametrize(
    "key, valid_value, invalid_value",
    [("output.steer_phc", "true", "1"), ("network.event_dscp", "46", "46.0")],
)
def test_later_plan_validates_an_equal_value_of_another_type(
    tmp_path, key, valid_value, invalid_value
):
    run_plan(tmp_path, INVENTORY, f"[settings.radio]\n{key} = {valid_value}")
    result = run_plan(tmp_path, INVENTORY, f"[settings.radio]\n{key} = {invalid_value}", 2)
    assert f"{key} must be" in result.stderr


def test_later_plan_validates_an_unchanged_row_against_edited_keys(tmp_path):
    run_plan(tmp_path, INVENTORY)
    key_path = tmp_path / "plan/configs/sa.cfg"
    text = key_path.read_text()
    key_path.write_text(f"{text}[security_association]\nspp 1\n7 SHA256-128 HEX:{'ab' * 32}\n")
    settings = "[settings.node.mixed]\nparent.authentication = { spp = 1, active_key_id = 7 }"
    run_plan(tmp_path, INVENTORY, settings)
    key_path.write_text(text)
    inventory = INVENTORY + "new,radio,192.0.2.5,gm-a gm-b,ocxo,fibre"
    assert "the settings of mixed" in run_plan(tmp_path, inventory, settings, 2).stderr


@pytest.mark.parametrize(
    "old, new, message",
    [
        ("fibre access", "fibre access fibre", "one for each of the 2 parents"),
        ("fibre access", "fibre acess", "got 'acess'"),
        ("198.51.100.4", "192.0.2.2", "address 192.0.2.2 duplicates line 3"),
        ("198.51.100.4", "host", "management_address must be"),
    ],
)
def test_bad_cell_is_named(tmp_path, old, new, message):
    assert message in run_plan(tmp_path, INVENTORY.replace(old, new), "", 2).stderr


@pytest.mark.parametrize("port, expected_status", [(9001, 0), (9000, 2), (None, 2)])
def test_nodes_share_a_management_address_only_with_ports_of_their_own(
    tmp_path, port, expected_status
):
    settings = '[settings.node."other.1"]\nmetrics.port = 9000\n'
    settings += f"[settings.node.gm-a]\nmetrics.port = {port}" if port else ""
    inventory = INVENTORY.replace("198.51.100.4", "2001:db8::1")
    errors = run_plan(tmp_path, inventory, settings, expected_status).stderr
    assert ("duplicates line 2" in errors) == (expected_status == 2)


def test_survey_rests_on_the_class_of_its_own_link(network):
    fleet = RecordedFleet(network, INVENTORY)
    fleet.roll_out()
    assert list_limits(fleet.configs["mixed"]) == [(499_920, None)] * 2
    fleet.run_plan(
        INVENTORY, "[link.access]\ndeclared = { max_asymmetry_ns = 100, floor_window_s = 90 }"
    )
    assert fleet.read_limits("mixed") == [(499_920, None), (None, 90)]


def test_stable_route_is_declared_only_where_the_operator_says_so(tmp_path):
    inventory = f"""{HEADER},gnss_error_ns,route_can_change,max_round_trip_change_ns
gm,grandmaster,192.0.2.1,,gnss,
omitted,radio,192.0.2.2,gm,tcxo,plain,10
fixed,radio,192.0.2.3,gm,tcxo,plain,10,no
row,radio,192.0.2.4,gm,tcxo,plain,10,,700
class,radio,192.0.2.5,gm,tcxo,stable,10
changing,radio,192.0.2.6,gm,tcxo,stable,10,yes
"""
    limits = "floor_window_s = 60, max_asymmetry_change_ns = 5"
    classes = f"[link.plain]\ndeclared = {{ {limits} }}\n"
    classes += f"[link.stable]\ndeclared = {{ {limits}, max_round_trip_change_ns = 500 }}"
    assert "3 calibrated links" in run_plan(tmp_path, inventory, classes, 1).stdout
    expected = {"omitted": None, "fixed": None, "row": 700, "class": 500, "changing": None}
    for name, change_ns in expected.items():
        assert read_config(tmp_path, name)["parent"][0].get("max_round_trip_change_ns") == change_ns
    links = read_plan(tmp_path)["calibrated_links_without_stable_route"]
    assert [link["node"] for link in links] == ["omitted", "fixed", "changing"]
    options = ["--output", tmp_path, "--duration-s=1", "--set=warmup_s=0"]
    result = run_command(
        SYNCTREE_LAB, "simulate", tmp_path / "plan/scenario.toml", *options, expected_status=None
    )
    assert result.returncode != 2, result.stderr
    result = run_plan(tmp_path, inventory.replace("10,,700", "10,yes,700"), classes, 2)
    assert "but route_can_change is yes" in result.stderr


@pytest.mark.parametrize(
    "setting, expected_action",
    [
        ('ethernet_port = [{ interface = "eth1", role = "server" }]', "restart"),
        (
            "frequency_reference = {max_offset_ppb = 16, max_wander_ppb = 1, max_detection_s = 9}",
            "reload",
        ),
    ],
    ids=["ethernet_port", "frequency_reference"],
)
def test_apply_restarts_for_a_new_table_only_if_the_daemon_needs_it(
    network, setting, expected_action
):
    fleet = RecordedFleet(network, INVENTORY)
    for text, action in ((setting, expected_action), (setting.replace("1", "2"), "reload")):
        fleet.run_plan(INVENTORY, f"[settings.node.mixed]\n{text}")
        assert fleet.apply_plan()[0] == 0
        assert fleet.steps == [("mixed", action, read_config(fleet.directory, "mixed"))]


@pytest.mark.parametrize("has_link_keys", [False, True])
def test_planned_digest_equals_the_daemons_with_further_associations(tmp_path, has_link_keys):
    run_plan(tmp_path, INVENTORY)
    with open(tmp_path / "plan/configs/sa.cfg", "a") as file:
        for spp in (1, 10):
            file.write(f"[security_association]\nspp {spp}\nseqid_window 0\n")
            file.write(f"allow_mutable {spp % 2}\n7 SHA256-128 HEX:{spp:064}\n")
    classes = """[[settings.grandmaster.ethernet_port]]
interface = "eth1"
role = "server"
authentication = { spp = 10, active_key_id = 7 }
[settings.grandmaster.authentication]
network = [
  { clients = ["203.0.113.0/26"], authentication = false },
  { clients = ["203.0.113.64/26"], authentication = { spp = 0, active_key_id = 1 } },
  { clients = ["203.0.113.128/26"], authentication = { spp = 1, active_key_id = 7 } },
]
"""
    run_plan(tmp_path, INVENTORY, classes)
    fleet_plan = plan.load_plan(tmp_path / "plan")
    selector = StepSelector(NetworkView(fleet_plan), has_link_keys)
    for name, node in fleet_plan.inventory.items():
        key_text = selector.format_planned_key_file(node) or ""
        assert ("spp 10" in key_text) == (node.role == "grandmaster" or not has_link_keys)
        (tmp_path / "plan/configs/sa.cfg").write_text(key_text)
        result = run_command(SYNCTREECTL, "config-digest", fleet_plan.get_config_path(name))
        digest = selector.compute_planned_digest(node, selector.builder.build_config(node))
        assert digest._asdict().items() <= json.loads(result.stdout).items()
