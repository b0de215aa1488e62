"""synctreed with unmodified ptpd and ptp4u over veth, with software timestamps and no lab.

All run in a user namespace, where no process can adjust the host's clock.
"""

import shutil
import sys
from subprocess import PIPE, STDOUT

import pytest

from harness import PHASE_BUDGET_NS, SYNCTREED, UTC_OFFSET_S, run_command, wait_until
from page_reader import read_checked_page
from test_ptp4l_network import start_server

ipv4_only = pytest.mark.parametrize("hosts", ["UDPv4"], indirect=True)
# Prints the logInterMessagePeriod of the first Announce grant with a nonzero duration.
PRINT_ANNOUNCE_GRANT = r"""
import re, signal, socket
signal.alarm(90)
capture = socket.socket(type=socket.SOCK_RAW, proto=socket.IPPROTO_UDP)
print("ready")
while not (grant := re.search(rb"\x00\x05\x00\x08\xb0(.)(?!\x00{4})", capture.recv(2048))):
    pass
print(grant[1][0])
"""


def start_ptpd(network, host, **settings):
    """Returns the path of its log. `settings` are keys of the ptpengine section."""
    settings |= {"interface": host.interface, "domain": 44, "ip_mode": "unicast"}
    settings |= {"unicast_negotiation": "y"}
    options = ["--verbose", "--ignore-lock", "--noadjust"]
    options += [f"--ptpengine:{key}={value}" for key, value in settings.items()]
    log_path = network.directory / "ptpd.log"
    with log_path.open("w") as log:
        network.start_process(*host.command_prefix, "ptpd", *options, stdout=log, stderr=STDOUT)
    return log_path


def start_ptpd_grandmaster(network, host, **settings):
    start_ptpd(
        network, host, preset="masteronly", clock_class=6, ptp_clock_accuracy="ACC_10US", **settings
    )


def start_ptpd_client(network, hosts, **settings):
    server, client = hosts
    # ptpd hangs in its timer signal if it draws a Delay_Req interval of a few microseconds. The MAC
    # address seeds those draws, and with this one the first 500 exceed 3 ms.
    arguments = f"link set dev {client.interface} address 02:00:00:00:01:01".split()
    run_command(*client.command_prefix, "ip", *arguments)
    return start_ptpd(
        network, client, preset="slaveonly", unicast_destinations=server.address, **settings
    )


def read_offsets_s(log_path):
    """Returns the offsets that ptpd has logged with a measured delay."""
    rows = [line.split(",") for line in log_path.read_text().splitlines()[:-1]]
    # The columns are time, state, parent, one-way delay and offset, in seconds.
    return [float(row[4]) for row in rows if row[1:2] == [" slv"] and float(row[3]) > 0]


def start_client(radio, hosts):
    server, client = hosts
    radio.config |= {"network": {}, "parent": [{"address": server.address}]}
    radio.start([*client.command_prefix, SYNCTREED])


def check_lock(radio):
    radio.wait_for_status(state="locked")
    radio.wait_for_exchanges()
    reading = read_checked_page(radio)
    assert reading.bound_ns <= PHASE_BUDGET_NS
    assert reading.utc_offset_s == UTC_OFFSET_S
    assert radio.read_state_changes() == ["locked"]


@ipv4_only
def test_synctreed_locks_to_ptpd_at_its_default_rates(network, hosts, radio):
    start_ptpd_grandmaster(network, hosts[0], utc_offset=UTC_OFFSET_S, utc_offset_valid="y")
    start_client(radio, hosts)
    check_lock(radio)


@ipv4_only
def test_ptpd_without_utc_data_needs_a_declared_timescale(network, hosts, radio):
    start_ptpd_grandmaster(network, hosts[0])
    start_client(radio, hosts)
    radio.wait_for_status(state="free-running", reason="ambiguous_timescale")
    radio.config["parent"][0]["third_party"] = {"tai_offset_s": UTC_OFFSET_S}
    radio.reload_config()
    check_lock(radio)


@ipv4_only
def test_ptpd_measures_utc_from_a_synctree_grandmaster(network, hosts, grandmaster):
    start_server(grandmaster, hosts)
    log_path = start_ptpd_client(network, hosts)

    def has_small_offset():
        return any(abs(offset_s) * 1e9 < PHASE_BUDGET_NS for offset_s in read_offsets_s(log_path))

    wait_until(has_small_offset, "ptpd measures a delay, and an offset within the phase budget")


@ipv4_only
@pytest.mark.parametrize("respects_offset", ["y", "n"])
def test_ptpd_keeps_utc_when_the_offset_becomes_invalid(
    network, hosts, grandmaster, respects_offset
):
    grandmaster.config["reference"] = {"source": "lease"}
    start_server(grandmaster, hosts)
    log_path = start_ptpd_client(network, hosts, always_respect_utc_offset=respects_offset)

    def measure_offset_s(*options):
        expected_count = len(read_offsets_s(log_path)) + 12

        def renew_and_count_offsets():
            grandmaster.run_ctl("reference", "renew", *options)
            return len(read_offsets_s(log_path))

        wait_until(lambda: renew_and_count_offsets() >= expected_count, "ptpd measures its offset")
        return round(read_offsets_s(log_path)[-1])

    assert measure_offset_s("--utc-offset-s", UTC_OFFSET_S) == 0
    assert measure_offset_s() == (0 if respects_offset == "y" else -UTC_OFFSET_S)
    if respects_offset == "n":
        pytest.xfail("by default, ptpd takes TAI for UTC without currentUtcOffsetValid")


@ipv4_only
def test_ptpd_keeps_its_announce_rate_after_a_denial(network, hosts, grandmaster, radio):
    server, client = hosts
    grandmaster.config["network"] = {}
    grandmaster.config["server"] = {"allowed_networks": ["192.0.2.0/24"], "max_clients": 1}
    grandmaster.start([*server.command_prefix, SYNCTREED])
    run_command(
        *client.command_prefix, "ip", "address", "add", "192.0.2.3/24", "dev", client.interface
    )
    radio.config["network"] = {"address": "192.0.2.3"}
    radio.config["parent"] = [{"address": server.address}]
    radio.start([*client.command_prefix, SYNCTREED]).wait_for_status(state="locked")
    start_ptpd_client(network, hosts)
    wait_until(lambda: grandmaster.get_counter("denial_count"), "the full server denies ptpd")
    capture = network.start_process(
        *client.command_prefix, sys.executable, "-uc", PRINT_ANNOUNCE_GRANT, stdout=PIPE
    )
    with capture.stdout as output:
        assert output.readline() == "ready\n"
        radio.stop()
        log_interval = int(output.readline())
    assert 0 < log_interval <= 5, "ptpd first requests 0, and at most 5"
    pytest.xfail("ptpd halves its rate at each denial")


@pytest.mark.skipif(not shutil.which("ptp4u"), reason="requires ptp4u, which has no package")
def test_synctreed_locks_to_ptp4u_at_its_default_rates(network, hosts, radio):
    server = hosts[0]
    options = ["-iface", server.interface, "-ip", server.address, "-domainnumber", 44]
    options += ["-timestamptype", "software", "-workers", 2, "-recvworkers", 1]
    for name in ("pidfile", "drainfile", "undrainfile"):
        options += [f"-{name}", network.directory / name]
    network.start_process(*server.command_prefix, "ptp4u", *options)
    start_client(radio, hosts)
    check_lock(radio)
