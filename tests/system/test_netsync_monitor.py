"""NetSync Monitor on veth: linuxptp's nsm probes synctreed, and synctreed probes ptp4l."""

import re
import select
import socket
import struct
import time
from subprocess import PIPE

import pytest

from ethernet_site import EthernetSite
from harness import (
    EVENT_PORT,
    GENERAL_PORT,
    PHASE_BUDGET_NS,
    SYNCTREECTL,
    SYNCTREED,
    UTC_OFFSET_S,
    allocate_address,
    run_command,
    wait_until,
)
from keys import configure_keys
from ptp_messages import (
    DELAY_REQ,
    DELAY_RESP,
    FOLLOW_UP,
    SYNC,
    encode_signaling,
    encode_tlv,
    get_message_type,
)
from test_ptp4l_network import configure_authentication, start_ptp4l_client

REQUEST_TLV, PAD_TLV = 0x21FE, 0x8008
# ptp4l then reports each timestamp this much later, as a clock that is ahead does.
ERROR_NS = 400_000
ANSWER_SETTINGS = "net_sync_monitor 1\nhybrid_e2e 1\n"
ERROR_SETTINGS = f"ingressLatency {-ERROR_NS}\negressLatency {ERROR_NS}\n"


def run_nsm(network, prefix, interface, address, settings):
    """Returns the fields of the first answer. In batch mode, nsm would wait for only 100 ms."""
    path = network.directory / "nsm.cfg"
    path.write_text(f"[global]\ntime_stamping software\ntx_timestamp_timeout 1000\n{settings}")
    nsm = network.start_process(
        *prefix, "nsm", "-f", path, "-i", interface, stdin=PIPE, stdout=PIPE
    )

    def request_answer():
        print(f"NSM {address}", file=nsm.stdin, flush=True)
        return select.select([nsm.stdout], [], [], 2)[0]

    wait_until(request_answer, "nsm gets an answer")
    return dict(re.findall(r"^\t+(\S+) +(.+)$", nsm.communicate()[0], re.MULTILINE))


def wait_for_measurement(daemon):
    def find_client():
        (client,) = daemon.query_json("monitor")
        return client["service"] == "active" and client["error_ns"] is not None and client

    return wait_until(find_client, "the client is measured")


class Prober:
    def __init__(self, address):
        self.sockets = [socket.socket(socket.AF_INET, socket.SOCK_DGRAM) for _ in range(2)]
        for item, port in zip(self.sockets, (EVENT_PORT, GENERAL_PORT)):
            item.bind((address, port))

    def send_probe(self, daemon, size=48):
        tlvs = encode_tlv(REQUEST_TLV, b"")
        tlvs += encode_tlv(PAD_TLV, bytes(size - 52)) if size > 48 else b""
        message = bytearray(encode_signaling(b"monitor1", tlvs))
        message[0], message[34:44] = DELAY_REQ, bytes(10)
        self.sockets[0].sendto(message, (daemon.address, EVENT_PORT))

    def receive_messages(self, timeout_s=1):
        messages = []
        while ready := select.select(self.sockets, [], [], timeout_s)[0]:
            messages.append(ready[0].recv(1500))
        return messages

    def request_answer(self, daemon):
        self.send_probe(daemon)
        return self.receive_messages()


@pytest.mark.parametrize("key_id", [None, 1])
def test_nsm_measures_a_grandmaster(network, hosts, grandmaster, key_id):
    server, client = hosts
    settings = configure_authentication(grandmaster, key_id)
    grandmaster.config |= {"network": {}, "server": {"allowed_networks": [client.address]}}
    grandmaster.start([*server.command_prefix, SYNCTREED])
    settings += f"domainNumber 44\nnetwork_transport {client.transport}\n"
    fields = run_nsm(network, client.command_prefix, client.interface, server.address, settings)
    assert abs(int(fields["offset"]) + UTC_OFFSET_S * 10**9) < 50 * PHASE_BUDGET_NS
    assert (fields["portState"], fields["gm.ClockClass"]) == ("MASTER", "6")
    assert fields["grandmasterIdentity"] == grandmaster.get_status()["identity"]
    assert fields["currentUtcOffset"] == str(UTC_OFFSET_S)


def test_nsm_measures_an_ethernet_port(network, grandmaster):
    site = EthernetSite(network)
    site.add_ports(grandmaster)
    site.run_ip("link set port0 address 02:00:00:00:00:01")
    site.start_daemon(grandmaster)
    settings = "domainNumber 24\nnetwork_transport L2\n"
    fields = run_nsm(network, site.prefix, "peer0", "02:00:00:00:00:01", settings)
    assert abs(int(fields["offset"]) + UTC_OFFSET_S * 10**9) < 50 * PHASE_BUDGET_NS
    assert grandmaster.query_json("ports")[0]["client_count"] == 0


def test_radio_answers_only_allowed_addresses_and_only_after_its_lock(grandmaster, radio):
    address = allocate_address()
    radio.config["server"] = {"allowed_networks": [address]}
    radio.start()
    prober = Prober(address)
    assert not prober.request_answer(radio)
    grandmaster.start()
    radio.wait_for_status(state="locked")
    messages = wait_until(lambda: prober.request_answer(radio), "the radio answers")
    assert sorted(map(get_message_type, messages)) == [SYNC, FOLLOW_UP, DELAY_RESP]
    (response,) = [message for message in messages if get_message_type(message) == DELAY_RESP]
    port_state, parent_address = struct.unpack_from("!B5x4s", response, 58)
    assert (port_state, socket.inet_ntoa(parent_address)) == (9, grandmaster.address)
    assert not Prober(allocate_address()).request_answer(radio)


def test_unsigned_probe_is_answered_only_in_an_unsigned_network(grandmaster):
    addresses = [allocate_address(), allocate_address()]
    networks = [{"clients": addresses[:1], "authentication": False}]
    configure_keys(grandmaster, [1], 1, network=networks).start()
    unsigned, other = map(Prober, addresses)
    wait_until(lambda: unsigned.request_answer(grandmaster), "the grandmaster answers")
    assert not other.request_answer(grandmaster)


@pytest.mark.parametrize("size, rate_hz", [(48, 2), (368, 64)])
def test_flood_of_probes_gets_fewer_bytes_than_it_has(grandmaster, size, rate_hz):
    grandmaster.config["server"]["worker_count"] = 3
    grandmaster.start()
    prober = Prober(allocate_address())
    wait_until(lambda: prober.request_answer(grandmaster), "the grandmaster answers")
    start_s, messages = time.monotonic(), []
    for _ in range(500):
        prober.send_probe(grandmaster, size)
        messages += prober.receive_messages(0.001)
    messages += prober.receive_messages()
    assert 0 < len(messages) <= 3 * (8 + rate_hz * (time.monotonic() - start_s))
    assert sum(map(len, messages)) < 500 * size


@pytest.mark.parametrize("worker_count, key_id", [(1, None), (4, None), (1, 1)])
def test_server_measures_a_unicast_ptp4l(network, hosts, grandmaster, worker_count, key_id):
    server, client = hosts
    settings = configure_authentication(grandmaster, key_id)
    grandmaster.config |= {
        "network": {},
        "server": {"allowed_networks": [client.address], "worker_count": worker_count},
        "monitor": [{"clients": [client.address], "timescale": "utc"}],
    }
    grandmaster.start([*server.command_prefix, SYNCTREED])
    unserved = wait_until(lambda: grandmaster.query_json("monitor"), "the client is listed")[0]
    assert (unserved["service"], unserved["error_ns"]) == ("none", None)
    settings += ANSWER_SETTINGS + ERROR_SETTINGS
    start_ptp4l_client(network, client, [server.address], settings)
    result = wait_for_measurement(grandmaster)
    assert abs(result["error_ns"] - ERROR_NS) <= result["error_bound_ns"]
    assert ERROR_NS / 2 < result["confirmed_error_ns"] < ERROR_NS + 2000
    assert client.address in grandmaster.run_ctl("monitor").stdout


def test_port_measures_ptp4l_across_a_reload(network, grandmaster):
    site, address = EthernetSite(network), "02:00:00:00:00:0A"
    site.add_ports(grandmaster, 2)
    site.run_ip(f"link set peer1 address {address}")
    site.start_daemon(grandmaster)
    settings = f"domainNumber 24\nslaveOnly 1\n{ANSWER_SETTINGS}{ERROR_SETTINGS}"
    site.start_ptp4l("radio", "-i", "peer1", settings=settings)
    table = {"interface": "port1", "clients": [address.lower()], "timescale": "utc"}
    grandmaster.config["monitor"] = [table]
    grandmaster.reload_config()
    wait_until(lambda: grandmaster.query_json("monitor"), "the client is listed")
    result = wait_for_measurement(grandmaster)
    assert result["address"] == address
    assert abs(result["error_ns"] - ERROR_NS) <= result["error_bound_ns"]
    del grandmaster.config["ethernet_port"][0]
    grandmaster.reload_config()
    wait_until(
        lambda: wait_for_measurement(grandmaster)["error_ns"] != result["error_ns"],
        "the port measures again",
    )


@pytest.mark.parametrize(
    "table, message",
    [
        ({"clients": ["192.0.2.1"]}, "must be in server.allowed_networks"),
        ({"clients": ["127.0.0.9", "127.0.0.9"]}, "twice"),
        ({"clients": ["02:00:00:00:00:01"], "interface": "eth9"}, "must name a serving"),
        ({"clients": ["127.0.0.9"], "interface": "eth1"}, "must be a unicast MAC address"),
        ({"clients": ["127.0.0.9"], "timescale": "gps"}, 'must be "tai" or "utc"'),
    ],
)
def test_bad_monitor_table_is_named(grandmaster, table, message):
    ports = [{"interface": "eth1", "role": "server"}]
    grandmaster.config |= {"monitor": [table], "ethernet_port": ports}
    grandmaster.write_config()
    result = run_command(SYNCTREECTL, "check-config", grandmaster.config_path, expected_status=2)
    assert "monitor[0]" in result.stderr and message in result.stderr
