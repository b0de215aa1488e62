"""synctree-fleet plan."""

import csv
import random
import tomllib

import pytest

from fleet_commands import HEADER, SAMPLE_TEXT, read_config, read_plan, run_plan
from harness import SYNCTREE_LAB, SYNCTREECTL, run_command
from lab_commands import read_report
from synctree_fleet import config_text


def format_inventory(parents_by_name, links=None, max_clients=""):
    """The first letter of a name gives the role: g, r, or u for a radio."""
    lines = [HEADER + ",max_clients"]
    for index, (name, parents) in enumerate(parents_by_name.items(), 1):
        role = {"g": "grandmaster", "r": "relay", "u": "radio"}[name[0]]
        link = (links or {}).get(name, "fibre")
        lines.append(f"{name},{role},2001:db8::{index},{parents},ocxo,{link},{max_clients}")
    return "\n".join(lines)


def list_findings(plan, kind):
    return {finding["node"] for finding in plan["findings"] if finding["kind"] == kind}


def test_configurations_are_valid_and_the_scenario_stays_within_the_budgets(tmp_path):
    run_plan(tmp_path, SAMPLE_TEXT, expected_status=1)
    paths = list(tmp_path.glob("plan/configs/*.toml"))
    assert len(paths) == 19
    for path in paths:
        assert run_command(SYNCTREECTL, "check-config", path).stderr == ""
        assert "authentication" in read_config(tmp_path, path.stem)
    run_command("promtool", "check", "config", tmp_path / "plan/prometheus/prometheus.yml")

    options = ["--output", tmp_path, "--threads", 1, "--trace", "*radio*"]
    run_command(SYNCTREE_LAB, "simulate", tmp_path / "plan/scenario.toml", *options)
    assert read_report(tmp_path)["locked_ratio"] == 1
    with (tmp_path / "trace.csv").open() as trace:
        rows = list(csv.DictReader(trace))
    for name, radio in read_plan(tmp_path)["radios"].items():
        bounds_ns = [
            float(row["bound_ns"]) for row in rows[len(rows) // 2 :] if row["node"] == name
        ]
        assert radio["bound_ns"] / 2 < max(bounds_ns) <= radio["bound_ns"]


@pytest.mark.parametrize(
    "jitter",
    [
        '{ model = "slotted", period_ns = 1e6, open_ratio = 0.02 }',
        '{ model = "trace", file = "queue.txt", rate_hz = 1 }',
    ],
    ids=["slotted", "trace"],
)
def test_prediction_covers_the_longest_gap_between_undelayed_packets(tmp_path, jitter):
    (tmp_path / "queue.txt").write_text("0\n" * 60 + "50000\n" * 30)
    classes = f"[link.gaps]\nfloor_ns = 50000\njitter_down = {jitter}\njitter_up = {jitter}\n"
    classes += "declared = { max_asymmetry_ns = 100, min_round_trip_ns = 99900 }"
    rows = [f"radio-{index},radio,192.0.2.{index},gm,tcxo,gaps" for index in range(2, 10)]
    run_plan(tmp_path, "\n".join([HEADER, "gm,grandmaster,192.0.2.1,,gnss,", *rows]), classes, 1)
    assert_prediction_covers_peak(tmp_path)


@pytest.mark.parametrize(
    "link_keys, pause_s",
    [
        ("ns_per_byte = 8", None),
        (f"ecmp_ns = {list(range(20_000, 90_000, 10_000))}", None),
        ("", 0.1),
    ],
    ids=["ns_per_byte", "ecmp_ns", "off_s"],
)
def test_prediction_models_each_key_that_widens_the_bound(tmp_path, link_keys, pause_s):
    jitter = '{ model = "fifo", switches = 2, frame_ns = 12000, load = 0.6 }'
    classes = f"[link.keys]\nfloor_ns = 50000\njitter_down = {jitter}\n{link_keys}\n"
    classes += "declared = { max_asymmetry_ns = 100, min_round_trip_ns = 99900 }\n"
    classes += f"[burst.load]\ndelay_ns = {2_000_000 if pause_s else 0}\n"
    classes += 'on_s = { model = "exponential", mean = 2, max = 5 }\n'
    classes += f'off_s = {{ model = "exponential", mean = {pause_s or 1} }}'
    rows = [HEADER + ",burst_down", "gm,grandmaster,192.0.2.1,,gnss,,load"]
    rows += [f"radio-{index},radio,192.0.2.{index},gm,tcxo,keys" for index in range(2, 30)]
    run_plan(tmp_path, "\n".join(rows), classes, 1)
    assert_prediction_covers_peak(tmp_path, "--duration-s", 600)


@pytest.mark.parametrize("rate_hz", [16, 128])
@pytest.mark.parametrize("max_wander_ppb", [100, 2000])
def test_prediction_covers_the_growth_of_a_crystal(tmp_path, rate_hz, max_wander_ppb):
    classes = f"radio_rate_hz = {rate_hz}\n[link.ideal]\nfloor_ns = 50000\n"
    classes += "declared = { max_asymmetry_ns = 30, min_round_trip_ns = 99900 }\n"
    classes += f"[oscillator.crystal.declared]\nmax_wander_ppb = {max_wander_ppb}"
    rows = "gm,grandmaster,192.0.2.1,,gnss,\nradio-2,radio,192.0.2.2,gm,crystal,ideal"
    run_plan(tmp_path, f"{HEADER}\n{rows}", classes, 1)
    assert_prediction_covers_peak(tmp_path, max_ratio=1.04)  # As in docs/fleet.md.


@pytest.mark.parametrize("drift_ppb_per_s", [200, 1000])
def test_prediction_covers_a_deep_chain_with_a_high_drift(tmp_path, drift_ppb_per_s):
    classes = "relay_rate_hz = 16\n[link.ideal]\nfloor_ns = 50000\n"
    classes += "declared = { max_asymmetry_ns = 30, min_round_trip_ns = 99900 }\n"
    classes += "[oscillator.crystal.declared]\nmax_wander_ppb = 10\n"
    classes += f"max_drift_ppb_per_s = {drift_ppb_per_s}"
    rows = [HEADER, "n1,grandmaster,192.0.2.1,,gnss,", "radio-2,radio,192.0.2.9,n8,crystal,ideal"]
    rows += [f"n{index},relay,192.0.2.{index},n{index - 1},crystal,ideal" for index in range(2, 9)]
    run_plan(tmp_path, "\n".join(rows), classes, 1)
    assert_prediction_covers_peak(tmp_path, max_ratio=1.04)


def assert_prediction_covers_peak(tmp_path, *options, max_ratio=1):
    options += ("--output", tmp_path, "--threads", 1, "--trace", "radio*")
    run_command(SYNCTREE_LAB, "simulate", tmp_path / "plan/scenario.toml", *options)
    with (tmp_path / "trace.csv").open() as trace:
        samples = list(csv.DictReader(trace))
    peak_ns = max(float(sample["bound_ns"]) for sample in samples[len(samples) // 2 :])
    assert peak_ns / max_ratio <= read_plan(tmp_path)["radios"]["radio-2"]["bound_ns"] < 3 * peak_ns


def test_each_kind_of_finding_names_its_nodes(tmp_path):
    tree = {"g1": "", "g2": "", "r1": "g1 g2", "r2": "g1 g2", "r3": "r4", "r4": "r3"}
    tree |= {"u-good": "r1 r2", "u-single": "r1", "u-island": "r3", "u-far": "r1 r2"}
    inventory = format_inventory(tree, {"u-far": "undeclared"}, max_clients=2)
    result = run_plan(tmp_path, inventory, "[link.undeclared]\nfloor_ns = 20000", expected_status=1)
    plan = read_plan(tmp_path)
    assert list_findings(plan, "no_path") == {"r3", "r4", "u-island"}
    assert list_findings(plan, "over_budget") == {"u-far"}
    assert list_findings(plan, "single_point_of_failure") == {"r1", "u-single"}
    assert list_findings(plan, "over_capacity") == {"r1"}
    assert "the largest term is asymmetry_ns (20030)" in result.stdout
    paths = [entry["path"] for entry in plan["radios"]["u-good"]["paths"]]
    assert paths == [["r1", "g1"], ["r2", "g1"]]
    standby = plan["relays"]["r2"]
    assert (standby["active_client_count"], standby["peak_active_client_count"]) == (0, 2)
    assert standby["peak_failure"] == "r1"


def test_gnss_brings_a_link_of_unknown_asymmetry_within_the_budget(tmp_path):
    rows = ["gm,grandmaster,192.0.2.1,,gnss,,", "assisted,radio,192.0.2.2,gm,tcxo,leased,100"]
    rows.append("plain,radio,192.0.2.3,gm,tcxo,leased,")
    classes = "[link.leased]\nfloor_ns = 50000\nasymmetry_ns = 8000\n"
    classes += "declared = { floor_window_s = 30, max_asymmetry_change_ns = 50 }"
    run_plan(tmp_path, "\n".join([HEADER + ",gnss_error_ns", *rows]), classes, expected_status=1)
    assert list_findings(read_plan(tmp_path), "over_budget") == {"plain"}
    run_command(SYNCTREECTL, "check-config", tmp_path / "plan/configs/assisted.toml")
    scenario_path = tmp_path / "plan/scenario.toml"
    run_command(SYNCTREE_LAB, "simulate", scenario_path, "--output", tmp_path, expected_status=None)
    assert read_report(tmp_path)["locked_ratio"] == pytest.approx(0.5, abs=0.01)


def test_clock_accuracy_ranks_above_the_order_of_the_parents(tmp_path):
    inventory = format_inventory({"g1": "", "g2": "", "r1": "g1", "r2": "g2", "u": "r1 r2"})
    inventory = inventory.replace("::1,,ocxo", "::1,,first")
    for error_ns, expected_path in ((101, ["r2", "g2"]), (100, ["r1", "g1"]), (26, ["r1", "g1"])):
        classes = f"[oscillator.first]\ndeclared = {{ max_error_ns = {error_ns} }}"
        run_plan(tmp_path, inventory, classes)
        assert read_plan(tmp_path)["radios"]["u"]["path"] == expected_path


@pytest.mark.parametrize("longest_ns", [203_900, 300_000])
def test_prediction_covers_a_first_parent_that_only_a_long_link_would_demote(tmp_path, longest_ns):
    tree = {"g1": "", "g2": "", "r1": "g1", "r2": "g2", "u": "r1 r2"}
    classes = f"[link.leased]\nfloor_ns = [200000, {longest_ns}]\n"
    classes += "declared = { max_asymmetry_ns = 30, min_round_trip_ns = 399950 }"
    run_plan(tmp_path, format_inventory(tree, {"r1": "leased"}), classes, None)
    radio = read_plan(tmp_path)["radios"]["u"]
    assert radio["path"] == ["r1", "g1"]
    assert 4000 <= radio["bound_ns"] <= 5000


def test_scenario_commissions_only_what_commission_does(tmp_path):
    rows = [HEADER + ",route_can_change", "gm,grandmaster,192.0.2.1,,gnss,"]
    rows += ["fixed,radio,192.0.2.2,gm,tcxo,access", "changing,radio,192.0.2.3,gm,tcxo,access,yes"]
    rows += ["leased,radio,192.0.2.4,gm,tcxo,leased"]
    classes = "[link.leased]\nfloor_ns = 100000\n"
    classes += "declared = { max_asymmetry_ns = 100, min_round_trip_ns = 180000 }"
    run_plan(tmp_path, "\n".join(rows), classes, 1)
    event = '{ at_s = 30, action = "shift_delay", nodes = ["fixed", "changing"], '
    event += "down_ns = 20000, up_ns = 20000 }"
    options = ["--output", tmp_path, "--threads", 1, "--trace", "*", f"--set=event=[{event}]"]
    options += ["--duration-s", 400]
    run_command(
        SYNCTREE_LAB, "simulate", tmp_path / "plan/scenario.toml", *options, expected_status=None
    )
    with (tmp_path / "trace.csv").open() as trace:
        states = {row["node"]: row["state"] for row in csv.DictReader(trace)}
    assert {name for name, state in states.items() if state == "locked"} == {"gm", "changing"}


def test_configuration_above_the_size_limit_of_the_daemon_is_refused(tmp_path):
    rows = [HEADER, "gm,grandmaster,2001:db8::1,,gnss,"]
    prefix = "2001:db8:1111:2222:3333:4444"
    rows += [f"u{index},radio,{prefix}:{index:x}:5555,gm,tcxo,access" for index in range(26_000)]
    assert "26,000 clients of gm (line 2)" in run_plan(tmp_path, "\n".join(rows), "", 2).stderr
    assert list(tmp_path.glob("plan/configs/*")) == []


def test_whole_number_may_have_a_decimal_point_but_no_thousands_point(tmp_path):
    run_plan(tmp_path, format_inventory({"g": ""}, max_clients="1500.0"))
    assert read_config(tmp_path, "g")["server"]["max_clients"] == 1500
    run_plan(tmp_path, format_inventory({"g": ""}, max_clients="15.000"), expected_status=2)


def test_standby_over_the_budget_gives_no_redundancy(tmp_path):
    tree = {"g1": "", "g2": "", "r1": "g1 g2", "r2": "g1 g2", "u": "r2 r1"}
    inventory = format_inventory(tree, {"r2": "undeclared"})
    run_plan(tmp_path, inventory, "[link.undeclared]\nfloor_ns = 20000", expected_status=1)
    plan = read_plan(tmp_path)
    assert plan["radios"]["u"]["path"] == ["r1", "g1"]
    assert plan["radios"]["u"]["single_points_of_failure"] == ["r1"]
    assert plan["relays"]["r1"]["loss"]["over_budget_radio_count"] == 1


@pytest.mark.parametrize("seed", range(8))
def test_failure_analysis_of_a_random_mesh_equals_a_plain_search(tmp_path, seed):
    generator = random.Random(seed)
    servers = ["g0", "g1", "g2", *(f"r{index}" for index in range(25))]
    parents: dict[str, list[str]] = {name: [] for name in servers[:3]}
    for name in servers[3:] + [f"u{index}" for index in range(40)]:
        others = [server for server in servers if server != name]
        parents[name] = generator.sample(others, generator.randint(1, 3))
    inventory = format_inventory({name: " ".join(names) for name, names in parents.items()})
    run_plan(tmp_path, inventory, "phase_budget_ns = 1e6", expected_status=1)
    plan = read_plan(tmp_path)

    def find_reachable(failed):
        reachable = set(servers[:3]) - {failed}
        for _ in parents:
            reachable |= {name for name in parents if reachable & set(parents[name])} - {failed}
        return reachable

    assert list_findings(plan, "no_path") == parents.keys() - find_reachable(None)
    losses = {server: find_reachable(None) - find_reachable(server) for server in servers}
    for name, radio in plan["radios"].items():
        expected = [server for server in servers if name in losses[server]]
        assert radio["single_points_of_failure"] == expected
    waves = {name: index for index, wave in enumerate(plan["rollout"]) for name in wave}
    for name, entry in (plan["relays"] | plan["radios"]).items():
        assert all(waves[ancestor] < waves[name] for ancestor in entry["path"] or [])
        assert len({waves[parent] for parent in parents[name]}) == len(parents[name])


@pytest.mark.parametrize(
    "text",
    [
        "\ufeff" + SAMPLE_TEXT.replace("\n", "\r\n\r\n"),
        "Sync inventory;;\n;;\n" + SAMPLE_TEXT.replace(",", ";"),
        SAMPLE_TEXT.replace(",", " \t ").replace("route_can_change", "Route can change"),
        '"' + SAMPLE_TEXT.strip().replace(",", '";"').replace("\n", '"\n"') + '"',
        SAMPLE_TEXT.replace(",", "\t").replace("Hill", '"Old Mill" roof'),
        SAMPLE_TEXT.replace("Hill", '"Hill,\nradio, mast 2"'),
    ],
    ids=["bom-crlf", "title-semicolons", "tabs", "quotes", "quote-in-text", "two-line-cell"],
)
def test_spreadsheet_variant_gives_the_same_plan(tmp_path, text):
    run_plan(tmp_path, SAMPLE_TEXT, expected_status=1)
    expected = read_plan(tmp_path)
    run_plan(tmp_path, text, expected_status=1)
    assert read_plan(tmp_path) == expected


@pytest.mark.parametrize("parent_count", [15, 16])
def test_receiver_counts_towards_the_parent_limit(tmp_path, parent_count):
    names = [f"gm-{index}" for index in range(parent_count)]
    rows = [f"{name},grandmaster,192.0.2.{index},,gnss," for index, name in enumerate(names, 1)]
    rows.append(f"radio,radio,192.0.2.99,{' '.join(names)},tcxo,access,100")
    result = run_plan(tmp_path, "\n".join([HEADER + ",gnss_error_ns", *rows]), "", None)
    if parent_count == 16:
        assert result.returncode == 2 and "1 to 15 names with gnss_error_ns" in result.stderr
    else:
        run_command(SYNCTREECTL, "check-config", tmp_path / "plan/configs/radio.toml")


def test_plan_reports_the_growth_between_renewals_and_declares_its_limit(tmp_path):
    inventory = format_inventory({"g1": "", "g2": "", "u": "g1 g2"})
    output = run_plan(tmp_path, inventory, "phase_budget_ns = 1500").stdout
    assert "up to 2,250 ns wider, which puts 1 radio over budget" in output
    classes = "phase_budget_ns = 1500\n[oscillator.ocxo.declared]\nmax_steering_ppb = 80\n"
    classes += "max_drift_ppb_per_s = 0.1\nmax_wander_ppb = 1"
    assert "up to 90 ns wider." in run_plan(tmp_path, inventory, classes).stdout
    assert read_plan(tmp_path)["grandmasters"]["g1"]["renewal_growth_ns"] == 90
    assert read_config(tmp_path, "g1")["reference"]["max_steering_ppb"] == 80


def test_every_bad_row_is_named_and_nothing_is_written(tmp_path):
    causes = {
        "../escape,radio,192.0.2.2,gm,tcxo,access": "name must be",
        "gm,relay,192.0.2.3,gm,ocxo,fibre": "name 'gm' duplicates line 2",
        "a,router,192.0.2.4,gm,ocxo,fibre": "role must be",
        "b,radio,host.example,gm,tcxo,access": "address must be",
        "c,radio,::ffff:192.0.2.1,gm,tcxo,access": "address 192.0.2.1 duplicates line 2",
        "d,radio,192.0.2.5,absent,tcxo,access": "parents names an undefined node: 'absent'",
        "e,radio,192.0.2.6,d,tcxo,access": "parents names a radio",
        "f,relay,192.0.2.7,f,ocxo,fibre": "parents names the node itself",
        "g,radio,192.0.2.8,,tcxo,access": "parents must have 1 to 16",
        "h,radio,192.0.2.9,gm,quartz,access": "oscillator must",
        "i,radio,192.0.2.10,gm,tcxo": "link must",
        "j,radio,192.0.2.11,gm,f,tcxo,access": "the row has 7 cells",
        "k,radio,2001:db8::1,gm,tcxo,access": "address 2001:db8::1 has another IP version",
    }
    text = "\n".join([HEADER, "gm,grandmaster,192.0.2.1,,gnss,", "", *causes])
    errors = run_plan(tmp_path, text, expected_status=2).stderr
    for line_number, cause in enumerate(causes.values(), 4):
        assert f"inventory.csv:{line_number}: {cause}" in errors
    assert not (tmp_path / "plan").exists()


@pytest.mark.parametrize(
    "old, new, classes, message",
    [
        ("South exchange", '"South exchange', "", "inventory.csv:3: "),
        ("South", "S\udcfcd", "", "inventory.csv:3: the text is not UTF-8"),
        ("address", "ip", "", "inventory.csv:1: the header lacks address"),
        ("route_can_change", "route_can_chnge", "", "did you mean route_can_change?"),
        ("route_can_change", "Route can change (y/n)", "", "did you mean route_can_change?"),
        ("site", "GNSS error [ns]", "", "did you mean gnss_error_ns?"),
        (",Hill", ',"', "", "inventory.csv:8: a cell contains the rows up to line 17"),
        ("", "", "[link.fibre]\nflor_ns = 1", "classes.toml:3: "),
        ("", "", "[link.fibre]\ndeclared = { max_asymmetry_ns = 1 }", "needs floor_window_s"),
    ],
)
def test_bad_file_is_named_with_its_cause(tmp_path, old, new, classes, message):
    assert message in run_plan(tmp_path, SAMPLE_TEXT.replace(old, new), classes, 2).stderr


def test_new_plan_keeps_the_key_and_removes_only_its_own_obsolete_files(tmp_path):
    run_plan(tmp_path, SAMPLE_TEXT, expected_status=1)
    configs = tmp_path / "plan/configs"
    key_text = (configs / "sa.cfg").read_text()
    (configs / "notes.toml").write_text("")
    (configs / "007.toml").symlink_to(tmp_path / "outside")
    rows = "007,grandmaster,192.0.2.1,,gnss,\n1e3,grandmaster,192.0.2.2,,gnss,\n"
    run_plan(tmp_path, f"{HEADER}\n{rows}true,radio,192.0.2.3,007 1e3,tcxo,access")
    assert {path.stem for path in configs.iterdir()} == {"007", "1e3", "true", "notes", "sa"}
    assert [parent["name"] for parent in read_config(tmp_path, "true")["parent"]] == ["007", "1e3"]
    assert (configs / "sa.cfg").read_text() == key_text
    assert not (tmp_path / "outside").exists()


@pytest.mark.parametrize(
    "setting", ["", 'paths.control_socket = "a \\"b\\" é"', "accepted_clock_classes = [6, 7]"]
)
def test_fast_parser_of_configurations_agrees_with_tomllib(tmp_path, setting):
    run_plan(tmp_path, SAMPLE_TEXT, f"[settings.radio]\n{setting}", expected_status=1)
    for path in (tmp_path / "plan/configs").glob("*.toml"):
        assert repr(config_text.parse_config(path.read_text())) == repr(
            tomllib.loads(path.read_text())
        )
