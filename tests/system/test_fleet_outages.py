"""A region that loses its power is one incident, although its nodes have standbys outside it."""

import json

import pytest

from fleet_commands import HEADER, run_plan
from harness import run_command
from synctree_fleet.incidents import IncidentFinder
from synctree_fleet.plan import load_plan
from synctree_fleet.snapshot import NodeState

RELAYS = [f"east-{index}" for index in range(12)]
RADIOS = [f"cell-{index}" for index in range(12)]
DOWN = NodeState("down")
RETURNED = NodeState("locked", "east", was_recently_impaired=True)
STARTING = NodeState(
    "free-running", reason="checking_frequency", unusable_sources={"west": "bound_over_budget"}
)
UNITS = [f"unit-{index}" for index in range(24)]
POWER_CUT = dict.fromkeys(["east", *RELAYS, *RADIOS], DOWN)


@pytest.fixture(name="plan", scope="module")
def create_plan(tmp_path_factory):
    nodes = [("east", "relay", "gm west"), ("west", "relay", "gm"), ("lone", "radio", "west gm")]
    nodes += [(name, "relay", "east west") for name in RELAYS]
    nodes += [(name, "radio", f"{relay} west") for name, relay in zip(RADIOS, RELAYS)]
    nodes += [("north", "relay", "gm east"), ("north-cell", "radio", "north")]
    rows = [f"{HEADER},third_party", "gm,grandmaster,192.0.2.1,,gnss,"]
    rows += [
        f"{name},{role},192.0.2.{index},{parents},ocxo,fibre"
        for index, (name, role, parents) in enumerate(nodes, 2)
    ]
    rows += [
        f"{name},radio,198.51.100.{index + 1},{RELAYS[index // 2]} west,,fibre,yes"
        for index, name in enumerate(UNITS)
    ]
    directory = tmp_path_factory.mktemp("outages")
    run_plan(directory, "\n".join(rows) + "\n", expected_status=None)
    return load_plan(directory / "plan")


def list_incidents(plan, states):
    snapshot = {
        name: NodeState("locked", next(iter(node.parents), None))
        for name, node in plan.snapshot_nodes.items()
    }
    incidents = IncidentFinder(plan).find_incidents(snapshot | states)
    return [(item.node, item.cause, item.unlocked_radios) for item in incidents]


def test_power_cut_is_one_incident(plan):
    assert list_incidents(plan, POWER_CUT) == [("east", "outage", sorted(RADIOS))]


def test_return_of_the_power_is_one_incident(plan):
    states = dict.fromkeys(RELAYS, RETURNED) | dict.fromkeys(RADIOS, STARTING)
    states["east"] = NodeState("locked", "gm", was_recently_impaired=True)
    assert list_incidents(plan, states) == [("east", "outage", sorted(RADIOS))]


def test_outage_hides_no_failure_outside_its_region(plan):
    assert list_incidents(plan, POWER_CUT | {"gm": DOWN, "lone": DOWN}) == [
        ("east", "outage", sorted(RADIOS)),
        ("lone", "down", ["lone"]),
        ("gm", "down", []),
    ]


def test_relay_with_only_a_standby_in_the_region_keeps_its_incident(plan):
    states = {"north": DOWN, "north-cell": NodeState("holdover", reason="no_response")}
    assert list_incidents(plan, POWER_CUT | states) == [
        ("east", "outage", sorted(RADIOS)),
        ("north", "down", ["north-cell"]),
    ]


def test_third_party_radios_are_part_of_the_outage(plan):
    states = POWER_CUT | dict.fromkeys(UNITS, NodeState("unserved"))
    assert list_incidents(plan, states) == [("east", "outage", sorted(RADIOS + UNITS))]


def test_few_failures_keep_their_own_incidents(plan):
    names = ["east", *RELAYS[:9]]
    assert sorted(list_incidents(plan, dict.fromkeys(names, DOWN))) == [
        (name, "down", []) for name in sorted(names)
    ]


def test_node_that_cannot_use_its_standby_is_not_part_of_the_outage(plan):
    incidents = list_incidents(plan, POWER_CUT | {"cell-0": STARTING})
    assert incidents == [
        ("east", "outage", sorted(RADIOS[1:])),
        ("cell-0", "checking_frequency", ["cell-0"]),
    ]


def test_outage_raises_one_alert(plan):
    name = 'synctree_fleet_incident_radios{node="east",cause="outage",severity="critical"}'
    query = 'count by (alertname) (ALERTS{node="east", alertstate="firing"})'
    expected = [{"labels": '{alertname="SynctreeOutage"}', "value": 1}]
    case = {
        "interval": "2s",
        "input_series": [{"series": name, "values": "12+0x30"}],
        "promql_expr_test": [{"expr": query, "eval_time": "1m", "exp_samples": expected}],
    }
    suite = {"rule_files": ["prometheus/alerts.yml"], "evaluation_interval": "1s", "tests": [case]}
    path = plan.directory / "suite.yml"
    path.write_text(json.dumps(suite))
    run_command("promtool", "test", "rules", path)
