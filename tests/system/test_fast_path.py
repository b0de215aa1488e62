"""The default packet path of a server on an Ethernet interface, which here is a veth."""

import signal
import socket
import sys
import time
from pathlib import Path

import pytest

from harness import EVENT_PORT, SYNCTREED, run_command, wait_until
from monitoring import enable_metrics, fetch_metrics
from packet_paths import use_packet_path
from veth_host import VethHost

CAP_NET_RAW, CAP_BPF = 13, 39


@pytest.fixture
def packet_path():
    for _ in use_packet_path("fast"):
        yield "default"


def create_namespace(network):
    pid = network.start_process("unshare", "--net", "sleep", "infinity").pid
    wait_until(lambda: Path(f"/proc/{pid}/comm").read_text() == "sleep\n", "unshare finishes")
    return pid, ["nsenter", f"--target={pid}", "--net"]


class Link:
    """`server` runs in the test's namespace, and `radio` in another."""

    def __init__(self, network, server, radio, subnet="192.0.2.", bind_address=None):
        self.server, self.radio = server, radio
        transport = "UDPv6" if ":" in subnet else "UDPv4"
        pid, prefix = create_namespace(network)
        self.client_host = VethHost(pid, prefix, "client0", subnet + "2", transport)
        self.host = VethHost(0, [], "server0", subnet + "1", transport)
        self.host.connect_to(self.client_host)
        server.config["network"].update(address=bind_address or subnet + "1", interface="server0")
        server.config["server"]["allowed_networks"] = [subnet + "2"]
        radio.config["network"]["address"] = subnet + "2"
        radio.config["parent"][0]["address"] = subnet + "1"

    def start(self, server_prefix=()):
        self.server.start([*server_prefix, SYNCTREED])
        self.radio.start([*self.client_host.command_prefix, SYNCTREED])
        return self

    def wait_for_fast_path(self):
        self.radio.wait_for_status(state="locked")
        for name in ("raw_request_count", "raw_frame_count"):
            self.server.wait_for_counter(name, self.server.get_counter(name) + 16)


def count_filters():
    return run_command(*"tc filter show dev server0 ingress".split()).stdout.count(" name synctree")


def count_received_packets(radio, duration_s=0.5):
    first_count = radio.get_counter("received_count")
    time.sleep(duration_s)
    return radio.get_counter("received_count") - first_count


@pytest.fixture
def link(network, grandmaster, radio):
    return Link(network, grandmaster, radio)


@pytest.mark.parametrize(
    "subnet, bind_address, short_exchange",
    [("192.0.2.", None, False), ("192.0.2.", "::", True), ("2001:db8::", "::", True)],
)
def test_radio_locks_and_the_server_keeps_no_capability_for_it(
    network, grandmaster, radio, subnet, bind_address, short_exchange
):
    radio.config["parent"][0]["short_exchange"] = short_exchange
    grandmaster.config["server"].update(worker_count=2, raw_frames=True, raw_requests=True)
    Link(network, grandmaster, radio, subnet, bind_address).start().wait_for_fast_path()
    assert grandmaster.get_status()["fast_path"]
    assert grandmaster.get_counter("malformed_count") == 0
    for daemon in (grandmaster, radio):
        for path in Path(f"/proc/{daemon.process.pid}/task").glob("*/status"):
            permitted_set = int(path.read_text().split("CapPrm:")[1].split()[0], 16)
            assert permitted_set & (1 << CAP_NET_RAW | 1 << CAP_BPF) == 0
    assert grandmaster.stop() == 0
    assert count_filters() == 0


@pytest.mark.parametrize(
    "hook, match, server_prefix",
    [
        ("input", "saddr", []),
        ("output", "daddr", []),
        ("input", "saddr", ["unshare", "--time", "--monotonic=1000"]),
    ],
    ids=["input", "output", "time_namespace"],
)
def test_firewalled_client_gets_nothing_after_two_seconds(link, hook, match, server_prefix):
    link.start(server_prefix).wait_for_fast_path()
    chain = f"chain rules {{ type filter hook {hook} priority 0; ip {match} 192.0.2.2 drop; }}"
    run_command("nft", f"table ip test {{ {chain}; }}")
    time.sleep(2)
    link.server.get_status()  # A stalled server first answers the earlier requests.
    frame_count = link.server.get_counter("raw_frame_count")
    link.radio.wait_for_status(state="holdover")  # It has read the earlier replies.
    assert count_received_packets(link.radio) == 0
    assert link.server.get_counter("raw_frame_count") == frame_count
    run_command(*"nft delete table ip test".split())
    link.wait_for_fast_path()


def test_firewall_blocks_one_of_two_clients_behind_an_address(network, link):
    blocked_radio = network.add_daemon("blocked", "radio", [link.server])
    blocked_radio.config["network"].update(address=link.client_host.address, port=EVENT_PORT + 2)
    blocked_radio.config["parent"] = link.radio.config["parent"]
    link.start().wait_for_fast_path()
    blocked_radio.start([*link.client_host.command_prefix, SYNCTREED])
    blocked_radio.wait_for_status(state="locked")
    rule = f"type filter hook output priority 0; udp dport {EVENT_PORT + 2}-{EVENT_PORT + 3} drop;"
    run_command("nft", f"table ip test {{ chain rules {{ {rule} }}; }}")
    time.sleep(2)
    blocked_radio.wait_for_status(state="holdover")
    assert count_received_packets(blocked_radio, 2) == 0
    link.wait_for_fast_path()


def test_client_behind_destination_nat_stays_on_udp(link):
    run_command(*"ip address add 192.0.2.3/24 dev server0".split())
    rule = "type nat hook prerouting priority 0; ip daddr 192.0.2.3 dnat to 192.0.2.1;"
    run_command("nft", f"table ip test {{ chain rules {{ {rule} }}; }}")
    link.radio.config["parent"][0]["address"] = "192.0.2.3"
    link.start().radio.wait_for_status(state="locked")
    assert link.server.get_counter("raw_request_count") == 0
    assert link.server.get_counter("raw_frame_count") == 0


def test_oversized_copies_of_a_request_leave_its_client_locked(link):
    link.start().wait_for_fast_path()
    state_changes = link.radio.read_state_changes()
    received_count = link.server.get_counter("received_count")
    program = Path(__file__).with_name("flood_requests.py")
    run_command(*link.client_host.command_prefix, sys.executable, program, "client0", EVENT_PORT, 4)
    # The server answers at most 256 requests a second of one client.
    assert link.server.get_counter("received_count") - received_count > 2 * 256 * 4
    assert link.radio.read_state_changes() == state_changes


def test_paused_server_sends_nothing_and_then_resumes(link):
    link.start().wait_for_fast_path()
    link.server.send_signal(signal.SIGSTOP)
    link.radio.wait_for_status(state="holdover")
    assert count_received_packets(link.radio) == 0
    link.server.send_signal(signal.SIGCONT)
    link.wait_for_fast_path()


@pytest.mark.parametrize("next_setting, expected_filter_count", [(True, 1), (False, 0)])
def test_filter_of_a_killed_server_passes_requests_until_the_next_start_removes_it(
    link, next_setting, expected_filter_count
):
    link.start().wait_for_fast_path()
    link.server.stop(signal.SIGKILL)
    assert count_filters() == 1
    time.sleep(1)
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as receiver:
        receiver.bind((link.host.address, EVENT_PORT))
        receiver.settimeout(10)
        assert receiver.recv(1500)[0] & 0x0F == 1  # Delay_Req
    link.server.config["server"]["fast_path"] = next_setting
    link.server.start().wait_for_status(fast_path=next_setting)
    assert count_filters() == expected_filter_count
    if next_setting:
        link.wait_for_fast_path()


def test_restarted_relay_serves_no_time_before_its_lock(network, grandmaster):
    relay = network.add_daemon("relay", "relay", [grandmaster])
    radio = network.add_daemon("radio", "radio", [relay])
    link = Link(network, relay, radio)
    # The grandmaster shares the radio's namespace.
    grandmaster.config["network"].update(address="192.0.2.2", port=EVENT_PORT + 2)
    grandmaster.config["server"]["allowed_networks"] = ["192.0.2.1"]
    relay.config["parent"][0].update(address="192.0.2.2", port=EVENT_PORT + 2)
    grandmaster.start([*link.client_host.command_prefix, SYNCTREED])
    link.start().wait_for_fast_path()
    for daemon in (grandmaster, relay):
        daemon.stop(signal.SIGKILL)
    radio.wait_for_status(state="holdover")
    exchange_count = radio.get_counter("exchange_count")
    relay.start().wait_for_counter("received_count", 4)
    time.sleep(3)  # Longer than a starting relay's quiet time.
    assert not relay.get_status()["serving"]
    assert radio.get_status()["state"] == "holdover"
    assert radio.get_counter("exchange_count") == exchange_count


def test_fast_path_resumes_when_its_interface_returns(network, link):
    link.start().wait_for_fast_path()
    pid, prefix = create_namespace(network)
    run_command(*"ip link set dev server0 netns".split(), pid)
    run_command(*prefix, *"ip link set dev server0 netns".split(), link.server.process.pid)
    link.host.configure_interface()
    link.wait_for_fast_path()


def test_second_daemon_on_the_same_port_leaves_the_filter_in_place(link):
    link.start().wait_for_fast_path()
    link.server.expect_start_failure()
    assert count_filters() == 1


@pytest.mark.parametrize("capability", ["bpf,-sys_admin", "net_raw"])
def test_server_without_a_capability_says_so_once_and_uses_udp(link, capability):
    prefix = ["setpriv", f"--bounding-set=-{capability}"]
    link.start(prefix).radio.wait_for_status(state="locked")
    (event,) = link.server.read_events("fast_path_refused")
    assert f"CAP_{capability.split(',')[0].upper()}" in event["cause"]
    assert not link.server.get_status()["fast_path"]
    assert count_filters() == 0
    link.server.stop()
    link.server.config["server"]["fast_path"] = True
    link.server.write_config()
    result = run_command(*prefix, SYNCTREED, "--config", link.server.config_path, expected_status=1)
    assert event["cause"] in result.stderr


@pytest.mark.skipif(not Path("/dev/net/tun").exists(), reason="needs /dev/net/tun")
def test_tunnel_has_no_fast_path(grandmaster):
    run_command(*"ip tuntap add name tunnel0 mode tun".split())
    VethHost(0, [], "tunnel0", "192.0.2.1", "UDPv4").configure_interface()
    grandmaster.config["network"].update(address="192.0.2.1", interface="tunnel0")
    assert not grandmaster.start().get_status()["fast_path"]
    grandmaster.stop()
    grandmaster.config["server"]["fast_path"] = True
    assert "is not an Ethernet interface" in grandmaster.expect_start_failure()


def test_reports_arrive_through_the_fast_path(link):
    link.server.config["server"]["worker_count"] = 2
    enable_metrics(link.server)
    link.start().wait_for_fast_path()
    bounds_s = set()

    def count_bounds():
        bounds_s.add(fetch_metrics(link.server).get("synctree_radio_max_bound_seconds"))
        return len(bounds_s - {None})

    wait_until(lambda: count_bounds() >= 3, "two further reports arrive")
