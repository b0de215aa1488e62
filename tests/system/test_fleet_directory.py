"""The plan directory: its key, its lock, and failed writes."""

import itertools
import json
import random
import re
import shlex
import shutil

import pytest

from fleet_commands import HEADER, PLAN_ARGUMENTS, SYNCTREE_FLEET, read_config, run_plan
from harness import SYNCTREE_LAB, SYNCTREECTL, run_command
from recorded_fleet import CALIBRATED_SOURCE, RecordedFleet
from synctree_fleet.commissioning_state import load_state

INVENTORY = f"""{HEADER}
gm-a,grandmaster,192.0.2.1,,gnss,
gm-b,grandmaster,192.0.2.2,,gnss,
radio,radio,192.0.2.3,gm-a gm-b,tcxo,access
"""
SWITCHED_ROW = "new,radio,192.0.2.4,gm-a gm-b,tcxo,switched"
SWITCHED_CLASS = "[link.switched]\ntransparent_clock = {}"
SECOND_KEY_LINE = f"2 SHA256-128 HEX:{'ab' * 32}\n"


def read_files(directory):
    paths = [path for path in directory.rglob("*") if path.is_file()]
    return {str(path.relative_to(directory)): path.read_text() for path in paths}


def iterate_failed_runs(directory, arguments, system_call, fault):
    """Runs the command on the same plan, with `fault` at each `system_call` in turn."""
    shutil.copytree(directory / "plan", directory / "original")
    for call_index in itertools.count(1):
        shutil.rmtree(directory / "plan")
        shutil.copytree(directory / "original", directory / "plan")
        options = ["-o", "trace", "-e", f"trace={system_call}"]
        options += ["-e", f"inject={system_call}:{fault}:when={call_index}"]
        command = ["strace", *options, SYNCTREE_FLEET, *arguments]
        result = run_command(*command, cwd=directory, expected_status=None)
        if not any(word in (directory / "trace").read_text() for word in ("INJECTED", "SIGKILL")):
            assert call_index > 1 and result.returncode == 0, result.stderr
            return
        yield result


@pytest.mark.parametrize("command", ["plan", "commission"])
@pytest.mark.parametrize(
    "system_call, fault",
    [
        ("write", "error=ENOSPC"),
        ("write", "signal=KILL"),
        ("pwrite64", "error=ENOSPC"),
        ("pwrite64", "signal=KILL"),
        ("fsync", "signal=KILL"),
        ("/^rename", "signal=KILL"),
    ],
)
def test_failed_write_leaves_the_old_plan_or_the_new_one(network, command, system_call, fault):
    fleet = RecordedFleet(network, INVENTORY)
    fleet.start_prometheus(range(0, 1800, 5))
    directory = fleet.directory

    def commission_and_read():
        fleet.run_fleet("commission", expected_status=None)
        return read_files(directory / "plan")

    shutil.copytree(directory / "plan", directory / "initial")
    expected = [commission_and_read()]
    arguments = ["commission", "plan", "--prometheus", fleet.url, "--prometheus-only"]
    if command == "plan":
        shutil.copytree(directory / "plan", directory / "initial", dirs_exist_ok=True)
        fleet.run_plan(INVENTORY + SWITCHED_ROW, "[link.switched]", "--cooling-kelvin=10")
        expected.append(commission_and_read())
        arguments = [*PLAN_ARGUMENTS, "--cooling-kelvin=10"]
    shutil.rmtree(directory / "plan")
    (directory / "initial").rename(directory / "plan")
    for _ in iterate_failed_runs(directory, arguments, system_call, fault):
        assert "Radios: 1 locked" in fleet.run_fleet("status", expected_status=None)
        assert commission_and_read() in expected


def test_shorter_configuration_replaces_a_file_but_not_the_other_name_of_a_link(tmp_path):
    run_plan(tmp_path, INVENTORY)
    configs = tmp_path / "plan/configs"
    expected = read_files(configs)
    run_plan(tmp_path, INVENTORY, "[settings]\ngrandmaster.domain = 45\nradio.domain = 45")
    (backups := tmp_path / "backups").mkdir()
    (backups / "gm-a").hardlink_to(configs / "gm-a.toml")
    (configs / "gm-b.toml").rename(backups / "gm-b")
    (configs / "gm-b.toml").symlink_to(backups / "gm-b")
    expected_backups = read_files(backups)
    run_plan(tmp_path, INVENTORY)
    assert read_files(configs) == expected and read_files(backups) == expected_backups


def test_full_disk_during_the_first_plan_leaves_no_partial_key(tmp_path):
    run_plan(tmp_path, INVENTORY)
    shutil.rmtree(tmp_path / "plan")
    (tmp_path / "plan").mkdir()
    for _ in iterate_failed_runs(tmp_path, PLAN_ARGUMENTS, "write", "error=ENOSPC"):
        run_plan(tmp_path, INVENTORY)
        run_command(SYNCTREECTL, "check-config", tmp_path / "plan/configs/radio.toml")


def test_plan_is_refused_during_a_rollout_but_status_is_not(network):
    fleet = RecordedFleet(network, INVENTORY)
    fleet.start_prometheus(range(-5, 120))
    plan = shlex.join([str(SYNCTREE_FLEET), *PLAN_ARGUMENTS, "--cooling-kelvin=60"])
    status = shlex.join(
        [str(SYNCTREE_FLEET), "status", "plan", "--prometheus", fleet.url, "--prometheus-only"]
    )
    command = f"{plan}; [ $? = 2 ] && {status}"
    output = fleet.run_fleet("commission", "--apply", command, "--timeout-s=0")
    assert "another plan, commission or apply is using plan" in output
    assert "radio: it runs another configuration" in output
    fleet.run_plan(INVENTORY)


@pytest.mark.parametrize("damage", ["deleted", "dangling", "empty", "truncated"])
def test_key_is_never_replaced(network, damage):
    fleet = RecordedFleet(network, INVENTORY)
    fleet.start_prometheus()
    key_path = fleet.directory / "plan/configs/sa.cfg"
    backup_path = key_path.rename(fleet.directory / "backup")
    if damage == "dangling":
        key_path.symlink_to("unmounted")
    elif damage != "deleted":
        key_path.write_text("" if damage == "empty" else backup_path.read_text()[:-2])
    expected = read_files(fleet.directory / "plan")
    assert "sa.cfg" in fleet.run_fleet("commission", expected_status=2)
    assert "sa.cfg" in run_plan(fleet.directory, INVENTORY, expected_status=2).stderr
    assert read_files(fleet.directory / "plan") == expected
    backup_path.rename(key_path.resolve())
    fleet.run_fleet("commission", expected_status=0)


def test_configurations_follow_each_step_of_a_key_rotation(tmp_path):
    def plan_and_get_key_id(*options):
        run_plan(tmp_path, INVENTORY, options=options)
        run_command(SYNCTREECTL, "check-config", tmp_path / "plan/configs/radio.toml")
        return read_config(tmp_path, "radio")["authentication"]["active_key_id"]

    run_plan(tmp_path, INVENTORY)
    key_path = tmp_path / "plan/configs/sa.cfg"
    text = key_path.read_text()
    assert "lacks key 2" in run_plan(tmp_path, INVENTORY, "", 2, ["--active-key-id=2"]).stderr
    key_path.write_text(text + SECOND_KEY_LINE)
    assert plan_and_get_key_id() == 1
    assert plan_and_get_key_id("--active-key-id=2") == plan_and_get_key_id() == 2
    key_path.write_text(text.replace("\n1 ", "\n3 "))
    assert plan_and_get_key_id() == 3


def test_correction_field_is_unsigned_only_for_a_transparent_clock_in_use(tmp_path):
    key_path = tmp_path / "plan/configs/sa.cfg"
    run_plan(tmp_path, INVENTORY, SWITCHED_CLASS)
    assert "allow_mutable 0" in key_path.read_text()
    output = run_plan(tmp_path, INVENTORY + SWITCHED_ROW, SWITCHED_CLASS, 1).stdout
    assert "transparent_clock: new: " in output and "set allow_mutable 1" in output
    shutil.rmtree(tmp_path / "plan")
    assert "not signed" in run_plan(tmp_path, INVENTORY + SWITCHED_ROW, SWITCHED_CLASS).stdout
    assert "allow_mutable 1" in key_path.read_text()


def test_edits_of_the_prometheus_configuration_are_kept(tmp_path):
    run_plan(tmp_path, INVENTORY)
    path = tmp_path / "plan/prometheus/prometheus.yml"
    path.write_text(expected := path.read_text() + "alerting: {}\n")
    run_plan(tmp_path, INVENTORY)
    assert path.read_text() == expected


@pytest.mark.parametrize(
    "radio_count, setting, expected_count, expects_notice",
    [
        (100, "", 102, False),
        (101, "", 2, True),
        (101, "scrape_radios = true", 103, False),
        (1, "scrape_radios = false", 2, False),
    ],
)
def test_radios_are_targets_of_a_small_fleet(
    tmp_path, radio_count, setting, expected_count, expects_notice
):
    run_plan(tmp_path, INVENTORY)
    rows = [f"r{index},radio,198.51.100.{index},gm-a gm-b,tcxo,access" for index in range(1, 101)]
    inventory = INVENTORY + "\n".join(rows[: radio_count - 1])
    output = run_plan(tmp_path, inventory, setting).stdout
    assert ("no longer scrapes the radios" in output) == expects_notice
    targets = json.loads((tmp_path / "plan/prometheus/targets.json").read_text())
    assert len(targets) == expected_count
    assert "no longer scrapes" not in run_plan(tmp_path, inventory, setting).stdout


def test_directory_has_its_own_copy_of_a_delay_trace(network):
    trace_path = network.directory / "queue.txt"
    trace_path.write_text("# Delays in ns\n0\n50\n")
    classes = '[link.access]\njitter_up = { model = "trace", file = "queue.txt", rate_hz = 16 }'
    fleet = RecordedFleet(network, INVENTORY, classes)
    trace_path.unlink()
    fleet.start_prometheus()
    for command in ("commission", "status"):
        fleet.run_fleet(command, expected_status=0)
    run_command(SYNCTREE_LAB, "simulate", "plan/scenario.toml", "--output=lab", cwd=fleet.directory)


@pytest.mark.parametrize("seed", range(3))
def test_plan_of_changed_rows_equals_a_complete_one(network, seed):
    generator = random.Random(seed)
    limits = "declared = { floor_window_s = 60, max_asymmetry_change_ns = 5 }"
    classes = f"[link.access]\n{limits}\n[link.fibre]\n{limits}"
    rows = {
        name: [name, "grandmaster", f"10.0.0.{index}", "", "gnss", "", ""]
        for index, name in enumerate(("g0", "g1"))
    }
    addresses = (f"10.0.1.{index}" for index in itertools.count())

    def draw_row(name):
        servers = [item for item in rows if item[0] != "u" and item != name]
        role, error_ns = "radio" if name[0] == "u" else "relay", generator.choice(["10", "20"])
        address = rows[name][2] if name in rows and generator.random() < 0.7 else next(addresses)
        parents, links = generator.sample(servers, 2), generator.choices(["access", "fibre"], k=2)
        rows[name] = [name, role, address, " ".join(parents), "ocxo", " ".join(links), error_ns]
        radios = [item for item in rows if item[0] == name[0] == "u" and item != name]
        rows[name].append(" ".join(generator.sample(radios, min(len(radios), 1))))

    def format_inventory():
        return "\n".join([f"{HEADER},gnss_error_ns,neighbors", *map(",".join, rows.values())])

    def read_comparable_files(directory):
        files = {
            name: re.sub(r"\d{13}", "0", text)
            for name, text in read_files(directory / "plan").items()
        }
        return files | {
            "commissioning.json": vars(load_state(directory / "plan")) | {"planned_edits": 0}
        }

    for name in ("r0", "r1", "r2", *(f"u{index}" for index in range(6))):
        draw_row(name)
    fleet, copy = RecordedFleet(network, format_inventory(), classes), network.directory / "copy"
    fleet.sources, fleet.referenced_nodes = dict.fromkeys(fleet.sources, CALIBRATED_SOURCE), list(
        rows
    )
    fleet.roll_out()
    shutil.copytree(fleet.directory / "plan", copy / "plan")
    for _ in range(5):
        name = generator.choice([*list(rows)[2:], "u6", "r3"])
        draw_row(name)
        if name[0] == "u" and generator.random() < 0.3:
            del rows[name]
            for row in rows.values():
                row[7:] = [cell for cell in row[7:] if cell != name]
        (fleet.directory / "plan/configs/g1.toml").write_text("An edit by hand")
        (copy / "plan/plan-stamp").unlink()
        for directory in (fleet.directory, copy):
            run_plan(directory, format_inventory(), classes, None)
        assert read_comparable_files(fleet.directory) == read_comparable_files(copy)
