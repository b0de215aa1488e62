"""`synctree-lab run --hosts`, with several hosts on this machine."""

import os
import shutil
import signal
import socket
import struct
import subprocess
import time

import pytest

from harness import BUILD_DIRECTORY, SYNCTREE_LAB, run_command, wait_until
from lab_commands import read_report, read_trace, run_lab
from live_scenario import make_event, reserve_endpoints, write_scenario


class MultiHostRun:
    def __init__(self, network, output_directory, host_count, **scenario_keys):
        output_directory.mkdir(exist_ok=True)
        self.network = network
        self.output_directory = output_directory
        self.scenario = write_scenario(output_directory, **scenario_keys)
        self.endpoints = reserve_endpoints(host_count)
        self.processes = {}
        self.command_prefix = []

    def start_host(self, index, *arguments, program=SYNCTREE_LAB):
        hosts = ",".join(f"{address}:{port}" for address, port in self.endpoints)
        self.processes[index] = self.network.start_process(
            *self.command_prefix,
            *(program, "run", self.scenario, "--output", self.output_directory),
            *("--hosts", hosts, "--host-index", index, *arguments),
            stderr=subprocess.PIPE,
        )

    def start_hosts(self, *arguments, last_host_arguments=()):
        self.start_host(len(self.endpoints) - 1, *arguments, *last_host_arguments)
        for index in range(len(self.endpoints) - 1):
            self.start_host(index, *arguments)
        return self

    def wait_for_start(self):
        for process in self.processes.values():
            assert "Run directory" in process.stderr.readline()
            assert "0 s of" in process.stderr.readline()

    def wait_for_exit(self, expected_status):
        """Returns each host's standard error."""
        errors = [process.communicate(timeout=120)[1] for process in self.processes.values()]
        statuses = [process.returncode for process in self.processes.values()]
        assert statuses == [expected_status] * len(statuses), errors
        return errors

    def read_report(self):
        return read_report(self.output_directory)


def test_hosts_and_clock_skew_change_no_verdict_or_error(network, tmp_path):
    events = [
        make_event(16, "crash", "radio-7", duration_s=1, power_cycle=True),
        make_event(20, "crash", "relay-0"),
    ]
    keys = dict(duration_s=30, warmup_s=15, event=events, max_radio_processes=1)
    runs = {
        "one": MultiHostRun(network, tmp_path / "one", 1, **keys).start_hosts(),
        "four": MultiHostRun(network, tmp_path / "four", 4, **keys).start_hosts("--trace", "*"),
        "skewed": MultiHostRun(network, tmp_path / "skewed", 4, **keys).start_hosts(
            last_host_arguments=("--clock-skew-ms", 5)
        ),
    }
    for run in runs.values():
        run.wait_for_exit(0)
    reports = {name: run.read_report() for name, run in runs.items()}
    for name in ("four", "skewed"):
        report = reports[name]
        assert report["all_locked_s"] < 15, name
        assert report["max_abs_error_ns"] < reports["one"]["max_abs_error_ns"] + 150, name
        assert report["max_parent_changes"] >= 1, name
        assert report["lab"]["crossing_packets_per_s"] > 100, name
        assert report["lab"]["sample_rate_hz"] >= 16, name
        assert sum(host["radio_count"] + host["server_count"] for host in report["hosts"]) == 12
    assert reports["four"]["lab"]["max_clock_skew_s"] < 0.003
    assert reports["skewed"]["lab"]["max_clock_skew_s"] > 0.003
    trace = read_trace(tmp_path / "four")
    assert len({row.node for row in trace}) == 12
    assert {row.parent for row in trace if row.time_s > 29 and "radio" in row.node} == {"relay-1"}
    assert trace == sorted(trace, key=lambda row: row.time_s)


def test_control_fails_on_every_host(network, tmp_path):
    run = MultiHostRun(network, tmp_path, 4, duration_s=15, asymmetry_ns=3000).start_hosts()
    run.wait_for_exit(1)
    assert run.read_report()["violations"]["bound"] > 0


def test_missing_host_voids_the_run(network, tmp_path):
    run = MultiHostRun(network, tmp_path, 3)
    for index in (0, 1):
        run.start_host(index, "--host-timeout-s", 3)
    run.wait_for_exit(3)
    assert "host 2 (127.0.42.3:" in run.read_report()["void_reason"]


@pytest.mark.parametrize(
    "lost_index, signal_number, cause",
    [(2, signal.SIGKILL, "closed"), (0, signal.SIGTERM, "closed"), (1, signal.SIGSTOP, "silent")],
)
def test_lost_host_voids_the_run(network, tmp_path, lost_index, signal_number, cause):
    run = MultiHostRun(network, tmp_path, 3).start_hosts()
    run.wait_for_start()
    lost_process = run.processes.pop(lost_index)
    lost_process.send_signal(signal_number)
    for errors in run.wait_for_exit(3):
        assert f"host {lost_index} (" in errors and cause in errors
    lost_process.kill()
    if lost_index != 0:
        assert run.read_report()["verdict"] == "void"


def test_stalled_host_voids_the_run(network, tmp_path):
    run = MultiHostRun(network, tmp_path, 2, duration_s=8).start_hosts()
    run.wait_for_start()
    time.sleep(3)
    run.processes[1].send_signal(signal.SIGSTOP)
    time.sleep(2)
    run.processes[1].send_signal(signal.SIGCONT)
    run.wait_for_exit(3)
    first_host, stalled_host = run.read_report()["hosts"]
    assert "from another host took" in first_host["void_reason"]
    assert "sampling fell" in stalled_host["void_reason"]


def drop_crossing_packets(command_prefix, condition=""):
    rule = f"ip daddr 127.0.42.0/24 {condition} drop"
    chain = f"chain rules {{ type filter hook input priority 0; {rule}; }}"
    run_command(*command_prefix, "nft", f"table ip test {{ {chain}; }}")


def test_lost_datagrams_are_sent_again(network, tmp_path):
    run = MultiHostRun(network, tmp_path, 2, duration_s=12, radio_rate_hz=64)
    run.command_prefix = network.create_loopback_namespace()
    drop_crossing_packets(run.command_prefix, "ip protocol udp numgen inc mod 10 0")
    run.start_hosts().wait_for_exit(0)
    metrics = run.read_report()["lab"]
    assert metrics["retransmission_count"] > 100
    assert metrics["crossing_lost_ratio"] < 0.005


def test_lasting_loss_voids_the_run_although_statuses_arrive(network, tmp_path):
    run = MultiHostRun(network, tmp_path, 2, duration_s=12)
    run.command_prefix = network.create_loopback_namespace()
    drop_crossing_packets(run.command_prefix, "udp length > 200")
    run.start_hosts().wait_for_exit(3)
    assert "were lost" in run.read_report()["void_reason"]


def test_partition_that_outlasts_the_scenario_voids_the_run(network, tmp_path):
    run = MultiHostRun(network, tmp_path, 2, duration_s=8)
    run.command_prefix = network.create_loopback_namespace()
    run.start_hosts().wait_for_start()
    time.sleep(5)
    drop_crossing_packets(run.command_prefix)
    time.sleep(4)
    run_command(*run.command_prefix, *"nft delete table ip test".split())
    run.wait_for_exit(3)
    first_host, second_host = run.read_report()["hosts"]
    assert "from another host took" in first_host["void_reason"]
    assert "from another host took" in second_host["void_reason"]


def test_large_clock_skew_voids_the_run(network, tmp_path):
    run = MultiHostRun(network, tmp_path, 2, duration_s=6)
    run.start_hosts(last_host_arguments=("--clock-skew-ms", 50)).wait_for_exit(3)
    assert "ms from that of another host" in run.read_report()["void_reason"]


@pytest.mark.parametrize(
    "arguments, message",
    [(("--seed", 2), "a different scenario"), (("--trace", "*"), "other --hosts, --trace")],
)
def test_hosts_refuse_different_input(network, tmp_path, arguments, message):
    run = MultiHostRun(network, tmp_path, 3).start_hosts(last_host_arguments=arguments)
    assert all(message in errors for errors in run.wait_for_exit(2))


def test_hosts_refuse_a_different_build(network, tmp_path):
    for directory in ("bin", "lib/synctree"):
        shutil.copytree(BUILD_DIRECTORY / directory, tmp_path / directory, copy_function=os.symlink)
    for name in ("synctree-lab", "synctreed"):
        (tmp_path / "bin" / name).unlink()
        shutil.copy(BUILD_DIRECTORY / "bin" / name, tmp_path / "bin")
    with (tmp_path / "bin/synctreed").open("ab") as file:
        file.write(b"\0")
    run = MultiHostRun(network, tmp_path, 2)
    run.start_host(0)
    run.start_host(1, program=tmp_path / "bin/synctree-lab")
    assert all("a different build" in errors for errors in run.wait_for_exit(2))


def list_listening_addresses(pid):
    lines = run_command("ss", "-Hlnptu").stdout.splitlines()
    return [line.split()[4] for line in lines if f"pid={pid}," in line]


def test_host_listens_only_on_its_entry_and_ignores_strangers(network, tmp_path):
    run = MultiHostRun(network, tmp_path, 2, duration_s=3)
    run.start_host(0)
    pid = run.processes[0].pid
    address, port = run.endpoints[0]
    wait_until(lambda: list_listening_addresses(pid) == [f"{address}:{port}"], "host 0 listens")
    with socket.create_connection((address, port)), socket.create_connection(
        (address, port)
    ) as stranger:
        stranger.sendall(b"GET / HTTP/1.1\r\n\r\n")
        # Comments, line ends and the file's name are no difference.
        text = "# A copy.\n" + run.scenario.read_text()
        run.scenario = tmp_path / "copy.toml"
        run.scenario.write_bytes(text.replace("\n", "\r\n").encode())
        run.start_host(1)
        run.wait_for_start()
    # The nodes' loopback network has the rest.
    addresses = set(list_listening_addresses(pid)) - {f"{address}:{port}"}
    assert all(address.endswith((":25998", ":25999")) for address in addresses)
    with pytest.raises(ConnectionRefusedError):
        socket.create_connection((address, port))
    # A status from the future would end the run at once, if it were from the entry of a host.
    with socket.socket(type=socket.SOCK_DGRAM) as stranger:
        for size in range(100):
            stranger.sendto(
                (struct.pack("IIqq", 3, 1, 10**6 + size, 10**12) + bytes(100))[:size],
                (address, port),
            )
    run.wait_for_exit(0)


@pytest.mark.parametrize(
    "hosts, index, message",
    [
        ("127.0.0.1", 0, "must be ADDRESS:PORT"),
        ("127.0.0.1:70000", 0, "must be ADDRESS:PORT"),
        ("::1:7000", 0, "in brackets"),
        ("127.0.0.1:7000,", 0, "must be ADDRESS:PORT"),
        ("0.0.0.0:7000", 0, "not a wildcard"),
        ("127.0.0.1:7000, 127.0.0.1:7000", 0, "twice"),
        ("127.0.0.1:7000,[::1]:7000", 0, "mixes IPv4 and IPv6"),
        ("127.0.0.1:7000", 1, "--host-index must be below"),
    ],
)
def test_bad_host_list_is_bad_input(tmp_path, hosts, index, message):
    options = ("--hosts", hosts, "--host-index", index)
    result = run_lab("run", write_scenario(tmp_path), tmp_path, *options, expected_status=2)
    assert message in result.stderr


def test_occupied_udp_port_is_bad_input(network, tmp_path):
    run = MultiHostRun(network, tmp_path, 2)
    with socket.socket(type=socket.SOCK_DGRAM) as other_program:
        other_program.bind(run.endpoints[0])
        assert "with UDP" in run.start_hosts().wait_for_exit(2)[1]


def test_occupied_port_is_bad_input(network, tmp_path):
    run = MultiHostRun(network, tmp_path, 2)
    with socket.create_server(run.endpoints[0]):
        run.start_host(0)
        assert "cannot listen on" in run.wait_for_exit(2)[0]
