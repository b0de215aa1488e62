"""Unmodified ptp4l clients keep their service across renewals and a change of the server."""

import os
import re
import signal
import time

import pytest

from harness import SYNCTREED, run_command, wait_until
from test_ptp4l_network import HOST_SETTINGS, PTP4L_PROFILE, get_ptp4l_version, start_server
from veth_host import VethHost

SYNC_RATE_HZ = 16
OBSERVATION_S = float(os.getenv("SYNCTREE_PTP4L_OBSERVATION_S", 15))


class Ptp4lClient:
    def __init__(self, network, host, server_address, log_query_interval=0, grant_duration_s=3600):
        self.path = network.directory / f"ptp4l-{log_query_interval}"
        self.command_prefix = host.command_prefix
        settings = f"uds_ro_address {self.path}.ro\n" if get_ptp4l_version() >= (4, 0) else ""
        self.path.with_suffix(".conf").write_text(
            f"[global]\n{PTP4L_PROFILE}{HOST_SETTINGS}{settings}uds_address {self.path}.sock\n"
            "slaveOnly 1\n[unicast_master_table]\ntable_id 1\n"
            f"logQueryInterval {log_query_interval}\nUDPv4 {server_address}\n"
            f"[{host.interface}]\nunicast_master_table 1\nunicast_req_duration {grant_duration_s}\n"
        )
        with self.path.with_suffix(".log").open("w") as log:
            command = [*host.command_prefix, "ptp4l", "-mqf", f"{self.path}.conf"]
            network.start_process(*command, stdout=log)

    def read_log(self):
        return self.path.with_suffix(".log").read_text()

    def read_sync_count(self):
        """Returns the number of Sync messages received, and when it was requested."""
        request_time = time.monotonic()
        arguments = f"pmc -u -b0 -d44 -s {self.path}.sock -i {self.path}.pmc".split()
        output = run_command(*self.command_prefix, *arguments, "GET PORT_STATS_NP").stdout
        return int(re.findall(r"rx_Sync +(\d+)", output)[0]), request_time


def test_ptp4l_has_unbroken_service_at_every_query_interval(network, grandmaster):
    server_pid, server_prefix = network.create_namespace("unshare", "--map-root-user")
    grandmaster.config |= {"network": {}, "server": {"allowed_networks": ["198.18.0.0/16"]}}
    grandmaster.start([*server_prefix, SYNCTREED]).wait_for_status(serving=True)
    clients = []
    for index in range(5):
        server = VethHost(server_pid, server_prefix, f"server{index}", f"198.18.{index}.1", "UDPv4")
        pid, prefix = network.create_namespace(*server_prefix, "unshare")
        host = VethHost(pid, prefix, "client0", f"198.18.{index}.2", "UDPv4")
        server.connect_to(host)
        clients.append(Ptp4lClient(network, host, server.address, log_query_interval=index))
    wait_until(
        lambda: all("master offset" in client.read_log() for client in clients),
        "every ptp4l measures an offset",
    )

    first_counts = [client.read_sync_count() for client in clients]
    time.sleep(OBSERVATION_S)
    for client, (first_count, first_time) in zip(clients, first_counts):
        last_count, last_time = client.read_sync_count()
        expected_count = SYNC_RATE_HZ * (last_time - first_time)
        print(f"{client.path.name}: {last_count - first_count} of {expected_count:.1f} Syncs")
        assert last_count - first_count == pytest.approx(expected_count, abs=SYNC_RATE_HZ / 2)
        assert "TIMEOUT" not in client.read_log().partition("UNCALIBRATED")[2]


@pytest.mark.parametrize("hosts", ["UDPv4"], indirect=True)
@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGKILL], ids=["stop", "crash"])
def test_ptp4l_resumes_after_the_server_changes_its_identity(
    network, hosts, grandmaster, signal_number
):
    server, host = hosts
    grandmaster.config["clock_identity"] = "020000.fffe.000001"
    start_server(grandmaster, hosts)
    # After a crash, ptp4l sends nothing until its next renewal.
    client = Ptp4lClient(network, host, server.address, grant_duration_s=20)
    wait_until(lambda: "master offset" in client.read_log(), "ptp4l measures an offset")
    grandmaster.stop(signal_number)
    grandmaster.config["clock_identity"] = "020000.fffe.000002"
    start_server(grandmaster, hosts)
    wait_until(
        lambda: "master offset" in client.read_log().partition("clock 020000.fffe.000002")[2],
        "ptp4l measures an offset from the new identity",
    )


@pytest.mark.parametrize("hosts", ["UDPv4"], indirect=True)
def test_ptp4l_resumes_after_a_crash_of_the_server(network, hosts, grandmaster):
    server, host = hosts
    state_path = grandmaster.directory / "state.json"
    grandmaster.config["paths"]["state_file"] = str(state_path)
    client_file = state_path.with_suffix(".json.clients")
    client_file.write_text("damaged")
    start_server(grandmaster, hosts)
    assert "line 1" in grandmaster.wait_for_events("client_file_ignored")[0]["error"]
    client = Ptp4lClient(network, host, server.address)
    wait_until(lambda: "master offset" in client.read_log(), "ptp4l measures an offset")
    wait_until(lambda: host.address in client_file.read_text(), "the client is saved")
    grandmaster.stop(signal.SIGKILL)
    start_server(grandmaster, hosts)
    grandmaster.wait_for_counter("reply_count", SYNC_RATE_HZ)


@pytest.mark.parametrize("hosts", ["UDPv4"], indirect=True)
def test_ptp4l_keeps_its_parent_while_an_overload_lowers_its_rate(network, hosts, grandmaster):
    start_server(grandmaster, hosts)
    grandmaster.wait_for_status(serving=True)
    client = Ptp4lClient(network, hosts[1], hosts[0].address)
    wait_until(lambda: "master offset" in client.read_log(), "ptp4l measures an offset")

    def measure_sync_rate_hz():
        first_count, start_time = client.read_sync_count()
        time.sleep(2)
        last_count, end_time = client.read_sync_count()
        return (last_count - first_count) / (end_time - start_time)

    for capacity_hz, expected_rate_hz in ((20, 4), (1000, SYNC_RATE_HZ)):
        grandmaster.config["server"]["max_exchange_rate_hz"] = capacity_hz
        grandmaster.reload_config()
        wait_until(
            lambda: measure_sync_rate_hz() == pytest.approx(expected_rate_hz, rel=0.25),
            f"ptp4l receives {expected_rate_hz} Sync messages a second",
        )
    assert grandmaster.get_counter("preemption_count") == 0
    assert client.read_log().count("to UNCALIBRATED") == 1
