"""Negotiation faults reported from other PTP deployments, on running daemons.

tests/field_reports has the reports' addresses, and more cases of each in virtual time.
"""

import ipaddress
import random
import struct

import pytest

from harness import SYNCTREED, run_command, wait_until
from monitoring import send_grant_request
from page_reader import read_checked_page
from path_device import PathDevice, hide_extension
from ptp_messages import (
    ANNOUNCE,
    CANCEL_TLV,
    DELAY_RESP,
    GRANT_TLV,
    REQUEST_TLV,
    SIGNALING,
    SYNC,
    encode_signaling,
    encode_tlv,
    get_message_type,
)

FIRST_TLV_TYPE = slice(44, 46)


def count_grant_requests(device, server):
    return sum(
        get_message_type(message) == SIGNALING
        and int.from_bytes(message[FIRST_TLV_TYPE], "big") == REQUEST_TLV
        for message in device.get_forwarded_messages(server)
    )


def start_on_hosts(hosts, grandmaster, radio):
    server, client = hosts
    grandmaster.config["server"]["allowed_networks"] = [client.address]
    radio.config["parent"] = [{"address": server.address}]
    for daemon, host in zip((grandmaster, radio), hosts):
        daemon.config["network"] = {"interface": host.interface}
        daemon.start([*host.command_prefix, SYNCTREED])
    radio.wait_for_status(state="locked")


def test_service_resumes_after_a_link_flap(hosts, grandmaster, radio):
    start_on_hosts(hosts, grandmaster, radio)
    for host in hosts:
        run_command(*host.command_prefix, "ip", "link", "set", host.interface, "down")
        radio.wait_for_status(state="holdover")
        host.configure_interface()
        radio.wait_for_status(state="locked")


def test_recreated_interface_ends_the_daemon_and_its_restart_locks(hosts, grandmaster, radio):
    start_on_hosts(hosts, grandmaster, radio)
    server, client = hosts
    run_command(*server.command_prefix, "ip", "link", "delete", server.interface)
    radio.wait_for_status(state="holdover")
    server.connect_to(client)
    for daemon, host in zip((grandmaster, radio), hosts):
        assert daemon.process.wait(timeout=60) == 1
        assert f'interface "{host.interface}" changed' in daemon.log_path.read_text()
        daemon.start([*host.command_prefix, SYNCTREED])
    radio.run_ctl("wait-locked")
    assert read_checked_page(radio).epoch == 0


def test_client_requests_again_after_a_cancel_or_denial_of_each_type(grandmaster, radio):
    radio.config["grant_duration_s"] = 1000  # No renewal is due during the test.
    with PathDevice(grandmaster, radio) as device:
        identity = bytes.fromhex(grandmaster.start().get_status()["identity"].replace(".", ""))
        radio.start().wait_for_status(state="locked")
        for message_type in (ANNOUNCE, SYNC, DELAY_RESP):
            cancel = encode_tlv(CANCEL_TLV, struct.pack("Bx", message_type << 4))
            denial = encode_tlv(GRANT_TLV, struct.pack("B7x", message_type << 4))
            for tlv in (cancel, denial):
                request_count = count_grant_requests(device, grandmaster)
                device.inject_message(encode_signaling(identity, tlv), radio)
                wait_until(
                    lambda: count_grant_requests(device, grandmaster) > request_count,
                    "the radio requests its grants again",
                    timeout_s=30,
                )
                radio.wait_for_exchanges()
                assert read_checked_page(radio).state == "locked"


@pytest.mark.parametrize("short_exchange", [False, True])
@pytest.mark.parametrize("state", ["free-running", "locked"])
def test_client_leaves_a_server_that_grants_and_sends_no_sync(
    network, grandmaster, state, short_exchange
):
    alternate = network.add_daemon("alternate", "grandmaster")
    radio = network.add_daemon("radio", "radio", [grandmaster.start(), alternate])
    radio.config["parent"][0]["short_exchange"] = short_exchange
    with PathDevice(grandmaster, radio) as device:
        if state == "locked":
            radio.start().wait_for_status(state="locked")
        device.message_filter = lambda data: None if get_message_type(data) == SYNC else data
        if state == "free-running":
            radio.start()
        grandmaster.wait_for_counter("reply_count", 1)
        alternate.start()
        radio.wait_for_status(state="locked", parent="alternate")
        alternate.wait_for_status(active_client_count=1)
        radio.wait_for_exchanges()


def test_client_renews_at_most_twice_in_each_grant_period(grandmaster, radio):
    radio.config["grant_duration_s"] = 10
    with PathDevice(grandmaster, radio, message_filter=hide_extension) as device:
        grandmaster.start()
        radio.start().wait_for_status(state="locked")
        radio.wait_for_exchanges(32)
        request_count = count_grant_requests(device, grandmaster)
        radio.wait_for_exchanges(2 * 10 * 16)
        assert 2 <= count_grant_requests(device, grandmaster) - request_count <= 2 * 2 + 1
        assert radio.read_state_changes() == ["locked"]


def test_relay_lists_a_fleet_that_keeps_requesting_and_serves_its_radio(network, grandmaster):
    relay = network.add_daemon("relay", "relay", [grandmaster.start()])
    relay.config["server"]["worker_count"] = 4
    radio = network.add_daemon("radio", "radio", [relay.start()]).start()
    radio.wait_for_status(state="locked")
    # Below the range of `allocate_address`, so that no other test receives these streams.
    subnet = ipaddress.ip_network("127.64.0.0/10")
    addresses = {str(subnet[index]) for index in random.sample(range(subnet.num_addresses), 2000)}

    def request_and_list_grants():
        for address in addresses:
            send_grant_request(relay, address, ANNOUNCE).close()
        return {client["address"].split(":")[0] for client in relay.query_json("clients")}

    for _ in range(5):
        wait_until(
            lambda: request_and_list_grants() == addresses | {radio.address}, "all are listed"
        )
        radio.wait_for_exchanges()
    assert len(relay.run_ctl("clients").stdout.splitlines()) == 1 + len(addresses) + 1
    assert radio.read_state_changes() == ["locked"]
