"""Starts and stops the programs of the testbed, and notes each event in the manifest."""

import os
import subprocess
import sys
import time
import urllib.request
from dataclasses import dataclass, field
from ipaddress import IPv6Address
from pathlib import Path

from .fleet import Fleet
from .manifest import Event, Manifest, read_true_time_ns
from .topology import LOAD_NETWORK, Host

LOAD_CLIENT_COUNT = 600
PTP4L_SETTINGS = """[global]
dataset_comparison G.8275.x
free_running 1
freq_est_interval 0
time_stamping software
tx_timestamp_timeout 1000
summary_interval -4
logSyncInterval -4
logMinDelayReqInterval -4
"""
ETHERNET_SETTINGS = """domainNumber 24
network_transport L2
ptp_dst_mac 01:80:C2:00:00:0E
logAnnounceInterval -3
"""
GRANDMASTER_SETTINGS = """masterOnly 1
clockClass 6
clockAccuracy 0x21
clockIdentity 020000.0000.{index:06x}
"""
# A server that has lost its disk cannot recall its clients, so they return at their renewal.
UNICAST_SETTINGS = """slaveOnly 1
domainNumber 44
hybrid_e2e 1
inhibit_multicast_service 1
logAnnounceInterval 0
unicast_req_duration 20
[unicast_master_table]
table_id 1
{parents}[eth0]
unicast_master_table 1
"""
CAPTURE_FILTER = (
    f"inbound and (ether proto 0x88f7 or (udp portrange 319-320 and not net {LOAD_NETWORK}))"
)


@dataclass
class Processes:
    fleet: Fleet
    manifest: Manifest
    old_daemon_path: Path | None
    ptp4l_paths: list[Path]
    daemons: dict[int, "subprocess.Popen[bytes]"] = field(default_factory=dict)

    @property
    def oscillator_library(self) -> Path:
        return self.fleet.program_directory / "../test-bin/libaudit_oscillator.so"

    def add_event(self, kind: str, node: int = 0, value: int = 0) -> None:
        self.manifest.events.append(Event(read_true_time_ns(), kind, node, value))

    def start_program(self, name: str, *command: object) -> "subprocess.Popen[bytes]":
        with (self.fleet.directory / f"{name}.log").open("a") as log:
            return subprocess.Popen(list(map(str, command)), stdout=log, stderr=log)

    def start_daemon(self, host: Host, is_old: bool) -> None:
        path = self.old_daemon_path if is_old else self.fleet.program_directory / "synctreed"
        command: list[object] = ["ip", "netns", "exec", host.name, "env"]
        if host.role != "grandmaster":
            parameters = " ".join(map(repr, host.oscillator))
            command += [f"LD_PRELOAD={self.oscillator_library}", f"AUDIT_OSCILLATOR={parameters}"]
        command += [path, "--config", self.fleet.get_config_path(host)]
        self.add_event("start", host.index, is_old)
        self.daemons[host.index] = self.start_program(host.name, *command)

    def note_unexpected_exit(self, host: Host) -> None:
        if (status := self.daemons[host.index].poll()) is not None:
            self.add_event("exit", host.index, status)

    def run_control(self, host: Host, *arguments: str) -> None:
        command = [self.fleet.program_directory / "synctreectl", "--config"]
        self.start_program("control", *command, self.fleet.get_config_path(host), *arguments).wait()

    def start_ptp4l(self, host: Host) -> None:
        parents = "".join(f"UDPv4 {self.fleet.hosts[index].address}\n" for index in host.parents)
        profile = {
            "ptp4l": UNICAST_SETTINGS,
            "ptp4l_ethernet": f"{ETHERNET_SETTINGS}slaveOnly 1\n[eth0]\n",
            "ptp4l_grandmaster": f"{ETHERNET_SETTINGS}{GRANDMASTER_SETTINGS}[eth0]\n",
        }[host.role].format(parents=parents, index=host.index)
        config_path = self.fleet.directory / f"{host.name}.conf"
        socket_line = f"uds_address /run/{host.name}.sock\n"
        config_path.write_text(PTP4L_SETTINGS + socket_line + profile)
        path = self.ptp4l_paths[host.index % len(self.ptp4l_paths)]
        command = "ip", "netns", "exec", host.name, path, "-mqf", config_path
        self.daemons[host.index] = self.start_program(host.name, *command)

    def start_capture(self) -> "subprocess.Popen[bytes]":
        """Captures each PTP message as it enters a bridge, so before any cut or queue."""
        path = self.fleet.directory / "capture.pcapng"
        options = ["-q", "-i", "any", "-B", "64", "-f", CAPTURE_FILTER, "-w", path]
        process = self.start_program("capture", "dumpcap", *options)
        while not path.exists():
            if process.poll() is not None:
                raise ChildProcessError(f"dumpcap exited with {process.returncode}")
            time.sleep(0.05)
        return process

    def start_page_recorder(self) -> "subprocess.Popen[bytes]":
        variables = (
            f"LD_PRELOAD={self.oscillator_library}",
            f"PYTHONPATH={os.pathsep.join(sys.path)}",
        )
        library_path = self.fleet.program_directory / "../lib/libsynctree.so"
        command = [sys.executable, "-m", "audit.testbed.page_recorder"]
        return self.start_program(
            "page_recorder", "env", *variables, *command, self.fleet.directory, library_path
        )

    def run_load(self, server: Host, duration_s: int, protocol: str) -> None:
        command: list[object] = ["ip", "netns", "exec", "load"]
        command += [self.fleet.program_directory / "synctree-load", "--server", server.address]
        command += ["--first-address", "10.9.0.1", "--clients", LOAD_CLIENT_COUNT, "--threads", 1]
        command += ["--protocol", protocol, "--warmup-s", 2, "--duration-s", duration_s]
        self.add_event("load", server.index)
        self.start_program("load", *command).wait()

    def record_reports(self, server: Host) -> None:
        """Notes each client's reported state, at the time when the server says that it arrived."""
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        request_ns = read_true_time_ns()
        try:
            table = opener.open(f"http://{server.address}:9319/reports", timeout=0.2).read()
        except OSError:  # The server is stopped, or of a release without reports.
            return
        indices = {host.address: host.index for host in self.fleet.hosts}
        offset = table.index(b"\n") + 1
        while offset < len(table):
            address = str(IPv6Address(table[offset : offset + 16]).ipv4_mapped)
            age_ms, size = int.from_bytes(table[offset + 16 : offset + 20]), table[offset + 20]
            section = table[offset + 21 : offset + 21 + size]
            if address in indices and section[1] == 0:
                event = Event(request_ns - age_ms * 10**6, "report", indices[address], section[7])
                self.manifest.events.append(event)
            offset += 21 + size
