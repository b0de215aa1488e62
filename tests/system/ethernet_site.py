"""A network namespace with veth pairs for G.8275.1, and the programs at their far ends."""

import re
import shutil
from pathlib import Path
from subprocess import PIPE

from harness import PHASE_BUDGET_NS, SYNCTREED, run_command, wait_until
from test_ptp4l_network import HOST_SETTINGS, get_ptp4l_version, read_offsets_ns

NON_FORWARDABLE_ADDRESS, FORWARDABLE_ADDRESS = "01:80:c2:00:00:0e", "01:1b:19:00:00:00"
DOC_PATH = "share/doc/linuxptp"


def find_profile_path():
    """Returns linuxptp's own configuration, from its package or its source tree."""
    directory = Path(shutil.which("ptp4l") or "").resolve().parent
    paths = [base / "configs/G.8275.1.cfg" for base in (directory, directory.parent / DOC_PATH)]
    return next(path for path in paths if path.exists())


class EthernetSite:
    """Link N joins the interfaces portN, for synctreed, and peerN."""

    def __init__(self, network, prefix=None):
        self.network = network
        self.prefix = prefix or network.create_loopback_namespace()

    def run_ip(self, *commands):
        run_command(*self.prefix, "ip", "-batch", "-", input="\n".join(commands) + "\n")

    def connect_interfaces(self, name, peer_name):
        self.run_ip(
            f"link add {name} up type veth peer name {peer_name}", f"link set {peer_name} up"
        )

    def add_link(self, index):
        self.connect_interfaces(f"port{index}", f"peer{index}")

    def add_ports(self, daemon, port_count=1, **settings):
        """Creates `port_count` more links, with a serving port of `daemon` on each."""
        ports = daemon.config.setdefault("ethernet_port", [])
        for index in range(len(ports), len(ports) + port_count):
            self.add_link(index)
            ports.append({"interface": f"port{index}", "role": "server", **settings})

    def start_daemon(self, daemon):
        return daemon.start([*self.prefix, SYNCTREED])

    def start_ptp4l(self, name, *options, settings="domainNumber 24\n"):
        """Runs ptp4l with its own profile. In the user namespace, it cannot adjust the clock.

        The profile of linuxptp 3.1 has no domainNumber.
        """
        base_path = self.network.directory / name
        if get_ptp4l_version() >= (4, 0):
            settings += f"uds_ro_address {base_path}-ro.sock\n"
        base_path.with_suffix(".cfg").write_text(
            f"{find_profile_path().read_text()}{HOST_SETTINGS}"
            f"uds_address {base_path}.sock\n{settings}"
        )
        with base_path.with_suffix(".log").open("w") as log:
            command = ["ptp4l", "-mqf", base_path.with_suffix(".cfg"), *options]
            self.network.start_process(*self.prefix, *command, stdout=log)
        return Ptp4l(self.prefix, base_path)

    def start_capture(self, interface, *fields):
        return Capture(self.network, self.prefix, interface, fields)


class Ptp4l:
    def __init__(self, prefix, base_path):
        self.prefix = prefix
        self.base_path = base_path

    def query_data_set(self, name):
        sockets = ["-s", f"{self.base_path}.sock", "-i", f"{self.base_path}.pmc"]
        output = run_command(*self.prefix, "pmc", "-u", "-b0", "-d24", *sockets, f"GET {name}")
        return dict(re.findall(r"^\t\t(\S+) +(\S+)$", output.stdout, re.MULTILINE))

    def wait_for_class(self, clock_class):
        wait_until(
            lambda: self.query_data_set("PARENT_DATA_SET").get("gm.ClockClass") == str(clock_class),
            f"ptp4l follows class {clock_class}",
        )

    def read_offsets_ns(self):
        return read_offsets_ns(self.base_path.with_suffix(".log"))

    def wait_for_offset(self, start_index=None):
        """Waits for a measurement within the phase budget; by default, for a new one."""
        if start_index is None:
            start_index = len(self.read_offsets_ns())
        wait_until(
            lambda: any(abs(ns) < PHASE_BUDGET_NS for ns in self.read_offsets_ns()[start_index:]),
            f"{self.base_path.name} measures an offset within the phase budget",
        )


class Capture:
    """Decodes the PTP frames of one interface with tshark."""

    def __init__(self, network, prefix, interface, fields):
        self.fields = fields
        self.path = network.directory / f"{interface}.tsv"
        command = ["dumpcap", "-q", "-i", interface, "-f", "ether proto 0x88f7", "-w", "-"]
        dumpcap = network.start_process(*prefix, *command, stdout=PIPE, stderr=PIPE)
        assert any(line.startswith("File:") for line in dumpcap.stderr), "dumpcap did not start"
        with self.path.open("w") as output:
            command = ["tshark", "-n", "-l", "-r", "-", "-Tfields", *(f"-e{f}" for f in fields)]
            network.start_process(*command, stdin=dumpcap.stdout, stdout=output)

    def read_frames(self):
        """Returns each frame's fields, without the prefix "ptp.v2."."""
        names = [field.removeprefix("ptp.v2.") for field in self.fields]
        lines = self.path.read_text().split("\n")[:-1]
        return [dict(zip(names, line.split("\t"), strict=True)) for line in lines]
