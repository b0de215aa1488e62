"""What a running daemon without authentication accepts from the network."""

import socket

import pytest

from harness import EVENT_PORT, GENERAL_PORT, allocate_address, run_command
from monitoring import send_grant_request
from packet_paths import use_both_packet_paths  # noqa: F401
from path_device import PathDevice
from ptp_messages import DELAY_RESP, SYNC, get_message_type


def test_server_answers_only_its_allowed_networks(grandmaster, radio):
    grandmaster.config["server"]["allowed_networks"] = ["127.0.0.0/9"]
    grandmaster.start()
    radio.start()
    grandmaster.wait_for_counter("received_count", 4)
    assert grandmaster.get_counter("sent_count") == 0
    assert radio.get_status()["reason"] == "no_response"

    grandmaster.config["server"]["allowed_networks"].append(radio.address)
    grandmaster.reload_config()
    radio.wait_for_status(state="locked")


def test_client_ignores_replies_from_an_unconfigured_address(grandmaster, radio):
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as other_host:
        other_host.bind((allocate_address(), GENERAL_PORT))

        class SourceTranslator(PathDevice):
            def send_message(self, message, destination):
                if destination == radio.address:
                    other_host.sendto(message, (destination, GENERAL_PORT))
                else:
                    super().send_message(message, destination)

        with SourceTranslator(grandmaster, radio):
            grandmaster.start().wait_for_status(state="locked")
            radio.start().wait_for_counter("received_count", 4)
            assert grandmaster.get_counter("grant_count") > 0
            assert grandmaster.get_counter("reply_count") == 0
            assert radio.get_status()["reason"] == "no_response"


def test_stream_to_an_address_that_never_answers_is_throttled(grandmaster):
    grandmaster.start().wait_for_status(serving=True)
    address = allocate_address()
    for message_type in (DELAY_RESP, SYNC):
        send_grant_request(grandmaster, address, message_type).close()
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as receiver:
        receiver.bind((address, EVENT_PORT))
        receiver.settimeout(5)
        assert get_message_type(receiver.recv(1500)) == SYNC
        receiver.settimeout(0.9)
        max_sync_count = 8 * 10 + 1
        with pytest.raises(TimeoutError):
            for _ in range(max_sync_count + 1):
                receiver.recv(1500)


def test_default_daemon_listens_only_on_its_ptp_ports(grandmaster):
    pid = grandmaster.start().process.pid
    lines = run_command("ss", "-Hlnptu").stdout.splitlines()
    ports = {line.split()[4].split(":")[-1] for line in lines if f"pid={pid}," in line}
    assert ports == {str(EVENT_PORT), str(GENERAL_PORT)}
