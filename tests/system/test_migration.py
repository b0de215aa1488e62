"""synctreed replaces ptp4l by the steps of the manual, and answers its monitors."""

import os
import time
import tomllib
from dataclasses import replace

import pytest

from harness import SYNCTREECTL, SYNCTREED, run_command, wait_until
from keys import configure_keys
from manual import find_example
from test_ptp4l_network import HOST_SETTINGS, PTP4L_PROFILE, get_ptp4l_version, start_ptp4l
from veth_host import VethHost

BOUNDARY_CLOCK = """[global]
domainNumber 24
network_transport L2
ptp_dst_mac 01:80:C2:00:00:0E
pi_integral_const 0.1
egressLatency 0x10
unheard_of 1
[up]
delayAsymmetry -20
G.8275.portDS.localPriority 5
[down]
masterOnly 1
ingressLatency 300
"""


def import_config(path, text, *options, **run_options):
    path.write_bytes(text.encode())
    return run_command(SYNCTREECTL, "import-ptp4l", path, *options, **run_options)


def test_boundary_clock_is_imported_with_a_note_for_each_other_option(tmp_path):
    text = import_config(tmp_path / "ptp4l.conf", BOUNDARY_CLOCK).stdout
    common = {"domain": 24, "multicast_address": "01:80:C2:00:00:0E", "egress_latency_ns": 16}
    assert tomllib.loads(text)["ethernet_port"] == [
        common | dict(interface="up", role="client", delay_asymmetry_ns=-20, local_priority=5),
        common | dict(interface="down", role="server", ingress_latency_ns=300),
    ]
    assert text.partition("# Not imported:\n")[2].splitlines() == [
        '# line 5, "pi_integral_const 0.1": there is no servo to tune; '
        "declare the limits in [oscillator]",
        '# line 7, "unheard_of 1": it has no equivalent',
    ]
    path = tmp_path / "synctreed.toml"
    path.write_text(text)
    result = run_command(SYNCTREECTL, "check-config", path, expected_status=2)
    assert "no_synctree_ancestor" in result.stderr
    path.write_text(text.replace("# third_party", "third_party"))
    run_command(SYNCTREECTL, "check-config", path)

    saved_text = "\ufeff" + BOUNDARY_CLOCK.replace(" ", " \t").replace("\n", " \r\n").rstrip()
    assert import_config(tmp_path / "ptp4l.conf", saved_text).stdout == text


def test_keys_are_imported_for_each_port(radio):
    configure_keys(radio, [1], 1)
    source = (
        "[global]\nsa_file sa.cfg\nslaveOnly 1\n[unicast_master_table]\ntable_id 1\nUDPv6 ::1\n"
        "[eth0]\nunicast_master_table 1\nspp 3\nactive_key_id 1\n[eth1]\nnetwork_transport L2\n"
    )
    text = import_config(radio.directory / "ptp4l.conf", source).stdout
    config = tomllib.loads(text)
    assert config["authentication"] == {"sa_file": "sa.cfg", "spp": 3, "active_key_id": 1}
    assert config["parent"] == [{"address": "::1"}]
    assert config["ethernet_port"][0]["authentication"] is False
    radio.config_path.write_text(text)
    run_command(SYNCTREECTL, "check-config", radio.config_path)


@pytest.mark.parametrize(
    "text, cause",
    [
        ("", "the file has no port"),
        ("domainNumber 1\n", ':1: "domainNumber 1" precedes the first section'),
        ("[eth0\n", ":1: expected [SECTION]"),
        ("[eth0]\n", 'port "eth0" uses multicast over UDP'),
        ("[eth0]\ndelay_mechanism P2P\n", ":2: delay_mechanism P2P is not supported"),
        ("[global]\nclock_type E2E_TC\n[eth0]\n", ":2: a transparent clock is not supported"),
        ("[eth0]\nunicast_listen yes\n", ':2: unicast_listen must be an integer, got "yes"'),
        ("[eth0]\nunicast_master_table 7\n", ":2: no [unicast_master_table] has table_id 7"),
    ],
)
def test_bad_file_is_named(tmp_path, text, cause):
    result = import_config(tmp_path / "ptp4l.conf", text, expected_status=2)
    assert cause in result.stderr and not result.stdout


def test_bad_client_list_is_refused(grandmaster):
    grandmaster.start()
    path = grandmaster.directory / "clients.txt"
    for text, status, cause in [
        ("# Nobody.\n", 2, "lists no client"),
        ("127.0.0.1\nradio-7\n", 2, "clients.txt:2: expected a client's IP address"),
        ("192.0.2.9\n", 1, "client 192.0.2.9 is not in server.allowed_networks"),
    ]:
        path.write_text(text)
        assert cause in grandmaster.run_ctl("recall", path, expected_status=status).stderr


def test_client_with_a_long_grant_returns_after_the_replacement(network, hosts, grandmaster):
    server, client = hosts
    pid, prefix = network.create_namespace(*server.command_prefix, "unshare")
    upstream = replace(server, interface="upstream0", address="198.51.100.2", transport="UDPv4")
    upstream.connect_to(VethHost(pid, prefix, "core0", "198.51.100.1", "UDPv4"))
    grandmaster.config |= {"network": {}, "server": {"allowed_networks": [upstream.address]}}
    grandmaster.start([*prefix, SYNCTREED])
    relay = network.add_daemon("relay", "relay", [grandmaster])
    (relay.directory / "ptp4l.conf").write_text(
        f"[global]\n{PTP4L_PROFILE}{HOST_SETTINGS}uds_address {relay.directory}/ptp4l.sock\n"
        + (f"uds_ro_address {relay.directory}/ro.sock\n" if get_ptp4l_version() >= (4, 0) else "")
        + "[unicast_master_table]\ntable_id 1\nUDPv4 198.51.100.1\n"
        "[upstream0]\nunicast_master_table 1\n"
        f"[server0]\nnetwork_transport {server.transport}\nunicast_listen 1\nmasterOnly 1\n"
    )
    old_server = network.start_process(
        *server.command_prefix, "ptp4l", "-qf", relay.directory / "ptp4l.conf"
    )
    settings = (
        "slaveOnly 1\nunicast_req_duration 3600\n[unicast_master_table]\ntable_id 1\n"
        f"{client.transport} {server.address}\n[client0]\nunicast_master_table 1\n"
    )
    log_path = start_ptp4l(network, client, settings)
    wait_until(lambda: "master offset" in log_path.read_text(), "ptp4l serves its client")

    def run_step(marker):
        script = find_example("interoperation.md", "sh", marker).replace("eth0", "server0")
        script = script.replace("ctl recall", f"ctl -s {relay.socket_path} recall")
        environment = {"PATH": f"{SYNCTREECTL.parent}:{os.getenv('PATH')}"}
        command = [*server.command_prefix, "bash", "-eo", "pipefail", "-c", script]
        run_command(*command, env=environment, cwd=relay.directory)

    run_step("tshark")
    run_step("import-ptp4l")
    imported = tomllib.loads(relay.config_path.read_text())
    relay.config = imported | {key: relay.config[key] for key in ("paths", "phase_budget_ns")}
    old_server.terminate()
    old_server.wait()
    relay.start([*server.command_prefix, SYNCTREED])
    run_step("recall")
    relay.wait_for_status(state="locked")
    lock_time_s = time.monotonic()

    # Protocol timers take up to 5 s. Without the recall, the client would return after 45 minutes.
    wait_until(lambda: relay.get_counter("reply_count"), "the client is served", timeout_s=10)
    print(f"served {time.monotonic() - lock_time_s:.1f} s after the lock")
    offset_count = log_path.read_text().count("master offset")
    wait_until(lambda: log_path.read_text().count("master offset") > offset_count, "a new offset")


def test_status_has_the_form_of_o_ran_sync(grandmaster, radio):
    def read_model():
        return radio.query_json("o-ran-sync")["o-ran-sync:sync"]

    radio.start()
    model = read_model()
    assert model["sync-status"] == {
        "sync-state": "FREERUN",
        "supported-reference-types": [{"item": "PTP"}],
    }
    assert model["ptp-status"]["sources"] == [{"local-port-number": 1, "state": "DISABLED"}]

    identity = "0x" + grandmaster.start().get_status()["identity"].replace(".", "")
    status = radio.wait_for_status(state="locked")
    model = read_model()
    assert model["sync-status"]["sync-state"] == model["ptp-status"]["lock-state"] == "LOCKED"
    assert 0 < float(model["sync-status"]["time-error"]) <= status["phase_budget_ns"]
    expected = {"state": "PARENT", "clock-class": 6, "grandmaster-clock-identity": identity}
    assert model["ptp-status"]["sources"][0].items() >= expected.items()

    grandmaster.stop()
    radio.wait_for_status(state="holdover")
    assert read_model()["sync-status"]["sync-state"] == "HOLDOVER"
