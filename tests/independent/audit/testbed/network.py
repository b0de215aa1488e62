"""One network namespace for each host, joined by a bridge in the caller's private namespace."""

import socket
import subprocess
import threading
import time
from contextlib import contextmanager
from pathlib import Path
from typing import Iterator

from .topology import LOAD_ADDRESS, LOAD_NETWORK, SWITCH_ADDRESS, Host

# Lets a bridge forward 01:80:C2:00:00:0E.
GROUP_FORWARD_MASK = 0x4000
# With the sender's buffer, this keeps about 2 ms of cross traffic in the queue.
QUEUE_RATE, CROSS_TRAFFIC_BUFFER_SIZE = "40mbit", 12_000
DISCARD_PORT = 9
# The number of the daemon's interface on each kind of G.8275.1 link.
PEER_INTERFACES = {"ptp4l_ethernet": 1, "ptp4l_grandmaster": 2}


def run_words(text: str, standard_input: str | None = None) -> str:
    return subprocess.check_output(text.split(), text=True, input=standard_input)


def add_link(namespace: str, interface: str, mac_address: str, port: str, bridge: str) -> None:
    run_words(
        f"ip link add name {port} up master {bridge} type veth "
        f"peer name {interface} address {mac_address} netns {namespace}"
    )
    run_words(f"ip -n {namespace} link set {interface} up")


def add_namespace(name: str, address: str, mac_address: str, port: str, bridge: str) -> None:
    run_words(f"ip netns add {name}")
    run_words(f"ip netns exec {name} sysctl -q net.ipv6.conf.default.disable_ipv6=1")
    add_link(name, "eth0", mac_address, port, bridge)
    run_words(f"ip -n {name} -batch -", f"link set lo up\naddress add {address}/24 dev eth0\n")


def create_network(hosts: list[Host]) -> None:
    """The caller must have its own network and mount namespaces."""
    run_words("mount -t tmpfs tmpfs /run")
    run_words("sysctl -q net.ipv6.conf.default.disable_ipv6=1")
    run_words("ip link set lo up")
    run_words("ip link add name switch up address 02:00:00:00:00:fe type bridge")
    run_words(f"ip address add {SWITCH_ADDRESS}/24 dev switch")
    add_namespace("load", LOAD_ADDRESS, "02:00:00:00:00:fd", "port-load", "switch")
    run_words(f"ip -n load route add local {LOAD_NETWORK} dev lo")
    for host in hosts:
        bridge = "switch"
        if host.role in PEER_INTERFACES:
            bridge, number = f"link-{host.index}", PEER_INTERFACES[host.role]
            peer = next(h for h in hosts if h.index in host.parents or host.index in h.parents)
            run_words(f"ip link add {bridge} up type bridge group_fwd_mask {GROUP_FORWARD_MASK}")
            mac_address = peer.format_mac_address(number)
            add_link(peer.name, f"eth{number}", mac_address, f"peer-{host.index}", bridge)
        port = f"port-{host.index}"
        add_namespace(host.name, host.address, host.format_mac_address(), port, bridge)
        run_words(f"ip -n {host.name} route add {LOAD_NETWORK} via {LOAD_ADDRESS}")


def read_packet_counters(host: Host) -> dict[str, int]:
    """Returns the kernel's counts of the host's frames, and of the packets that passed IP."""
    statistics = Path("/sys/class/net/eth0/statistics")
    paths = f"{statistics}/rx_packets {statistics}/tx_packets /proc/net/snmp"
    lines = run_words(f"ip netns exec {host.name} cat {paths}").splitlines()
    counters = dict(zip(lines[2].split(), lines[3].split()))
    return {
        "received_frame_count": int(lines[0]),
        "sent_frame_count": int(lines[1]),
        "received_ip_count": int(counters["InReceives"]),
        "sent_ip_count": int(counters["OutRequests"]),
    }


class Firewall:
    """Drops what the bridge would forward between two sets of hosts."""

    def __init__(self) -> None:
        self.rules: list[str] = []
        self.lock = threading.Lock()

    def install_rules(self) -> None:
        chain = "; ".join(["type filter hook forward priority 0", *self.rules])
        run_words("nft -f -", f"flush ruleset\ntable bridge cuts {{\nchain f {{ {chain}; }}\n}}\n")

    @contextmanager
    def drop_packets(self, senders: list[Host], receivers: list[Host]) -> Iterator[None]:
        sets = [", ".join(host.address for host in hosts) for hosts in (senders, receivers)]
        rule = f"ip saddr {{ {sets[0]} }} ip daddr {{ {sets[1]} }} drop"
        with self.lock:
            self.rules.append(rule)
            self.install_rules()
        yield
        with self.lock:
            self.rules.remove(rule)
            self.install_rules()


def congest_port(host: Host, duration_s: float) -> None:
    """Keeps a one-way queue before everything that `host` receives."""
    device = f"dev port-{host.index} root"
    run_words(f"tc qdisc replace {device} tbf rate {QUEUE_RATE} burst 1600 limit 200000")
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as sender:
        sender.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, CROSS_TRAFFIC_BUFFER_SIZE)
        end_s = time.monotonic() + duration_s
        while time.monotonic() < end_s:
            sender.sendto(bytes(1400), (host.address, DISCARD_PORT))
    run_words(f"tc qdisc delete {device}")
