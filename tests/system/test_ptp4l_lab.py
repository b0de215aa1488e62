"""Trees that mix synctreed with unmodified ptp4l, in the live lab and against true time."""

import json
import tomllib
from collections import defaultdict
from subprocess import PIPE

import pytest

from harness import SOURCE_DIRECTORY, SYNCTREE_LAB, SYNCTREECTL, format_toml, run_command
from lab_commands import read_trace
from live_scenario import reserve_endpoints

MAX_ERROR_NS = 1000
JITTER = {"model": "exponential", "mean_ns": 20}
RELAY_LIMITS = {"max_offset_ppb": 1100, "max_drift_ppb_per_s": 0.1, "max_wander_ppb": 1}
# A preempted sender delays one Sync by milliseconds, and ptp4l does not filter outliers.
# With its frequency limited to twice the oscillator's offset, that moves its clock by under 200 ns.
PTP4L_PEER = {"program": "ptp4l", "nodes": ["ptp4l-*"], "settings": "max_frequency 2000"}
# A preemption that is shorter than the floor adds no delay.
FIBRE_LINK = {
    "floor_ns": [20e6, 20e6],
    "jitter_down": JITTER,
    "jitter_up": JITTER,
    "declared": {"max_asymmetry_ns": 30, "min_round_trip_ns": 39_999_950},
}
CLASSES = {
    "oscillator": {
        "reference": {"declared": RELAY_LIMITS | {"max_offset_ppb": 10, "max_error_ns": 40}},
        "ocxo": {"offset_ppb": 1000, "declared": RELAY_LIMITS | {"max_error_ns": MAX_ERROR_NS}},
    },
    "link": {"fibre": FIBRE_LINK},
}


def make_node(name, role, *parents, **keys):
    if role == "grandmaster":
        return {"name": name, "role": role, "oscillator": "reference"}
    link = {"link": "fibre", "parents": list(parents)}
    return {"name": name, "role": role, "oscillator": "ocxo"} | link | keys


def prepare_lab_command(directory, nodes, peer, **keys):
    scenario_path, peer_path = directory / "scenario.toml", directory / "peers.toml"
    scenario_path.write_text(format_toml({"warmup_s": 0, "node": nodes} | CLASSES | keys))
    options = ["--output", directory, "--trace", "*"]
    if peer:
        peer_path.write_text(format_toml({"peer": [peer]}))
        options += ["--peers", peer_path]
    return [SYNCTREE_LAB, "run", scenario_path, *options]


def run_with_peer(directory, nodes, peer, expected_status=0, **keys):
    command = prepare_lab_command(directory, nodes, peer, **keys)
    return run_command(*command, expected_status=expected_status)


def run_mixed_tree(directory, nodes, **keys):
    """Runs ptp4l on the nodes named ptp4l-*, checks every promise, and returns reads by node."""
    run_with_peer(directory, nodes, PTP4L_PEER, **keys)
    return read_trace_by_node(directory)


def read_trace_by_node(directory):
    reads = defaultdict(list)
    for row in read_trace(directory):
        reads[row.node].append(row)
    return reads


def assert_follows(reads, parent, start_s, end_s=float("inf"), grandmaster=None):
    """With `grandmaster`, also asserts that the synctree node is locked to it."""
    selected = [read for read in reads if start_s <= read.time_s < end_s]
    assert {read.parent for read in selected} == {parent}
    assert max(abs(read.error_ns) for read in selected) < MAX_ERROR_NS
    if grandmaster:
        assert {(read.state, read.grandmaster) for read in selected} == {("locked", grandmaster)}


def test_ptp4l_locks_fails_over_and_renews_its_grants(tmp_path):
    nodes = [
        make_node("gm-a", "grandmaster"),
        make_node("gm-b", "grandmaster"),
        make_node("relay-a", "relay", "gm-a"),
        make_node("relay-b", "relay", "gm-b"),
        # Some of these hear gm-b first, and change their parent while still UNCALIBRATED.
        make_node("ptp4l-direct", "radio", "gm-a", "gm-b", count=12, start_s=[0, 2]),
        make_node("ptp4l-relayed", "radio", "relay-a", "relay-b"),
        make_node("ptp4l-steady", "radio", "gm-b"),
    ]
    crash = {"at_s": 40, "action": "crash", "nodes": ["gm-a"]}
    reads = run_mixed_tree(tmp_path, nodes, duration_s=72, event=[crash])

    for index in range(12):
        assert_follows(reads[f"ptp4l-direct-{index}"], "gm-a", 35, 40)
        assert_follows(reads[f"ptp4l-direct-{index}"], "gm-b", 60)
    # relay-a keeps answering, so only its holdover clockClass makes this client move.
    assert_follows(reads["ptp4l-relayed"], "relay-a", 35, 40)
    assert_follows(reads["ptp4l-relayed"], "relay-b", 60)
    assert_follows(reads["ptp4l-steady"], "gm-b", 35)


def test_ptp4l_with_the_default_comparison_leaves_a_relay_in_holdover(tmp_path):
    nodes = [
        make_node("gm", "grandmaster"),
        make_node("relay-a", "relay", "gm"),
        make_node("relay-b", "relay", "gm"),
        make_node("ptp4l-radio", "radio", "relay-a", "relay-b"),
    ]
    peer = PTP4L_PEER | {"settings": f"{PTP4L_PEER['settings']}\ndataset_comparison ieee1588"}
    partition = {"at_s": 20, "action": "partition", "nodes": ["relay-a"], "peers": ["gm"]}
    run_with_peer(tmp_path, nodes, peer, duration_s=60, event=[partition | {"duration_s": 15}])

    reads = read_trace_by_node(tmp_path)["ptp4l-radio"]
    assert {read.parent for read in reads if 18 < read.time_s < 20} == {"relay-a"}
    assert {read.parent for read in reads if 30 < read.time_s < 35} == {"relay-b"}
    # ptp4l 3.1 requests nothing when it returns to a relay of the same grandmaster.
    assert {read.parent for read in reads if read.time_s > 50} == {"relay-a"}


def test_synctreed_works_below_a_ptp4l_grandmaster_and_around_a_ptp4l_relay(tmp_path):
    nodes = [
        make_node("ptp4l-gm", "grandmaster"),
        make_node("upper", "relay", "ptp4l-gm"),
        make_node("ptp4l-relay", "relay", "upper"),
        # ptp4l repeats class 6 before its servo has converged to the declared max_error_ns.
        make_node("radio", "radio", "ptp4l-relay", start_s=[40, 40]),
    ]
    reads = run_mixed_tree(tmp_path, nodes, duration_s=68)

    assert_follows(reads["upper"], "ptp4l-gm", 25, grandmaster="ptp4l-gm")
    assert_follows(reads["ptp4l-relay"], "upper", 40)
    assert_follows(reads["radio"], "ptp4l-relay", 60, grandmaster="ptp4l-gm")


def test_drain_moves_ptp4l_and_ends_before_its_grants_expire(network, tmp_path):
    nodes = [
        make_node("gm-a", "grandmaster"),
        make_node("gm-b", "grandmaster"),
        make_node("ptp4l-radio", "radio", "gm-a", "gm-b", count=4),
    ]
    command = prepare_lab_command(tmp_path, nodes, PTP4L_PEER, duration_s=70)
    lab = network.start_process(*command, stderr=PIPE)
    socket_path = f"{lab.stderr.readline().split()[-1]}/gm-a/control"
    assert any("40 s of" in line for line in lab.stderr)
    run_command(SYNCTREECTL, "--socket", socket_path, "drain", "--timeout-s", 25)
    errors = lab.communicate(timeout=120)[1]
    assert lab.returncode == 0, errors

    reads_by_node = read_trace_by_node(tmp_path)
    for index in range(4):
        reads = reads_by_node[f"ptp4l-radio-{index}"]
        assert_follows(reads, "gm-a", 35, 39)
        assert_follows(reads, "gm-b", 50)
        assert max(abs(read.error_ns) for read in reads if read.time_s >= 35) < MAX_ERROR_NS


def test_ptp4l_cold_starts_with_reordered_grants_and_announces(tmp_path):
    nodes = [
        make_node("gm", "grandmaster"),
        make_node("ptp4l-radio", "radio", "gm", count=12, start_s=[0, 2]),
    ]
    link = FIBRE_LINK | {"control_delay": {"probability": 0.5, "range_s": [0, 1.5]}}
    reads = run_mixed_tree(tmp_path, nodes, duration_s=50, link={"fibre": link})

    for index in range(12):
        assert_follows(reads[f"ptp4l-radio-{index}"], "gm", 45)


@pytest.mark.parametrize("rate_hz", [2, 128])
def test_both_directions_work_at_other_message_rates(tmp_path, rate_hz):
    nodes = [
        make_node("gm", "grandmaster"),
        make_node("ptp4l-radio", "radio", "gm"),
        make_node("ptp4l-gm", "grandmaster"),
        make_node("radio", "radio", "ptp4l-gm"),
    ]
    reads = run_mixed_tree(tmp_path, nodes, duration_s=45, radio_rate_hz=rate_hz)

    assert_follows(reads["ptp4l-radio"], "gm", 40)
    assert_follows(reads["radio"], "ptp4l-gm", 40, grandmaster="ptp4l-gm")


@pytest.mark.parametrize(
    "peer, message",
    [
        ({"program": "ntpd", "nodes": ["gm"]}, "peer[0].program"),
        ({"program": "ptp4l", "nodes": ["absent"]}, "matches no node"),
        ({"program": "ptp4l", "nodes": ["gm"], "server_options": ""}, "server_options"),
    ],
)
def test_invalid_peer_file_is_rejected(tmp_path, peer, message):
    nodes = [make_node("gm", "grandmaster")]
    error = run_with_peer(tmp_path, nodes, peer, expected_status=2, duration_s=1).stderr
    assert "peers.toml:1" in error and message in error


def test_peer_in_a_shared_radio_host_is_rejected(tmp_path):
    nodes = [make_node("gm", "grandmaster"), make_node("radio", "radio", "gm", count=2)]
    peer = {"program": "ptp4l", "nodes": ["radio-1"]}
    result = run_with_peer(
        tmp_path, nodes, peer, expected_status=2, duration_s=1, max_radio_processes=1
    )
    assert "peer radio-1 needs its own process" in result.stderr


def test_chronyd_gets_port_timestamps_in_both_directions(tmp_path):
    nodes = [make_node("gm", "grandmaster"), make_node("radio", "radio", "gm")]
    peer = {"program": "chronyd", "nodes": ["*"], "server_options": "xleave"}
    peer["settings"] = f"logdir {tmp_path}\nlog rawmeasurements"
    run_with_peer(tmp_path, nodes, peer, duration_s=6)
    # Interleaved mode, kernel transmit timestamp, kernel receive timestamp.
    assert "4I K K" in (tmp_path / "measurements.log").read_text()


def test_accuracy_benchmark_reports_every_program(tmp_path):
    options = ["--duration-s=6", "--seeds=1", "--output", tmp_path]
    output = run_command(SOURCE_DIRECTORY / "bench/accuracy/run", *options).stdout
    result = json.loads(output.splitlines()[-1])
    assert list(result) == ["synctree_ns", "chrony_ns", "ptp4l_ns"]
    assert result.pop("synctree_ns") is None, "a clock that never locked has no error figure"
    assert "never locked" in output
    results = json.loads((tmp_path / "results.json").read_text())
    assert len({(entry["case"], entry["program"]) for entry in results}) == 12
    scenario = tomllib.loads((tmp_path / "test-case-13/test-case-13.toml").read_text())
    assert {link["jitter_down"]["model"] for link in scenario["link"].values()} == {"fifo"}
    assert 5 < scenario["event"][-1]["at_s"] < 6
    assert all(0 < error_ns < 10_000_000 for error_ns in result.values())
    assert "Selected source" in (tmp_path / "chrony-1/logs/relay-1.log").read_text()


def test_accuracy_benchmark_stops_at_once_without_a_peer_file(tmp_path):
    options = ["--seeds=1", "--peers", tmp_path, "--output", tmp_path]
    result = run_command(SOURCE_DIRECTORY / "bench/accuracy/run", *options, expected_status=1)
    assert "cannot read the file" in result.stderr


def test_ptp4l_relay_exchanges_bundles_with_another_host(network, tmp_path):
    nodes = [
        make_node("gm", "grandmaster"),
        make_node("ptp4l-relay", "relay", "gm"),
        make_node("radio", "radio", "ptp4l-relay", count=2, start_s=[40, 40]),
    ]
    command = prepare_lab_command(tmp_path, nodes, PTP4L_PEER, duration_s=60, max_radio_processes=0)
    hosts = ",".join(f"{address}:{port}" for address, port in reserve_endpoints(2))
    processes = [
        network.start_process(*command, "--hosts", hosts, "--host-index", index) for index in (0, 1)
    ]
    assert [process.wait(timeout=120) for process in processes] == [0, 0]
    reads = read_trace_by_node(tmp_path)
    assert_follows(reads["ptp4l-relay"], "gm", 40)
    assert_follows(reads["radio-1"], "ptp4l-relay", 55)
