"""What a running daemon without authentication accepts from the network."""

import socket

import pytest

from harness import EVENT_PORT, allocate_address, run_command, wait_until
from path_device import PathDevice
from ptp_messages import SYNC, encode_grant_request, get_message_type


def wait_for_packets(daemon, packet_count):
    wait_until(
        lambda: daemon.get_status()["counters"]["received_count"] >= packet_count,
        f"{daemon.name} receives {packet_count} packets",
    )


def test_server_answers_only_its_allowed_networks(grandmaster, radio):
    grandmaster.config["server"]["allowed_networks"] = ["127.0.0.0/9"]
    grandmaster.start()
    radio.start()
    wait_for_packets(grandmaster, 4)
    assert grandmaster.get_status()["counters"]["sent_count"] == 0

    grandmaster.config["server"]["allowed_networks"].append(radio.address)
    grandmaster.write_config()
    grandmaster.run_ctl("reload")
    radio.wait_for_status(state="locked")


def test_client_ignores_replies_from_an_unconfigured_address(grandmaster, radio):
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as other_host:
        other_host.bind((allocate_address(), EVENT_PORT + 1))

        class SourceTranslator(PathDevice):
            def send_message(self, message, destination):
                if destination == radio.address:
                    other_host.sendto(message, (destination, EVENT_PORT + 1))
                else:
                    super().send_message(message, destination)

        with SourceTranslator(grandmaster, radio):
            grandmaster.start().wait_for_status(state="locked")
            wait_for_packets(radio.start(), 4)
            assert grandmaster.get_status()["counters"]["grant_count"] > 0
            assert grandmaster.get_status()["counters"]["reply_count"] == 0
            assert radio.get_status()["reason"] == "no_response"


def test_stream_to_an_address_that_never_answers_ends(grandmaster):
    grandmaster.start().wait_for_status(serving=True)
    address = allocate_address()
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as requester:
        requester.bind((address, EVENT_PORT + 1))
        request = encode_grant_request(address, SYNC, duration_s=1000)
        requester.sendto(request, (grandmaster.address, EVENT_PORT + 1))
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as receiver:
        receiver.bind((address, EVENT_PORT))
        receiver.settimeout(5)
        assert get_message_type(receiver.recv(1500)) == SYNC
        max_sync_count = 8 * 10 + 1
        with pytest.raises(TimeoutError):
            for _ in range(max_sync_count):
                receiver.recv(1500)


def test_default_daemon_listens_only_on_its_ptp_ports(grandmaster):
    pid = grandmaster.start().process.pid
    lines = run_command("ss", "-Hlnptu").stdout.splitlines()
    ports = {line.split()[4].split(":")[-1] for line in lines if f"pid={pid}," in line}
    assert ports == {str(EVENT_PORT), str(EVENT_PORT + 1)}
