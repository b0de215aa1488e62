"""A relay that restarts in holdover has time, but gives none to any client on the wire."""

import signal
import sys
import time
from subprocess import PIPE

import pytest

from harness import SYNCTREED, UTC_OFFSET_S, wait_until
from keys import configure_keys
from mock_kernel import MockKernel
from ptp_messages import ANNOUNCE, DELAY_RESP, FOLLOW_UP, SIGNALING, SYNC, get_message_type
from test_ptp4l_network import start_ptp4l
from test_ptpd_ptp4u import start_ptpd_client

TIMESTAMP = slice(34, 44)
RAW_TIMESTAMP_HEADER = bytes.fromhex("8000000e025354010003")
# Prints the UDP payload of each datagram from the address in argv[1].
PRINT_PAYLOADS = """
import socket, sys
capture = socket.socket(type=socket.SOCK_RAW, proto=socket.IPPROTO_UDP)
print("ready", file=sys.stderr, flush=True)
while True:
    packet, (address, _) = capture.recvfrom(2048)
    if address == sys.argv[1]:
        print(packet[28:].hex(), flush=True)
"""


def start_capture(network, hosts):
    """Returns a function that lists the messages from the server, optionally of one type."""
    server, client = hosts
    path = network.directory / "capture"
    with path.open("w") as output:
        command = [*client.command_prefix, sys.executable, "-c", PRINT_PAYLOADS, server.address]
        network.start_process(*command, stdout=output, stderr=PIPE).stderr.readline()

    def list_messages(*message_types):
        messages = map(bytes.fromhex, path.read_text().split("\n")[:-1])
        return [message for message in messages if get_message_type(message) in message_types]

    return list_messages


@pytest.mark.parametrize("hosts", ["UDPv4"], indirect=True)
@pytest.mark.parametrize(
    "successor, variant", [("ptp4l", "plain"), ("ptpd", "steered"), ("ptp4l", "signed")]
)
def test_client_that_replaces_a_link_only_client_gets_no_time(
    network, hosts, grandmaster, successor, variant
):
    server, client = hosts
    relay = network.add_daemon("relay", "relay", [grandmaster])
    radio = network.add_daemon("radio", "radio", [relay])
    relay.config |= {"network": {}, "server": {"allowed_networks": [client.address]}}
    relay.config["parent"][0]["address"] = client.address
    grandmaster.config["network"]["address"] = client.address
    grandmaster.config["server"]["allowed_networks"] = [server.address]
    radio.config |= {"network": {}, "parent": [{"address": server.address}]}
    # The standard exchange has periodic Sync, which continues after the client's crash.
    radio.config["parent"][0]["short_exchange"] = False
    relay_command = [*server.command_prefix, SYNCTREED]
    if variant == "steered":
        kernel = MockKernel(network.directory)
        kernel.driver.phc_offset_ns = -time.time_ns()
        relay.config["network"] = {"interface": server.interface, "timestamping": "hardware"}
        relay.config["output"] = {"steer_phc": True}
        relay_command[-1:-1] = kernel.command_prefix
    if variant == "signed":
        configure_keys(grandmaster, [1], 1)
        configure_keys(radio, [1], 1)
        configure_keys(relay, [1], 1, enforce=False)
    grandmaster.start([*client.command_prefix, SYNCTREED])
    relay.start(relay_command).wait_for_status(serving=True)
    relay.wait_for_exchanges(32)
    grandmaster.stop()
    relay.stop(signal.SIGKILL)

    list_messages = start_capture(network, hosts)
    relay.start(relay_command).wait_for_status(state="holdover")
    radio.start([*client.command_prefix, SYNCTREED])
    wait_until(lambda: len(list_messages(DELAY_RESP)) >= 32, "the radio measures its link")
    assert radio.get_status()["state"] == "free-running"
    radio.stop(signal.SIGKILL)
    answer_count = len(list_messages(SIGNALING))
    if successor == "ptpd":
        start_ptpd_client(network, hosts)
    else:
        table = f"[unicast_master_table]\ntable_id 1\nUDPv4 {server.address}\n"
        start_ptp4l(
            network, client, f"slaveOnly 1\n{table}[{client.interface}]\nunicast_master_table 1\n"
        )
    wait_until(lambda: len(list_messages(SIGNALING)) >= answer_count + 2, "the relay denies twice")

    assert not list_messages(ANNOUNCE)
    for message in list_messages(SYNC, FOLLOW_UP, DELAY_RESP):
        assert not any(message[TIMESTAMP])
    for message in list_messages(FOLLOW_UP, DELAY_RESP):
        offset = message.index(RAW_TIMESTAMP_HEADER) + len(RAW_TIMESTAMP_HEADER)
        raw_time_s = int.from_bytes(message[offset : offset + 8], "big", signed=True) / 1e9
        assert abs(raw_time_s - UTC_OFFSET_S - time.time()) > 3600
    grandmaster.start([*client.command_prefix, SYNCTREED])
    wait_until(lambda: list_messages(ANNOUNCE), "the relay serves the successor after its lock")
