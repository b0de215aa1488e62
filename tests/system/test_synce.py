"""A frequency reference: the feeder, the daemon, and the lab's networks on SyncE."""

import math
import socketserver
import struct
import threading
from subprocess import PIPE

import pytest

from harness import SYNCTREECTL, SYNCTREED
from lab_commands import read_trace, run_lab, simulate_scenario
from live_scenario import make_event, make_node, write_scenario
from manual import find_example
from mock_kernel import MockKernel

DEVICE_NAME, ERROR, QUALITY_LEVEL, END = 1, 3, 4, 8
PRC, SSU_A, DO_NOT_USE = 0x2, 0x4, 0xF
# The mock PHC and the grandmaster share the host's clock.
LIMITS = {"max_offset_ppb": 1, "max_wander_ppb": 1, "max_detection_s": 1}


def encode_item(item_type, value=b""):
    return struct.pack("HH", item_type, len(value)) + value


class Synce4lServer(socketserver.UnixStreamServer):
    level = PRC
    max_reply_size = 256


class Synce4lHandler(socketserver.BaseRequestHandler):
    server: Synce4lServer

    def handle(self):
        device = encode_item(DEVICE_NAME, b"synce1")
        if self.request.recv(256) == device + encode_item(QUALITY_LEVEL) + encode_item(END):
            reply = device + encode_item(QUALITY_LEVEL, bytes([self.server.level]))
        else:
            reply = encode_item(ERROR, b"Device not found")
        self.request.sendall((reply + encode_item(END))[: self.server.max_reply_size])


@pytest.fixture
def synce4l(network):
    with Synce4lServer(str(network.directory / "synce4l"), Synce4lHandler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield server
        server.shutdown()


@pytest.fixture
def synce_radio(network, grandmaster, radio):
    radio.config["network"].update(interface="lo", timestamping="hardware")
    radio.config["frequency_reference"] = dict(LIMITS)
    grandmaster.start()
    radio.start([*MockKernel(network.directory).command_prefix, SYNCTREED]).run_ctl("wait-locked")
    return radio


def start_feeder(network, daemon, synce4l, *options):
    """Runs the manual's command, unless there are `options`."""
    arguments = find_example("synce.md", "sh").split()[1:]
    if options:
        arguments[-1:] = options
    command = [SYNCTREECTL, "--socket", daemon.socket_path, *arguments]
    return network.start_process(*command, "--synce4l-socket", synce4l.server_address, stderr=PIPE)


def test_state_follows_the_quality_level(network, synce_radio, synce4l):
    assert synce_radio.get_status()["frequency_reference"] == "lost"
    feeder = start_feeder(network, synce_radio, synce4l)
    for level, max_reply_size, expected_state, expected_text in [
        (PRC, 256, "confirmed", "0x2 is accepted"),
        (SSU_A, 256, "lost", "0x4 is not accepted"),
        (PRC, 256, "confirmed", "0x2 is accepted"),
        (PRC, 14, "lost", "has no quality level"),
        (DO_NOT_USE, 256, "lost", "0xf is not accepted"),
    ]:
        synce4l.level, synce4l.max_reply_size = level, max_reply_size
        assert any(expected_text in line for line in feeder.stderr)
        synce_radio.wait_for_status(frequency_reference=expected_state)
    assert "lost" in synce_radio.run_ctl("status").stdout


def test_feeder_names_the_cause_of_a_failure(network, grandmaster, synce4l):
    grandmaster.start()
    feeder = start_feeder(network, grandmaster, synce4l, "eth9")
    assert 'synce4l answers "Device not found"' in feeder.stderr.readline()
    synce4l.level = SSU_A
    feeder = start_feeder(network, grandmaster, synce4l, "synce1", "--accept", "2,4")
    assert any("has no [frequency_reference]" in line for line in feeder.stderr)


def test_only_a_weaker_limit_revokes_at_a_reload(synce_radio):
    synce_radio.config["frequency_reference"]["max_detection_s"] = 0.5
    synce_radio.reload_config()
    synce_radio.run_ctl("frequency-reference", "confirm", "--duration-s", 5)
    assert synce_radio.get_status()["frequency_reference"] == "confirmed"
    assert synce_radio.read_events("time_revoked") == []
    del synce_radio.config["frequency_reference"]
    synce_radio.reload_config()
    synce_radio.wait_for_events("time_revoked")
    synce_radio.wait_for_status(state="locked", frequency_reference=None)


@pytest.mark.parametrize(
    "role, expected_text", [("grandmaster", "is not allowed"), ("radio", "requires network.timest")]
)
def test_node_that_cannot_use_a_reference_is_refused(request, role, expected_text):
    daemon = request.getfixturevalue(role)
    daemon.config["frequency_reference"] = LIMITS
    assert f"frequency_reference {expected_text}" in daemon.expect_start_failure(expected_status=2)


def test_radios_transmit_for_four_hours_without_a_parent(tmp_path):
    simulate_scenario("synce/holdover.toml", tmp_path, "--trace", "radio")
    assert max(row.bound_ns or math.inf for row in read_trace(tmp_path) if row.time_s > 300) < 1500


def test_radio_transmits_through_a_cold_front(tmp_path):
    assert simulate_scenario("synce/cold-front.toml", tmp_path)["transmit_ratio"] > 0.98


def test_live_holdover_continues_through_a_crash_a_pause_and_a_loss(tmp_path):
    names = ["crashed", "paused", "lost"]
    nodes = [make_node(name, "radio", ["gm"], frequency_reference="synce") for name in names]
    nodes += [make_node("plain", "radio", ["gm"])]
    nodes += [{"name": "gm", "role": "grandmaster", "oscillator": "reference"}]
    own_limits = {"max_offset_ppb": 2000, "max_drift_ppb_per_s": 5, "max_wander_ppb": 10}
    classes = {
        "reference": {"declared": own_limits | {"max_offset_ppb": 10, "max_error_ns": 40}},
        "local": {
            "square_drift_ppb_per_s": 5,
            "square_drift_period_s": 100,
            "declared": own_limits,
        },
        "synce": {"constant_offset_ppb": 1, "declared": LIMITS | {"max_drift_ppb_per_s": 0}},
    }
    events = [
        dict(at_s=15, action="partition", nodes=["gm"]),
        make_event(20, "crash", "crashed", duration_s=15),
        make_event(20, "pause", "paused", duration_s=15),
        dict(at_s=20, action="frequency_reference_loss", nodes=["lost"]),
    ]
    keys = dict(duration_s=45, warmup_s=12, node=nodes, oscillator=classes, event=events)
    run_lab("run", write_scenario(tmp_path, **keys), tmp_path, "--trace", "*")
    last_rows = {row.node: row for row in read_trace(tmp_path)}
    bounds_ns = {name: row.bound_ns or math.nan for name, row in last_rows.items()}
    assert bounds_ns["crashed"] < 500 and bounds_ns["paused"] < 500
    assert 1000 < abs(last_rows["lost"].error_ns) < bounds_ns["lost"]
    assert bounds_ns["plain"] > 2000
