#!/usr/bin/python3
"""Runs a scenario on hosts in network namespaces, joined by an impaired user-space tunnel."""

import argparse
import collections
import ctypes
import fcntl
import heapq
import json
import math
import os
import random
import select
import struct
import subprocess
import time
from pathlib import Path

CLONE_NEWNET = 0x40000000
TUNSETIFF = 0x400454CA
IFF_TUN_NO_PI = 0x1001
NETWORK_PREFIX = "192.0.2."
DESTINATION_OCTET_OFFSET = 19


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, epilog="Run it under `unshare --map-root-user`."
    )
    parser.add_argument("lab", type=Path, help="the path of synctree-lab")
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--scenario", default=Path(__file__).with_name("crossing.toml"))
    parser.add_argument("--host-count", type=int, default=2)
    parser.add_argument("--mtu", default="60000")
    parser.add_argument("--delay-ms", type=float, default=1, help="one way")
    parser.add_argument("--jitter-ms", type=float, default=0, help="reorders packets")
    parser.add_argument("--loss", type=float, default=0, help="for each 1,500 bytes")
    parser.add_argument("--stall-ms", type=float, default=0, help="the longest stall")
    parser.add_argument("--stalls-per-s", type=float, default=5)
    parser.add_argument("--rate-mbit-s", type=float, default=math.inf, help="of each path")
    parser.add_argument("--datagrams-per-s", type=float, default=math.inf, help="of each path")
    parser.add_argument("--queue-length", type=int, default=256, help="of each path, in packets")
    return parser.parse_args()


class PathQueue:
    """A tail-drop queue with a rate limit, from one host to another."""

    def __init__(self, arguments: argparse.Namespace) -> None:
        self.arguments = arguments
        self.departure_times: collections.deque[float] = collections.deque()

    def add_packet(self, size: int) -> float | None:
        """Returns the packet's departure time, or None if the queue is full."""
        now = time.monotonic()
        while self.departure_times and self.departure_times[0] <= now:
            self.departure_times.popleft()
        if len(self.departure_times) >= self.arguments.queue_length:
            return None
        service_s = max(
            size * 8e-6 / self.arguments.rate_mbit_s, 1 / self.arguments.datagrams_per_s
        )
        start_time = self.departure_times[-1] if self.departure_times else now
        self.departure_times.append(start_time + service_s)
        return self.departure_times[-1]


def start_host(arguments: argparse.Namespace, index: int) -> tuple[int, subprocess.Popen[bytes]]:
    """Enters a new network namespace. Returns its tunnel descriptor and its host."""
    if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNET) != 0:
        raise OSError(ctypes.get_errno(), "cannot create a network namespace")
    tunnel = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(tunnel, TUNSETIFF, struct.pack("16sH22x", b"tunnel", IFF_TUN_NO_PI))
    commands = f"link set lo up\nlink set tunnel up mtu {arguments.mtu} txqueuelen 10000\n"
    commands += f"address add {NETWORK_PREFIX}{index + 1}/24 dev tunnel\n"
    subprocess.run(["ip", "-batch", "-"], input=commands, text=True, check=True)
    hosts = ",".join(f"{NETWORK_PREFIX}{host + 1}:7000" for host in range(arguments.host_count))
    command = [arguments.lab, "run", arguments.scenario, "--output", arguments.output_directory]
    command += ["--quiet", "--hosts", hosts, "--host-index", str(index)]
    return tunnel, subprocess.Popen(command, stdout=subprocess.DEVNULL)


def forward_packets(
    arguments: argparse.Namespace, tunnels: list[int], host: subprocess.Popen[bytes]
) -> None:
    queue: list[tuple[float, int, bytes]] = []
    paths = {(source, target): PathQueue(arguments) for source in tunnels for target in tunnels}
    stall_time = time.monotonic()
    while host.poll() is None:
        if arguments.stall_ms > 0 and time.monotonic() > stall_time:
            time.sleep(random.uniform(0, arguments.stall_ms) / 1e3)
            stall_time = time.monotonic() + random.expovariate(arguments.stalls_per_s)
        while queue and queue[0][0] <= time.monotonic():
            os.write(*heapq.heappop(queue)[1:])
        timeout_s = max(queue[0][0] - time.monotonic(), 0) if queue else 0.1
        for tunnel in select.select(tunnels, [], [], timeout_s)[0]:
            packet = os.read(tunnel, 1 << 16)
            index = packet[DESTINATION_OCTET_OFFSET] - 1
            if packet[0] >> 4 != 4 or index not in range(len(tunnels)):
                continue
            departure_time = paths[tunnel, tunnels[index]].add_packet(len(packet))
            delivery_ratio = (1 - arguments.loss) ** (len(packet) // 1500 + 1)
            if departure_time is not None and random.random() < delivery_ratio:
                delay_s = (arguments.delay_ms + random.uniform(0, arguments.jitter_ms)) / 1e3
                heapq.heappush(queue, (departure_time + delay_s, tunnels[index], packet))


def main() -> None:
    arguments = parse_arguments()
    tunnels, hosts = zip(*(start_host(arguments, index) for index in range(arguments.host_count)))
    forward_packets(arguments, list(tunnels), hosts[0])
    for host in hosts:
        host.wait()
    report = json.loads((arguments.output_directory / "report.json").read_text())
    keys = ("verdict", "void_reason", "locked_ratio", "exchange_ratio")
    print(json.dumps({key: report[key] for key in keys} | report["lab"]))


if __name__ == "__main__":
    main()
