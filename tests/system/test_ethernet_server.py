"""G.8275.1 serving ports on veth, with unmodified ptp4l and tshark."""

import re
import signal
import struct
import sys
import time
from itertools import groupby
from operator import itemgetter
from pathlib import Path

import pytest

from ethernet_site import (
    FORWARDABLE_ADDRESS,
    NON_FORWARDABLE_ADDRESS,
    EthernetSite,
    find_profile_path,
)
from harness import PHASE_BUDGET_NS, SYNCTREED, UTC_OFFSET_S, run_command, wait_until
from mock_kernel import MockKernel
from monitoring import enable_metrics
from page_reader import read_page

TEST_DIRECTORY = Path(__file__).parent
ANNOUNCE_TIMEOUT_S = 0.375
COMMON_FIELDS = {"_ws.expert": "", "vlan.id": "", "domainnumber": "24", "flags.unicast": "0"}
# By messageType.
PROFILE_FIELDS = {
    "0x00": {"logmessageperiod": "-4", "flags.twostep": "1", "messagelength": "44"},
    "0x08": {"logmessageperiod": "-4", "flags.twostep": "0", "messagelength": "44"},
    "0x09": {"logmessageperiod": "-4", "flags.twostep": "0", "messagelength": "54"},
    "0x0b": {
        "logmessageperiod": "-3",
        "flags.timescale": "1",
        "flags.timetraceable": "1",
        "an.priority1": "128",
        "an.grandmasterclockclass": "6",
        "an.origincurrentutcoffset": "37",
    },
}


@pytest.fixture
def site(network):
    return EthernetSite(network)


@pytest.mark.parametrize(
    "role, address",
    [
        ("grandmaster", NON_FORWARDABLE_ADDRESS),
        ("relay", FORWARDABLE_ADDRESS),
        ("radio", NON_FORWARDABLE_ADDRESS),
    ],
)
def test_ptp4l_follows_a_port_whose_frames_have_the_profiles_values(
    network, site, grandmaster, role, address
):
    node = grandmaster if role == "grandmaster" else network.add_daemon(role, role, [grandmaster])
    site.add_ports(node, multicast_address=address)
    names = {"messagetype", "domainnumber", "flags.unicast"}.union(*PROFILE_FIELDS.values())
    fields = ["_ws.expert", "vlan.id", "eth.dst", *(f"ptp.v2.{name}" for name in names)]
    capture = site.start_capture("peer0", *fields)
    for daemon in network.daemons:
        site.start_daemon(daemon)
    ptp4l = site.start_ptp4l("ptp4l", "-s", "-i", "peer0")

    ptp4l.wait_for_offset()

    identity = ptp4l.query_data_set("PARENT_DATA_SET")["grandmasterIdentity"]
    assert identity.replace(".", "") == grandmaster.get_status()["identity"].replace(".", "")
    step_count = int(ptp4l.query_data_set("CURRENT_DATA_SET")["stepsRemoved"])
    assert step_count == len(network.daemons)
    wait_until(
        lambda: PROFILE_FIELDS.keys() <= {frame["messagetype"] for frame in capture.read_frames()},
        "tshark decodes every message type",
    )
    for frame in capture.read_frames():
        if frame["messagetype"] != "0x01":
            expected = COMMON_FIELDS | PROFILE_FIELDS[frame["messagetype"]] | {"eth.dst": address}
            assert {name: frame[name] for name in expected} == expected


def get_port(daemon, index=0):
    return daemon.query_json("ports")[index]


def start_served_ptp4l(site, grandmaster):
    site.add_ports(grandmaster)
    site.start_daemon(grandmaster)
    ptp4l = site.start_ptp4l("ptp4l", "-s", "-i", "peer0")
    ptp4l.wait_for_offset()
    return ptp4l


def test_ptp4l_follows_with_its_unmodified_profile(site, grandmaster):
    site.add_ports(
        grandmaster, domain=24 if "domainNumber" in find_profile_path().read_text() else 0
    )
    del grandmaster.config["server"]
    site.start_daemon(grandmaster)
    site.start_ptp4l("ptp4l", "-i", "peer0", settings="").wait_for_offset()


@pytest.mark.parametrize("role", ["relay", "radio"])
def test_class_6_is_announced_only_within_the_phase_budget(network, site, grandmaster, role):
    node = network.add_daemon(role, role, [grandmaster])
    # The bound passes the budget before the lease ends.
    node.config["oscillator"] = {"max_wander_ppb": 600_000}
    site.add_ports(node)
    capture = site.start_capture("peer0", "frame.time_epoch", "ptp.v2.an.grandmasterclockclass")
    site.start_daemon(node)
    samples = []  # The time before a read, the time after it, and whether the bound was in budget.

    def read_announces():
        frames = (tuple(frame.values()) for frame in capture.read_frames())
        return [(float(time_s), int(clock_class)) for time_s, clock_class in frames if clock_class]

    def sample_page():
        start_s, reading = time.time(), read_page(node.page_path)
        if reading is not None:
            is_within = reading.state != "free-running" and reading.bound_ns <= PHASE_BUDGET_NS
            samples.append((start_s, time.time(), is_within))
        return reading is not None and not is_within

    def wait_for_class(expected):
        start_s = time.time()

        def has_class():
            sample_page()
            return any(time_s > start_s and value == expected for time_s, value in read_announces())

        wait_until(has_class, f"the port announces class {expected}")

    def wait_for_excess(duration_s):
        wait_until(sample_page, "the bound exceeds the budget")
        end_s = time.time() + duration_s
        wait_until(lambda: sample_page() and time.time() > end_s, "the bound stays over the budget")

    wait_for_excess(1)
    first_lock_s = time.time()
    site.start_daemon(grandmaster)
    wait_for_class(6)
    grandmaster.stop(signal.SIGKILL)
    wait_for_class(165)
    wait_for_excess(1)
    site.start_daemon(grandmaster)
    wait_for_class(6)
    for daemon in (node, grandmaster):
        daemon.send_signal(signal.SIGSTOP)
    wait_for_excess(1)
    node.send_signal(signal.SIGCONT)
    wait_for_class(165)
    grandmaster.send_signal(signal.SIGCONT)
    wait_for_class(6)
    for daemon in (node, grandmaster):
        daemon.stop(signal.SIGKILL)
    restart_s = time.time()
    site.start_daemon(node)
    wait_for_excess(1)
    second_lock_s = time.time()
    site.start_daemon(grandmaster)
    wait_for_class(6)

    frame_times_s = [float(frame["frame.time_epoch"]) for frame in capture.read_frames()]
    assert min(frame_times_s) > first_lock_s
    assert not [time_s for time_s in frame_times_s if restart_s < time_s < second_lock_s]
    excess_groups = [list(group) for within, group in groupby(samples, itemgetter(2)) if not within]
    assert len(excess_groups) >= 4
    for group in excess_groups:
        start_s, end_s = group[0][1] + ANNOUNCE_TIMEOUT_S, group[-1][0]
        assert all(value != 6 for time_s, value in read_announces() if start_s < time_s < end_s)


def test_relay_serves_48_ports_and_unicast(network, site, grandmaster):
    relay = network.add_daemon("relay", "relay", [grandmaster])
    radio = network.add_daemon("radio", "radio", [relay])
    relay.config["paths"]["management_socket"] = "management.sock"
    enable_metrics(relay)
    site.add_ports(relay, 48)
    for daemon in network.daemons:
        site.start_daemon(daemon)
    clients = [site.start_ptp4l(f"ptp4l-{index}", "-s", f"-ipeer{index}") for index in range(48)]

    for ptp4l in clients:
        ptp4l.wait_for_offset(start_index=0)

    radio.wait_for_status(state="locked")
    assert "48: 48 serving" in relay.run_ctl("status").stdout
    assert re.search(r"^port47 +server +49 +yes +6 ", relay.run_ctl("ports").stdout, re.MULTILINE)
    sockets = ["-s", relay.directory / "management.sock", "-i", relay.directory / "pmc.sock"]

    def read_port_states():
        output = run_command(*site.prefix, "pmc", "-ub0", "-d24", *sockets, "GET PORT_DATA_SET")
        return re.findall(r"portState +(\w+)", output.stdout)

    wait_until(lambda: read_port_states() == ["SLAVE"] + 48 * ["MASTER"], "pmc lists every port")
    script = f"from monitoring import *; print(fetch_http('{relay.address}', 19319, '/metrics'))"
    metrics = run_command(*site.prefix, sys.executable, "-c", script, cwd=TEST_DIRECTORY).stdout
    for name, value in [("clock_class", 6), ("link", 1), ("missing_timestamps_total", "")]:
        assert f'synctree_ethernet_{name}{{interface="port47"}} {value}' in metrics


def test_bad_frames_and_floods_are_counted_and_harmless(site, grandmaster):
    ptp4l = start_served_ptp4l(site, grandmaster)

    def send_frames(count, *payloads, tag=""):
        header = f"{FORWARDABLE_ADDRESS.replace(':', '')}020000000001{tag}88f7"
        frames = [header + payload.hex() for payload in payloads]
        script_path = TEST_DIRECTORY / "send_frames.py"
        run_command(*site.prefix, sys.executable, script_path, "peer0", count, *frames)

    def encode_request(domain):
        return struct.pack("!BBHB15x8sHHBB10x", 1, 2, 44, domain, b"flooding", 1, 0, 1, 0x7F)

    send_frames(1, b"tagged", tag="81000005")
    send_frames(3, b"", b"\xff" * 1500, encode_request(24)[:43], encode_request(25))
    wait_until(lambda: get_port(grandmaster)["wrong_domain_count"] == 3, "the frames are read")
    assert get_port(grandmaster)["malformed_count"] == 9

    start_s, start_count = time.monotonic(), get_port(grandmaster)["reply_count"]
    send_frames(100_000, encode_request(24))
    port = get_port(grandmaster)
    assert port["rate_limited_count"] > 0
    assert port["reply_count"] - start_count <= 2 * 32 * (time.monotonic() - start_s + 1)
    ptp4l.wait_for_offset()
    assert grandmaster.read_state_changes() == ["locked"]


def test_port_resumes_after_its_link_or_interface_returns(site, grandmaster):
    ptp4l = start_served_ptp4l(site, grandmaster)
    site.run_ip("link set port0 down")
    wait_until(lambda: not get_port(grandmaster)["link"], "the port has no link")
    wait_until(lambda: get_port(grandmaster)["clock_class"] is None, "the port serves nothing")
    site.run_ip("link set port0 up")
    ptp4l.wait_for_offset()

    site.run_ip("link delete port0")
    site.add_link(0)
    site.start_ptp4l("replacement", "-s", "-i", "peer0").wait_for_offset()


def test_reload_adds_and_removes_ports_or_changes_nothing(site, grandmaster):
    start_served_ptp4l(site, grandmaster)
    site.add_ports(grandmaster)
    grandmaster.reload_config()
    ptp4l = site.start_ptp4l("added", "-s", "-i", "peer1")
    ptp4l.wait_for_offset()

    ports = grandmaster.config["ethernet_port"]
    for name, cause in [("absent", "cannot find interface 'absent'"), ("lo", "'lo' is not")]:
        ports[0]["interface"] = name
        grandmaster.write_config()
        assert cause in grandmaster.run_ctl("reload", expected_status=1).stderr
    assert [port["interface"] for port in grandmaster.query_json("ports")] == ["port0", "port1"]

    del ports[0]
    grandmaster.reload_config()
    assert [port["port_number"] for port in grandmaster.query_json("ports")] == [3]
    ptp4l.wait_for_offset()


def test_first_port_needs_a_restart_and_cap_net_raw(site, grandmaster):
    site.start_daemon(grandmaster)
    site.add_ports(grandmaster)
    grandmaster.write_config()
    assert "requires a restart" in grandmaster.run_ctl("reload", expected_status=2).stderr
    grandmaster.stop()
    command = [*site.prefix, "setpriv", "--bounding-set=-net_raw", SYNCTREED]
    result = run_command(*command, "--config", grandmaster.config_path, expected_status=1)
    assert "cannot open ethernet_port 'port0' (needs CAP_NET_RAW)" in result.stderr


def test_ports_must_share_the_nodes_phc(network, site, grandmaster, radio):
    """The mock gives /dev/ptpN to an interface whose name ends in N, and /dev/ptp0 to lo."""
    command = [*site.prefix, *MockKernel(network.directory).command_prefix, SYNCTREED]
    radio.config["network"] |= {"interface": "lo", "timestamping": "hardware"}
    radio.config["ethernet_port"] = [
        {"interface": f"port{n}", "role": "server"} for n in (0, 10, 1)
    ]
    for index in (0, 10, 1):
        site.add_link(index)
    radio.write_config()
    error = run_command(*command, "--config", radio.config_path, expected_status=1).stderr
    assert "'port1' has /dev/ptp1, but must share /dev/ptp0 with network.interface 'lo'" in error

    radio.config["ethernet_port"].pop()
    site.start_daemon(grandmaster)
    radio.start(command)
    for index in (0, 10):
        site.start_ptp4l(f"ptp4l-{index}", "-s", f"-ipeer{index}").wait_for_offset()


def test_bonded_port_serves_no_timestamp_of_another_phc(network, site, grandmaster, radio):
    """The mock's next PHC is 0.4 s ahead, so a time from it is later than its own Follow_Up."""
    kernel = MockKernel(network.directory)
    kernel.driver.stamps_without_request = True
    site.connect_interfaces("bond0", "peer0")
    radio.config["network"] |= {"interface": "lo", "timestamping": "hardware"}
    radio.config["ethernet_port"] = [{"interface": "bond0", "role": "server"}]
    origin_fields = [f"ptp.v2.fu.preciseorigintimestamp.{unit}seconds" for unit in ("", "nano")]
    capture = site.start_capture("peer0", "frame.time_epoch", *origin_fields)
    site.start_daemon(grandmaster)
    radio.start([*site.prefix, *kernel.command_prefix, SYNCTREED])

    def wait_for_follow_up():
        start_s = time.time()

        def read_times():
            frames = (tuple(frame.values()) for frame in capture.read_frames())
            times = [(float(sent), int(s) + int(ns) / 1e9) for sent, s, ns in frames if s]
            return times if times and times[-1][0] > start_s else None

        return wait_until(read_times, "the port sends a Follow_Up")

    wait_for_follow_up()
    kernel.set_state(active_phc_index=1)
    assert "must share /dev/ptp0" in radio.wait_for_events("ethernet_port_failed")[0]["cause"]
    kernel.set_state(active_phc_index=0)
    lead_s = max(origin_s - UTC_OFFSET_S - sent_s for sent_s, origin_s in wait_for_follow_up())
    assert lead_s < PHASE_BUDGET_NS / 1e9


def test_failover_of_the_nodes_bond_costs_only_the_ports_of_the_previous_phc(network, site, radio):
    kernel = MockKernel(network.directory)
    site.connect_interfaces("bond0", "uplink")
    radio.config["network"] |= {"interface": "bond0", "timestamping": "hardware"}
    site.add_ports(radio)
    radio.start([*site.prefix, *kernel.command_prefix, SYNCTREED])

    kernel.set_state(active_phc_index=1)
    assert "must share /dev/ptp1" in radio.wait_for_events("ethernet_port_failed")[0]["cause"]
    assert not get_port(radio)["link"]
    kernel.set_state(active_phc_index=0)
    wait_until(lambda: get_port(radio)["link"], "the port has its link again")


@pytest.mark.parametrize(
    "settings, cause",
    [
        ({"interface": ""}, "interface must have 1 to 15 bytes"),
        ({"interface": "eth0"}, "interface duplicates ethernet_port[0]"),
        ({"role": "master"}, "role must be"),
        ({"multicast_address": "01:00:5e:00:01:81"}, "multicast_address must be"),
        ({"egress_latency_ns": 2e6}, "egress_latency_ns must be"),
        ({"authentication": True}, "authentication must be false, or a table"),
        ({"authentication": {"spp": 1, "active_key_id": 1}}, "authentication.spp requires"),
    ],
)
def test_bad_setting_is_named(grandmaster, settings, cause):
    ports = [{"interface": f"eth{index}", "role": "server"} for index in range(2)]
    grandmaster.config["ethernet_port"] = [ports[0], ports[1] | settings]
    assert f"ethernet_port[1].{cause}" in grandmaster.expect_start_failure(2)
