"""linuxptp's pmc reads the data sets of running daemons."""

import contextlib
import signal
import socket
import struct
import time

import pytest

from ethernet_site import EthernetSite
from harness import SYNCTREED, run_command, wait_until
from mock_kernel import MockKernel
from ptp_messages import MANAGEMENT_ERROR_TLV, MANAGEMENT_TLV, encode_management

GET, SET = 0, 1
PARENT_DATA_SET, SUBSCRIBE_EVENTS, PORT_PROPERTIES = 0x2002, 0xC003, 0xC004
LISTENING_STATE, CLIENT_STATE = 4, 9
TLV_OFFSET, MANAGEMENT_ID_OFFSET, PORT_STATE_OFFSET = 48, 52, 64


def start_daemon(network, name, role, parents=()):
    daemon = network.add_daemon(name, role, parents)
    daemon.config["paths"]["management_socket"] = "management.sock"
    return daemon.start()


def run_pmc(daemon, command):
    """Returns the response's fields. pmc exits after 100 ms without one, so this retries."""
    server_path, client_path = daemon.directory / "management.sock", daemon.directory / "pmc.sock"

    def read_response():
        output = run_command("pmc", "-u", "-d", 44, "-s", server_path, "-i", client_path, command)
        return output.stdout.partition("RESPONSE")[2].strip()

    lines = wait_until(read_response, f"{daemon.name} answers {command}").splitlines()
    return {words[0]: words[-1] for words in map(str.split, lines)}


def test_pmc_reads_the_data_sets_of_a_tree(network):
    grandmaster = start_daemon(network, "grandmaster", "grandmaster")
    relay = start_daemon(network, "relay", "relay", [grandmaster])
    radio = start_daemon(network, "radio", "radio", [relay])
    radio_identity = radio.wait_for_status(state="locked")["identity"]
    grandmaster_identity = grandmaster.get_status()["identity"]
    expected_responses = [
        (grandmaster, "DEFAULT_DATA_SET", {"clockClass": "6", "slaveOnly": "0"}),
        (grandmaster, "PORT_DATA_SET", {"portState": "MASTER"}),
        (radio, "DEFAULT_DATA_SET", {"clockIdentity": radio_identity, "slaveOnly": "1"}),
        (radio, "CURRENT_DATA_SET", {"stepsRemoved": "2"}),
        (radio, "PARENT_DATA_SET", {"parentPortIdentity": relay.get_status()["identity"] + "-1"}),
        (radio, "PARENT_DATA_SET", {"grandmasterIdentity": grandmaster_identity}),
        (radio, "TIME_PROPERTIES_DATA_SET", {"currentUtcOffset": "37", "ptpTimescale": "1"}),
        (radio, "PORT_DATA_SET", {"portState": "SLAVE", "logSyncInterval": "-4"}),
        (radio, "TIME_STATUS_NP", {"gmPresent": "true", "gmIdentity": grandmaster_identity}),
        (grandmaster, "GRANDMASTER_SETTINGS_NP", {"clockClass": "6", "currentUtcOffset": "37"}),
        (radio, "SUBSCRIBE_EVENTS_NP", {"duration": "0", "NOTIFY_PORT_STATE": "off"}),
        (radio, "DOMAIN", {"domainNumber": "44"}),
    ]
    for daemon, name, expected in expected_responses:
        assert run_pmc(daemon, f"GET {name}").items() >= expected.items()


def test_pmc_and_synctreectl_give_the_same_class_in_holdover(network):
    grandmaster = start_daemon(network, "grandmaster", "grandmaster")
    clients = [start_daemon(network, role, role, [grandmaster]) for role in ("relay", "radio")]
    for client in clients:
        (source,) = client.wait_for_status(state="locked")["sources"]
        parent = run_pmc(client, "GET PARENT_DATA_SET")
        assert source["priority2"] == int(parent["grandmasterPriority2"])
        assert source["clock_accuracy"] == int(parent["gm.ClockAccuracy"], 16)
        assert source["local_priority"] == 128 and source["flags"]["time_traceable"]
    grandmaster.stop()
    for client in clients:
        client.wait_for_status(parent=None, clock_class=135)
        assert run_pmc(client, "GET PARENT_DATA_SET")["gm.ClockClass"] == "135"


def test_set_is_refused_and_the_socket_survives_a_crash(network):
    grandmaster = start_daemon(network, "grandmaster", "grandmaster")
    grandmaster.stop(signal.SIGKILL)
    grandmaster.start()
    assert "MANAGEMENT_ERROR_STATUS" in run_pmc(grandmaster, "SET PRIORITY2 1")
    assert run_pmc(grandmaster, "GET PRIORITY2")["priority2"] == "128"


@pytest.fixture
def bind_client(network):
    with contextlib.ExitStack() as stack:

        def bind_socket(name):
            client = stack.enter_context(socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM))
            client.bind(str(network.directory / f"{name}.sock"))
            client.settimeout(30)
            return client

        yield bind_socket


def send_subscription(client, daemon, event_flags=1):
    """Subscribes for an hour. Flag 1 is the port state. Returns the response's TLV type."""
    request = encode_management(SET, SUBSCRIBE_EVENTS, struct.pack("!HB63x", 3600, event_flags))
    client.sendto(request, str(daemon.directory / "management.sock"))
    return struct.unpack_from("!H", client.recv(2048), TLV_OFFSET)[0]


def wait_for_port_state(client, expected_state):
    while client.recv(2048)[PORT_STATE_OFFSET] != expected_state:
        pass


def test_subscriber_is_notified_of_each_clock_class(network, grandmaster, bind_client):
    notify_parent_data_set, clock_class_offset = 4, 73
    radio = start_daemon(network, "radio", "radio", [grandmaster])
    client = bind_client("subscriber")
    assert send_subscription(client, radio, notify_parent_data_set) == MANAGEMENT_TLV

    def wait_for_class(expected_class):
        while True:
            message = client.recv(2048)
            assert struct.unpack_from("!H", message, MANAGEMENT_ID_OFFSET)[0] == PARENT_DATA_SET
            if message[clock_class_offset] == expected_class:
                return

    wait_for_class(248)
    grandmaster.start()
    wait_for_class(6)
    radio.stop(signal.SIGKILL)
    wait_for_class(248)
    radio.start()
    wait_for_class(6)
    grandmaster.stop()
    wait_for_class(135)


def test_subscription_without_expiry_is_reported_to_its_sender(network, bind_client):
    grandmaster = start_daemon(network, "grandmaster", "grandmaster")
    client = bind_client("subscriber")
    client.connect(str(grandmaster.directory / "management.sock"))
    subscription = struct.pack("!HB63x", 0xFFFF, 4)
    client.send(encode_management(SET, SUBSCRIBE_EVENTS, subscription))
    assert client.recv(2048).endswith(subscription)
    assert struct.unpack_from("!H", client.recv(2048), MANAGEMENT_ID_OFFSET)[0] == PARENT_DATA_SET
    client.send(encode_management(GET, SUBSCRIBE_EVENTS))
    assert any(client.recv(2048).endswith(subscription) for _ in range(3))


def test_subscriber_is_notified_of_a_crash_on_the_ethernet_client_port(
    network, grandmaster, radio, bind_client
):
    site = EthernetSite(network)
    site.add_ports(grandmaster)
    del radio.config["parent"]
    radio.config["ethernet_port"] = [{"interface": "peer0", "role": "client"}]
    radio.config["paths"]["management_socket"] = "management.sock"
    site.start_daemon(grandmaster)
    client = bind_client("subscriber")
    send_subscription(client, site.start_daemon(radio))
    wait_for_port_state(client, CLIENT_STATE)
    radio.stop(signal.SIGKILL)
    assert struct.unpack_from("!HB", client.recv(2048), PORT_STATE_OFFSET - 2) == (
        2,
        LISTENING_STATE,
    )


def test_subscriber_is_notified_of_a_state_before_a_response_has_it(
    network, grandmaster, bind_client
):
    radio = start_daemon(network, "radio", "radio", [grandmaster])
    client = bind_client("subscriber")
    client.connect(str(radio.directory / "management.sock"))
    send_subscription(client, radio)
    wait_for_port_state(client, notified_state := LISTENING_STATE)
    grandmaster.start()
    deadline = time.monotonic() + 60
    client.send(request := encode_management(GET, PORT_PROPERTIES))
    while notified_state != CLIENT_STATE:
        assert time.monotonic() < deadline
        message = client.recv(2048)
        if struct.unpack_from("!H", message, MANAGEMENT_ID_OFFSET)[0] == PORT_PROPERTIES:
            assert message[PORT_STATE_OFFSET] == notified_state
            client.send(request)
        else:
            notified_state = message[PORT_STATE_OFFSET]


def test_notification_of_a_phc_reset_does_not_wait_for_a_poll(
    network, grandmaster, radio, bind_client
):
    kernel = MockKernel(network.directory)
    grandmaster.start()
    radio.config["paths"]["management_socket"] = "management.sock"
    radio.config["network"].update(interface="lo", timestamping="hardware")
    radio.config["output"] = {"steer_phc": True}
    client = bind_client("subscriber")
    send_subscription(client, radio.start([*kernel.command_prefix, SYNCTREED]))
    for _ in range(3):
        client.settimeout(60)
        wait_for_port_state(client, CLIENT_STATE)
        kernel.driver.phc_offset_ns = 0
        wait_until(lambda: radio.get_status()["state"] == "free-running", "the reset is noticed")
        radio.get_status()  # The timers that were due have run by now.
        client.setblocking(False)
        assert client.recv(2048)[PORT_STATE_OFFSET] != CLIENT_STATE


def test_subscriber_is_notified_of_a_pause_and_of_its_end(network, grandmaster, bind_client):
    radio = start_daemon(network, "radio", "radio", [grandmaster.start()])
    client = bind_client("subscriber")
    client.connect(str(radio.directory / "management.sock"))
    send_subscription(client, radio)
    for _ in range(2):
        wait_for_port_state(client, CLIENT_STATE)
        radio.send_signal(signal.SIGSTOP)
        wait_for_port_state(client, LISTENING_STATE)
        radio.send_signal(signal.SIGCONT)


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGKILL])
def test_subscriber_is_notified_of_an_exit(network, grandmaster, bind_client, signal_number):
    radio = start_daemon(network, "radio", "radio", [grandmaster.start()])
    client = bind_client("subscriber")
    send_subscription(client, radio)
    wait_for_port_state(client, CLIENT_STATE)
    radio.stop(signal_number)
    client.settimeout(1)
    wait_for_port_state(client, LISTENING_STATE)


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGKILL])
def test_subscription_outlasts_a_restart(network, grandmaster, bind_client, signal_number):
    radio = start_daemon(network, "radio", "radio", [grandmaster])
    client = bind_client("subscriber")
    send_subscription(client, radio)
    radio.stop(signal_number)
    radio.start()
    grandmaster.start()
    wait_for_port_state(client, CLIENT_STATE)
    grandmaster.stop()
    wait_for_port_state(client, LISTENING_STATE)


def test_only_live_subscribers_count_toward_the_limit(network, bind_client):
    server = start_daemon(network, "server", "grandmaster")
    clients = [bind_client(index) for index in range(65)]
    responses = [send_subscription(client, server) for client in clients]
    assert responses == 64 * [MANAGEMENT_TLV] + [MANAGEMENT_ERROR_TLV]
    clients[0].close()
    assert send_subscription(clients[-1], server) == MANAGEMENT_TLV


def test_unread_responses_do_not_block_other_clients(network, bind_client):
    server = start_daemon(network, "server", "grandmaster")
    client = bind_client("slow")
    # net.unix.max_dgram_qlen does not limit the unread datagrams of a connected socket.
    client.connect(str(server.directory / "management.sock"))
    with contextlib.suppress(ConnectionError):
        for _ in range(5000):
            client.send(encode_management(GET, PARENT_DATA_SET))
    assert run_pmc(server, "GET DOMAIN")["domainNumber"] == "44"
