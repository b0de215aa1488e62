"""synctreed and unmodified ptp4l over veth, with software timestamps and no lab.

Both run in a user namespace, where no process can adjust the host's clock.
"""

import re
import time
from collections import namedtuple

import pytest

from harness import PHASE_BUDGET_NS, SYNCTREED, run_command, wait_until

Host = namedtuple("Host", "command_prefix interface address transport")

UTC_OFFSET_NS = 37 * 10**9
PTP4L_PROFILE = """[global]
dataset_comparison G.8275.x
domainNumber 44
hybrid_e2e 1
inhibit_multicast_service 1
logAnnounceInterval 0
logSyncInterval -4
logMinDelayReqInterval -4
summary_interval -4
time_stamping software
tx_timestamp_timeout 1000
free_running 1
"""


@pytest.fixture(params=["UDPv4", "UDPv6"])
def hosts(request, network):
    _, server_prefix = network.create_namespace("unshare", "--map-root-user")
    client_pid, client_prefix = network.create_namespace(*server_prefix, "unshare")
    veth_arguments = "link add name server0 type veth peer name client0 netns".split()
    run_command(*server_prefix, "ip", *veth_arguments, client_pid)
    subnet, flags = ("192.0.2.", []) if request.param == "UDPv4" else ("2001:db8::", ["nodad"])
    server = Host(server_prefix, "server0", subnet + "1", request.param)
    client = Host(client_prefix, "client0", subnet + "2", request.param)
    for prefix, interface, address, _ in (server, client):
        run_command(*prefix, "ip", "address", "add", f"{address}/24", "dev", interface, *flags)
        run_command(*prefix, "ip", "link", "set", interface, "up")
    return server, client


def start_ptp4l(network, host, settings):
    """Returns the path of its log."""
    config_path, log_path = network.directory / "ptp4l.conf", network.directory / "ptp4l.log"
    # From 4.0 on, ptp4l has a second socket, and its default path belongs to the host's ptp4l.
    if not run_command("ptp4l", "-v").stdout.startswith("3."):
        settings = f"uds_ro_address {network.directory}/ptp4l-ro.sock\n{settings}"
    config_path.write_text(
        f"{PTP4L_PROFILE}network_transport {host.transport}\n"
        f"uds_address {network.directory}/ptp4l.sock\n{settings}"
    )
    with log_path.open("w") as log:
        network.start_process(*host.command_prefix, "ptp4l", "-mqf", config_path, stdout=log)
    return log_path


def test_ptp4l_measures_utc_from_a_synctree_grandmaster(network, hosts):
    server, client = hosts
    grandmaster = network.add_daemon("gm", "grandmaster")
    grandmaster.config |= {"network": {}, "server": {"allowed_networks": [client.address]}}
    grandmaster.start([*server.command_prefix, SYNCTREED])
    log_path = start_ptp4l(
        network,
        client,
        f"slaveOnly 1\n[unicast_master_table]\ntable_id 1\n{server.transport} {server.address}\n"
        f"[{client.interface}]\nunicast_master_table 1\n",
    )

    def has_small_offset():
        offsets_ns = re.findall(r"master offset +(-?\d+)", log_path.read_text())
        return any(abs(int(offset_ns)) < PHASE_BUDGET_NS for offset_ns in offsets_ns)

    wait_until(has_small_offset, "ptp4l measures an offset within the phase budget")
    assert "bad message" not in log_path.read_text()


def test_synctreed_locks_to_tai_from_a_ptp4l_grandmaster_on_utc(network, hosts):
    server, client = hosts
    start_ptp4l(
        network,
        server,
        f"clockClass 6\nclockAccuracy 0x25\n[{server.interface}]\nunicast_listen 1\nmasterOnly 1\n",
    )
    radio = network.add_daemon("radio", "radio")
    radio.config |= {"network": {}, "parent": [{"address": server.address}]}
    radio.start([*client.command_prefix, SYNCTREED]).wait_for_status(state="locked")

    earliest_ns = time.time_ns() + UTC_OFFSET_NS
    status = radio.get_status()
    latest_ns = time.time_ns() + UTC_OFFSET_NS
    assert earliest_ns - status["bound_ns"] <= status["time_ns"] <= latest_ns + status["bound_ns"]
