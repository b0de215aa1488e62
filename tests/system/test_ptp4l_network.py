"""synctreed and unmodified ptp4l over veth, with software timestamps and no lab.

Both run in a user namespace, where no process can adjust the host's clock.
"""

import re
from dataclasses import replace

import pytest

from harness import PHASE_BUDGET_NS, SYNCTREED, run_command, wait_until
from keys import configure_keys
from manual import find_example
from page_reader import read_checked_page
from veth_host import VethHost

PTP4L_PROFILE = """dataset_comparison G.8275.x
domainNumber 44
hybrid_e2e 1
inhibit_multicast_service 1
logAnnounceInterval 0
logSyncInterval -4
logMinDelayReqInterval -4
"""
HOST_SETTINGS = """summary_interval -4
time_stamping software
tx_timestamp_timeout 1000
free_running 1
"""


def get_ptp4l_version():
    return tuple(map(int, re.findall(r"\d+", run_command("ptp4l", "-v").stdout)[:2]))


def start_ptp4l(network, host, settings, profile=PTP4L_PROFILE):
    """Returns the path of its log."""
    config_path, log_path = network.directory / "ptp4l.conf", network.directory / "ptp4l.log"
    # From 4.0 on, ptp4l has a second socket, and its default path belongs to the host's ptp4l.
    if get_ptp4l_version() >= (4, 0):
        settings = f"uds_ro_address {network.directory}/ptp4l-ro.sock\n{settings}"
    config_path.write_text(
        f"[global]\n{profile}{HOST_SETTINGS}network_transport {host.transport}\n"
        f"uds_address {network.directory}/ptp4l.sock\n{settings}"
    )
    with log_path.open("w") as log:
        network.start_process(*host.command_prefix, "ptp4l", "-mqf", config_path, stdout=log)
    return log_path


def start_server(daemon, hosts):
    server, client = hosts
    daemon.config |= {"network": {}, "server": {"allowed_networks": [client.address]}}
    daemon.start([*server.command_prefix, SYNCTREED])


def read_offsets_ns(log_path):
    """Until it has a path delay, a free-running ptp4l logs an offset of 0 for any time."""
    pattern = r"master offset +(-?\d+) .* path delay +-?[1-9]"
    return list(map(int, re.findall(pattern, log_path.read_text())))


def wait_for_small_offset(log_path):
    def has_small_offset():
        return any(abs(offset_ns) < PHASE_BUDGET_NS for offset_ns in read_offsets_ns(log_path))

    wait_until(has_small_offset, "ptp4l measures an offset within the phase budget")


def start_ptp4l_client(network, host, server_addresses, settings=""):
    """Returns the path of its log, once it has measured an offset within the phase budget."""
    table = "".join(f"{host.transport} {address}\n" for address in server_addresses)
    log_path = start_ptp4l(
        network,
        host,
        f"{settings}slaveOnly 1\n[unicast_master_table]\ntable_id 1\n{table}"
        f"[{host.interface}]\nunicast_master_table 1\n",
    )
    wait_for_small_offset(log_path)
    return log_path


def configure_authentication(daemon, key_id):
    """Returns the matching ptp4l settings. A `key_id` of None leaves messages unsigned."""
    if key_id is None:
        return ""
    if get_ptp4l_version() < (4, 3):
        pytest.skip("authentication requires ptp4l 4.3 or later on PATH")
    configure_keys(daemon, [key_id], key_id)
    return f"sa_file {daemon.directory}/sa.cfg\nspp 3\nactive_key_id {key_id}\n"


@pytest.mark.parametrize("key_id", [None, 1, 2])
def test_ptp4l_measures_utc_from_a_synctree_grandmaster(network, hosts, grandmaster, key_id):
    server, client = hosts
    settings = configure_authentication(grandmaster, key_id)
    start_server(grandmaster, hosts)
    log_path = start_ptp4l_client(network, client, [server.address], settings)
    assert "bad message" not in log_path.read_text()


@pytest.mark.parametrize("key_id", [None, 1, 2])
def test_synctreed_locks_to_tai_from_a_ptp4l_grandmaster_on_utc(network, hosts, radio, key_id):
    server, client = hosts
    settings = configure_authentication(radio, key_id) + "clockClass 6\nclockAccuracy 0x25\n"
    start_ptp4l(
        network, server, f"{settings}[{server.interface}]\nunicast_listen 1\nmasterOnly 1\n"
    )
    parent = {"address": server.address, "third_party": {"timescale": "utc"}}
    radio.config |= {"network": {}, "parent": [parent]}
    radio.start([*client.command_prefix, SYNCTREED]).run_ctl("wait-locked")
    assert read_checked_page(radio).bound_ns <= PHASE_BUDGET_NS


@pytest.mark.parametrize("hosts", ["UDPv4"], indirect=True)
def test_ptp4l_configuration_in_the_manual_works(network, hosts, grandmaster):
    _, client = hosts
    start_server(grandmaster, hosts)
    example = find_example("interoperation.md", "ini").replace("eth0", client.interface)
    wait_for_small_offset(start_ptp4l(network, client, example, profile=""))


@pytest.mark.parametrize("hosts", ["UDPv4"], indirect=True)
def test_ptp4l_relay_on_software_timestamps_needs_a_timescale(network, hosts, grandmaster, radio):
    server, upstream = hosts
    downstream = replace(upstream, interface="server1", address="198.51.100.1")
    pid, prefix = network.create_namespace(*upstream.command_prefix, "unshare")
    downstream.connect_to(VethHost(pid, prefix, "client1", "198.51.100.2", "UDPv4"))
    start_server(grandmaster, hosts)
    settings = (
        f"[unicast_master_table]\ntable_id 1\nUDPv4 {server.address}\n"
        f"[{upstream.interface}]\nunicast_master_table 1\n"
        f"[{downstream.interface}]\nunicast_listen 1\nmasterOnly 1\n"
    )
    wait_for_small_offset(start_ptp4l(network, upstream, settings))
    limits: dict[str, object] = {"max_error_ns": 10_000, "no_synctree_ancestor": True}
    radio.config["network"] = {}
    radio.config["parent"] = [{"address": downstream.address, "third_party": limits}]
    radio.start([*prefix, SYNCTREED]).wait_for_status(reason="ambiguous_timescale")
    limits["timescale"] = "utc"
    radio.reload_config()
    radio.run_ctl("wait-locked")
    assert read_checked_page(radio).bound_ns <= PHASE_BUDGET_NS
