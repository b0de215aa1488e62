"""The bound between neighbouring radios: real daemons, the reader, and the lab's networks."""

import ctypes
import json
import signal
import time
import urllib.request

import pytest

from harness import EVENT_PORT, SYNCTREECTL, allocate_address, run_command, wait_until
from keys import configure_keys
from lab_commands import read_report, run_lab, simulate_scenario
from live_scenario import make_event, write_scenario
from manual import find_example
from page_reader import LIBRARY_PATH, read_checked_page

COMMITTED = 3
COMMON_RELAY_FLAG = 0x40


class Neighbor(ctypes.Structure):
    _fields_ = [
        ("name", ctypes.c_char * 64),
        ("identity", ctypes.c_uint64),
        ("bound_ns", ctypes.c_int64),
        ("min_offset_ns", ctypes.c_int64),
        ("max_offset_ns", ctypes.c_int64),
        ("epoch", ctypes.c_uint32),
        ("condition", ctypes.c_int),
        ("flags", ctypes.c_uint32),
        ("reserved", ctypes.c_uint32),
    ]


def read_library_neighbors(daemon, capacity):
    """Returns the count and the elements, or None if the read fails."""
    library, handle, count = ctypes.CDLL(str(LIBRARY_PATH)), ctypes.c_void_p(), ctypes.c_uint32()
    assert library.synctree_open_neighbors(bytes(daemon.page_path), ctypes.byref(handle)) == 0
    neighbors = (Neighbor * (capacity + 1))()
    result = library.synctree_read_neighbors(handle, neighbors, capacity, ctypes.byref(count))
    library.synctree_close_neighbors(handle)
    assert neighbors[capacity].name == b""
    return (count.value, neighbors) if result == 0 else None


def read_neighbors(daemon):
    """Reads the page. Returns None while a stopped writer makes it unavailable."""
    command = [SYNCTREECTL, "--config", daemon.config_path, "neighbors", "--json"]
    result = run_command(*command, expected_status=None)
    return json.loads(result.stdout) if result.returncode == 0 else None


def wait_for_neighbor(daemon, **expected):
    def find_neighbor():
        neighbors = read_neighbors(daemon) or []
        return next((item for item in neighbors if expected.items() <= item.items()), None)

    return wait_until(find_neighbor, f"{daemon.name} has a neighbor with {expected}")


@pytest.fixture
def radios(network, grandmaster):
    """Two neighbours below a relay with two workers. No daemon is started."""
    # The relay's own error is then the wider part of each absolute bound.
    grandmaster.config["reference"]["max_error_ns"] = 300_000
    relay = network.add_daemon("relay", "relay", [grandmaster])
    relay.config["server"]["worker_count"] = 2
    first, second = (network.add_daemon(name, "radio", [relay]) for name in ("first", "second"))
    first.config["neighbor"] = [second.make_parent_table()]
    second.config["neighbor"] = [first.make_parent_table()]
    return first, second


def start_daemons(network):
    for daemon in network.daemons:
        daemon.start()


def test_library_and_command_give_a_bound_through_the_relay(network, radios):
    first, second = radios
    first.config["neighbor"].append({"address": allocate_address(), "port": EVENT_PORT})
    first.config["metrics"] = {"address": first.address, "port": 10975}
    for daemon in network.daemons:
        configure_keys(daemon, [1], 1)
    start_daemons(network)
    neighbor = wait_for_neighbor(first, name="second", condition="committed", common_relay=True)
    assert neighbor["identity"] == second.get_status()["identity"]
    assert max(-neighbor["min_offset_ns"], neighbor["max_offset_ns"]) == neighbor["bound_ns"]
    assert first.query_json("neighbors")[1]["condition"] == "no_message"
    assert "second" in first.run_ctl("neighbors").stdout

    def has_committed_neighbor():
        count, neighbors = read_library_neighbors(first, capacity=1) or (2, [Neighbor()])
        assert count == 2
        return neighbors[0].condition == COMMITTED and neighbors[0].flags & COMMON_RELAY_FLAG

    wait_until(has_committed_neighbor, "libsynctree has a bound")
    with urllib.request.urlopen(f"http://{first.address}:10975/metrics") as response:
        assert 'synctree_neighbor_bound_seconds{name="second"}' in response.read().decode()
    read_checked_page(first)


def test_bound_ages_without_the_daemon_and_returns_with_it(network, radios):
    first, second = radios
    start_daemons(network)
    for radio in radios:
        wait_for_neighbor(radio, condition="committed")
    first.stop()
    earlier_ns = wait_for_neighbor(first, condition="expired")["bound_ns"]
    start_s = time.monotonic()
    wait_for_neighbor(second, condition="expired")
    elapsed_s = time.monotonic() - start_s
    assert wait_for_neighbor(first)["bound_ns"] >= earlier_ns + 200_000 * elapsed_s

    first.start()
    for radio in radios:
        wait_for_neighbor(radio, condition="committed", common_relay=True)


def test_new_epoch_of_the_neighbor_voids_the_bound(network, radios):
    first, second = radios
    start_daemons(network)
    epoch = wait_for_neighbor(first, condition="committed")["epoch"]
    relay = network.daemons[1]
    relay.send_signal(signal.SIGSTOP)
    second.run_ctl("reset-clock")
    wait_for_neighbor(first, condition="neighbor_without_time", bound_ns=None)
    wait_for_neighbor(second, condition="no_relation", bound_ns=None)
    relay.send_signal(signal.SIGCONT)
    wait_for_neighbor(first, condition="committed", epoch=epoch + 1)


def test_reload_and_restart_change_the_neighbors(network, radios):
    first, _ = radios
    tables = first.config.pop("neighbor")
    start_daemons(network)
    assert first.query_json("neighbors") == []
    for apply_removal in (first.reload_config, lambda: (first.stop(), first.start())):
        first.config["neighbor"] = tables
        first.reload_config()
        wait_for_neighbor(first, condition="committed")
        del first.config["neighbor"]
        apply_removal()
        wait_until(lambda: read_neighbors(first) == [], "the page has no neighbor")


def test_neighbor_with_another_key_is_ignored(network, radios):
    first, second = radios
    for daemon in network.daemons:
        configure_keys(daemon, [1] if daemon is first else [1, 2], 2 if daemon is second else 1)
    start_daemons(network)
    first.wait_for_counter("authentication_failure_count", 4)
    assert first.query_json("neighbors")[0]["condition"] == "no_message"


@pytest.mark.parametrize(
    "tables, expected_error",
    [
        ([{"address": "127.0.0.9"}] * 2, "neighbor[1].address duplicates neighbor[0]"),
        ([{"address": "127.0.0.9", "name": "x" * 64}], "must have 1 to 63 bytes"),
        ([{"address": "127.0.0.9", "name": "a\nb"}], "no control character"),
        ([{"address": "224.0.0.1"}], "must be a unicast address"),
        ([{"address": f"127.0.1.{index}"} for index in range(33)], "at most 32"),
    ],
)
def test_bad_neighbor_table_is_named(radio, tables, expected_error):
    radio.config["neighbor"] = tables
    radio.write_config()
    result = run_command(SYNCTREECTL, "check-config", radio.config_path, expected_status=None)
    assert result.returncode != 0 and expected_error in result.stderr


def test_only_a_radio_has_neighbors(network, radios):
    relay = network.daemons[1]
    for daemon in (radios[0], relay):
        daemon.config.pop("neighbor", None)
        daemon.write_config()
        with daemon.config_path.open("a") as file:
            file.write(find_example("neighbors.md", "toml"))
    run_command(SYNCTREECTL, "check-config", radios[0].config_path)
    result = run_command(SYNCTREECTL, "check-config", relay.config_path, expected_status=None)
    assert 'neighbor is not allowed with role = "relay"' in result.stderr


def test_simulated_bound_holds_through_faults(tmp_path):
    report = simulate_scenario("neighbors/faults.toml", tmp_path)
    assert report["neighbor_pair_count"] == 12 and report["broken_limits"] == []
    assert report["max_relative_error_ns"] > 1000


def test_simulated_bound_needs_no_grandmaster(tmp_path):
    events = [make_event(30, "crash", "gm-*")]
    path = write_scenario(tmp_path, warmup_s=30, neighbor_pairs=6, event=events)
    report = simulate_scenario(path, tmp_path)
    assert report["max_bound_ns"] > 10_000
    assert report["max_relative_bound_ns"] < 650


@pytest.mark.parametrize("seed", [2, 3, 5])
def test_roots_without_a_path_to_each_other_align_through_a_common_client(seed, tmp_path):
    report = simulate_scenario("neighbors/separate-roots.toml", tmp_path, "--seed", seed)
    assert report["broken_limits"] == []
    assert report["max_relative_error_ns"] < 500
    assert report["max_relative_bound_ns"] < 1000


def test_silent_fault_of_a_common_standby_breaks_only_the_relative_bound(tmp_path):
    name = "controls/standby-step-cuts-relative-bound.toml"
    counts = []
    for seed in range(1, 7):  # About two seeds in three show it.
        report = simulate_scenario(name, tmp_path, "--seed", seed, expected_status=None)
        counts.append(report["violations"].pop("relative_bound"))
        assert not any(report["violations"].values())
    assert 0 < max(counts) <= 200


def test_false_asymmetry_is_a_violation_of_the_relative_bound(tmp_path):
    events = [make_event(20, "shift_delay", "radio-0", down_ns=2000, up_ns=-2000, ramp_s=2000)]
    path = write_scenario(tmp_path, neighbor_pairs=28, event=events)
    report = simulate_scenario(path, tmp_path, expected_status=1)
    assert report["violations"]["relative_bound"] > 0 and report["broken_limits"]


@pytest.mark.parametrize("steer_phc", [False, True])
def test_live_bound_holds_through_kills_pauses_reloads_and_a_lost_reference(tmp_path, steer_phc):
    events = [
        make_event(12, "crash", "radio-0", duration_s=0.3),
        make_event(12, "pause", "radio-1", duration_s=3),
        make_event(13, "reconfigure", "radio-2", add={"max_asymmetry_ns": 20}),
        make_event(13, "crash", "radio-3", duration_s=1, power_cycle=True),
        make_event(15, "crash", "relay-0", duration_s=1),
        make_event(20, "reference_loss", "gm-*", step_ppb=5),
    ]
    keys = dict(duration_s=32, warmup_s=26, neighbor_pairs=12, authentication=True, event=events)
    run_lab("run", write_scenario(tmp_path, steer_phc=steer_phc, **keys), tmp_path)
    report = read_report(tmp_path)
    assert report["violations"]["relative_bound"] == 0
    assert report["max_relative_error_ns"] <= report["max_relative_bound_ns"]
