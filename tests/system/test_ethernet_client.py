"""G.8275.1 client ports on veth, below unmodified ptp4l."""

import signal
import time

import pytest

from ethernet_site import FORWARDABLE_ADDRESS, NON_FORWARDABLE_ADDRESS, EthernetSite
from harness import PHASE_BUDGET_NS, wait_until
from page_reader import read_checked_page

# With software timestamps, ptp4l stamps in UTC.
CLIENT_PORT = {"role": "client", "third_party": {"timescale": "utc"}}
BOUNDARY_CLOCK_LIMITS = {"timescale": "utc", "max_error_ns": 100_000, "no_synctree_ancestor": True}
COMMON_SETTINGS = "domainNumber 24\npath_trace_enabled 1\n"


@pytest.fixture
def site(network):
    return EthernetSite(network)


@pytest.fixture
def client(radio):
    """A radio without a unicast parent."""
    del radio.config["parent"]
    return radio


def start_vendor_clock(site, number, *interfaces, settings=""):
    """Returns the process of a ptp4l whose clock identity ends in `number`."""
    options = [option for name in interfaces for option in ("-i", name)]
    settings += f"{COMMON_SETTINGS}clockIdentity 020000.fffe.0000{number:02x}\n"
    site.start_ptp4l(f"ptp4l{number}", *options, settings=settings)
    return site.network.processes[-1]


def start_vendor_grandmaster(site, number, *interfaces, settings=""):
    settings = f"masterOnly 1\nclockClass 6\nclockAccuracy 0x25\n{settings}"
    return start_vendor_clock(site, number, *interfaces, settings=settings)


def wait_for_grandmaster(daemon, number):
    daemon.wait_for_status(state="locked", grandmaster=f"020000.fffe.0000{number:02x}")
    daemon.run_ctl("wait-locked")
    assert read_checked_page(daemon).bound_ns <= PHASE_BUDGET_NS


def get_source(daemon, name):
    return next(source for source in daemon.query_json("sources") if source["name"] == name)


@pytest.mark.parametrize("address", [NON_FORWARDABLE_ADDRESS, FORWARDABLE_ADDRESS])
def test_radio_locks_with_requests_that_have_the_profiles_values(site, client, address):
    site.add_ports(client, multicast_address=address, **CLIENT_PORT)
    expected = {"_ws.expert": "", "eth.dst": address, "domainnumber": "24", "flags": "0x0000"}
    expected |= {"messagelength": "44", "logmessageperiod": "127", "messagetype": "0x01"}
    fields = [name if "." in name else f"ptp.v2.{name}" for name in expected]
    capture = site.start_capture("peer0", "frame.time_relative", *fields)
    start_vendor_grandmaster(site, 1, "peer0", settings=f"ptp_dst_mac {address}\n")

    wait_for_grandmaster(site.start_daemon(client), 1)

    def list_requests():
        return [frame for frame in capture.read_frames() if frame["messagetype"] == "0x01"]

    wait_until(lambda: len(list_requests()) > 64, "tshark decodes 64 requests")
    requests = list_requests()
    times_s = [float(request.pop("frame.time_relative")) for request in requests]
    assert (len(times_s) - 1) / (times_s[-1] - times_s[0]) < 17
    assert requests == [expected] * len(requests)
    assert get_source(client, "ethernet:port0")["third_party"]


def test_relay_below_a_boundary_clock_serves_unicast_and_follows_its_health(network, site):
    relay = network.add_daemon("relay", "relay")
    radio = network.add_daemon("radio", "radio", [relay])
    site.add_ports(relay, role="client", third_party=BOUNDARY_CLOCK_LIMITS)
    site.connect_interfaces("core0", "core1")
    vendor_grandmaster = start_vendor_grandmaster(site, 1, "core0")
    start_vendor_clock(site, 2, "core1", "peer0")
    for daemon in (relay, radio):
        site.start_daemon(daemon)
    wait_for_grandmaster(radio, 1)

    vendor_grandmaster.kill()
    radio.wait_for_status(state="holdover")
    assert read_checked_page(radio).state == "holdover"

    start_vendor_grandmaster(site, 3, "core0")
    wait_for_grandmaster(radio, 3)


def test_radio_changes_between_a_port_and_a_unicast_parent(site, grandmaster, radio):
    site.add_ports(radio, local_priority=1, **CLIENT_PORT)
    start_vendor_grandmaster(
        site, 1, "peer0", settings="clockAccuracy 0x20\noffsetScaledLogVariance 0\n"
    )
    identity = site.start_daemon(grandmaster).get_status()["identity"]
    site.start_daemon(radio).wait_for_usable_sources()
    wait_for_grandmaster(radio, 1)

    site.run_ip("link set peer0 down")
    radio.wait_for_status(state="locked", grandmaster=identity)

    site.run_ip("link set peer0 up")
    grandmaster.stop(signal.SIGKILL)
    wait_for_grandmaster(radio, 1)


def test_port_takes_the_best_of_two_servers_on_its_link(site, client):
    site.add_ports(client, multicast_address=FORWARDABLE_ADDRESS, **CLIENT_PORT)
    site.run_ip("link add switch up type bridge", "link set peer0 master switch")
    processes = {}
    for number in (1, 2):
        site.connect_interfaces(f"server{number}", f"switch{number}")
        site.run_ip(f"link set switch{number} master switch")
        settings = f"ptp_dst_mac {FORWARDABLE_ADDRESS}\npriority2 {10 - number}\n"
        processes[number] = start_vendor_grandmaster(
            site, number, f"server{number}", settings=settings
        )
    wait_for_grandmaster(site.start_daemon(client), 2)

    processes[2].send_signal(signal.SIGSTOP)
    wait_for_grandmaster(client, 1)

    processes[2].send_signal(signal.SIGCONT)
    wait_for_grandmaster(client, 2)


def test_radio_locks_below_a_serving_port(site, grandmaster, client):
    site.add_ports(grandmaster)
    client.config["ethernet_port"] = [{"interface": "peer0", "role": "client"}]
    identity = site.start_daemon(grandmaster).get_status()["identity"]
    site.start_daemon(client).wait_for_status(state="locked", grandmaster=identity)
    client.run_ctl("wait-locked")

    grandmaster.send_signal(signal.SIGSTOP)
    client.wait_for_status(state="holdover")
    client.stop(signal.SIGKILL)
    grandmaster.send_signal(signal.SIGCONT)

    site.start_daemon(client).wait_for_status(state="locked")
    assert read_checked_page(client).epoch == 0


def test_relay_refuses_its_own_time_from_a_ring_of_two_boundary_clocks(network, site, grandmaster):
    relay = network.add_daemon("relay", "relay", [grandmaster])
    site.add_ports(relay)
    site.add_ports(relay, role="client", third_party=BOUNDARY_CLOCK_LIMITS, local_priority=1)
    site.connect_interfaces("ring0", "ring1")
    site.connect_interfaces("core0", "core1")
    start_vendor_clock(site, 1, "peer0", "ring0")
    start_vendor_clock(site, 2, "ring1", "peer1", "core1")
    for daemon in (grandmaster, relay):
        site.start_daemon(daemon)
    wait_until(
        lambda: get_source(relay, "ethernet:port1")["condition"] == "loop_rule",
        "the relay finds itself in the ring's PATH_TRACE",
    )

    grandmaster.stop(signal.SIGKILL)
    relay.wait_for_status(state="holdover")
    time.sleep(5)
    assert relay.read_state_changes()[-1] == "holdover"
    assert "ethernet:port1" not in [
        event["parent"] for event in relay.read_events("source_changed")
    ]

    start_vendor_grandmaster(site, 3, "core0")
    wait_for_grandmaster(relay, 3)


def test_edit_of_a_latency_replaces_the_source_and_other_edits_keep_it(site, client):
    site.add_ports(client, **CLIENT_PORT)
    start_vendor_grandmaster(site, 1, "peer0")
    wait_for_grandmaster(site.start_daemon(client), 1)
    port = client.config["ethernet_port"][0]

    port |= {"name": "core", "local_priority": 5}
    client.reload_config()
    assert get_source(client, "core")["condition"] == "usable"
    assert client.read_events("time_revoked") == []

    port["ingress_latency_ns"] = -100
    client.reload_config()
    client.wait_for_events("time_revoked")
    wait_for_grandmaster(client, 1)


@pytest.mark.parametrize(
    "role, other_ports, expected_text",
    [
        ("relay", [], "requires third_party.no_synctree_ancestor = true"),
        ("radio", [{"interface": "eth1", "role": "server"}], "no_synctree_ancestor = true"),
        ("grandmaster", [], 'cannot have role = "client" on a grandmaster'),
        ("radio", [{"interface": "eth1", "role": "client", "name": "core"}], "ethernet_port[0]"),
    ],
)
def test_invalid_client_port_is_refused(network, role, other_ports, expected_text):
    daemon = network.add_daemon(role, role)
    port = {"interface": "eth0", "role": "client", "name": "core"}
    daemon.config["ethernet_port"] = [port, *other_ports]
    assert expected_text in daemon.expect_start_failure(expected_status=2)
