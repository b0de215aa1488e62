"""Generates a network of daemons on several hosts, and a schedule of process faults."""

import itertools
import json
import random
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple, Sequence

from .model import Node

FORMAT_VERSION = 1
# The clockIdentity of node 0, in the locally administered range.
FIRST_IDENTITY = 0x0200_0000_0000_0000
READER_PORT_COUNT = 3
GRANDMASTER_COUNT = 2
# Both grandmasters run on host 0, and each relay needs two parents on two other relay hosts.
MIN_HOST_COUNT = 4
# A stale state file is from before the first fault. A foreign one is that of another node.
DISK_STATES = ("kept", "empty", "corrupt", "stale", "foreign")
# The role, the action and the share of that role's nodes, in the order of the schedule.
FAULT_CYCLE = (
    ("grandmaster", "kill", 0.5),
    ("relay", "pause", 0.1),
    ("relay", "kill", 0.1),
    ("radio", "kill", 0.05),
    ("grandmaster", "pause", 0.5),
    ("radio", "pause", 0.05),
    ("relay", "kill", 0.3),
    ("grandmaster", "kill", 1.0),
)


class Step(NamedTuple):
    """`action` is kill, start, pause or resume. `disk` is one of DISK_STATES."""

    at_s: float
    action: str
    node: int
    disk: str = "kept"


@dataclass
class Deployment:
    addresses: list[str]
    first_port: int
    phase_budget_ns: int
    duration_s: float
    nodes: list[Node]
    steps: list[Step]

    def list_host_nodes(self, host_index: int) -> list[int]:
        return [index for index, node in enumerate(self.nodes) if node.host_index == host_index]


def save_deployment(deployment: Deployment, path: Path) -> None:
    path.write_text(json.dumps({"version": FORMAT_VERSION, **vars(deployment)}))


def load_deployment(path: Path) -> Deployment:
    members = json.loads(path.read_text())
    if (version := members.pop("version", None)) != FORMAT_VERSION:
        raise ValueError(f"{path} has version {version}, expected {FORMAT_VERSION}")
    members["nodes"] = [Node(*node) for node in members["nodes"]]
    members["steps"] = [Step(*step) for step in members["steps"]]
    return Deployment(**members)


class TopologyBuilder:
    def __init__(self, host_count: int, first_port: int, generator: random.Random) -> None:
        if host_count < MIN_HOST_COUNT:
            raise ValueError(f"host_count is {host_count}, expected at least {MIN_HOST_COUNT}")
        self.generator = generator
        self.nodes: list[Node] = []
        self.ports = [itertools.count(first_port + READER_PORT_COUNT, 2) for _ in range(host_count)]
        self.host_indices = itertools.cycle(range(1, host_count))
        for index in range(GRANDMASTER_COUNT):
            self.nodes.append(Node(f"gm-{index}", "grandmaster", port=next(self.ports[0])))

    def add_client(self, name: str, role: str, candidates: Sequence[int]) -> int:
        """Gives the node two parents on other hosts. Earlier `candidates` get more clients."""
        host_index = next(self.host_indices)
        excluded_hosts = {host_index}
        parents: list[int] = []
        while len(parents) < 2:
            parent = candidates[int(len(candidates) * self.generator.random() ** 1.5)]
            if parent not in parents and self.nodes[parent].host_index not in excluded_hosts:
                parents.append(parent)
                excluded_hosts |= {self.nodes[parent].host_index} - {0}
        port = next(self.ports[host_index])
        self.nodes.append(Node(name, role, parents, host_index=host_index, port=port))
        return len(self.nodes) - 1

    def add_relays(self, relay_count: int, depth: int) -> None:
        """Adds levels of equal size. Pairs in a level list each other, so that loops can form."""
        if relay_count < 3 * depth:
            raise ValueError(f"relay_count is {relay_count}, expected at least 3 * depth")
        level = list(range(GRANDMASTER_COUNT))
        for level_index in range(depth):
            size = (relay_count + level_index) // depth
            names = [f"relay-{level_index + 1}-{index}" for index in range(size)]
            level = [self.add_client(name, "relay", level) for name in names]
            for pair in zip(level[::2], level[1::2]):
                for index, sibling in (pair, pair[::-1]):
                    node = self.nodes[index]
                    self.nodes[index] = node._replace(parents=[*node.parents, sibling])

    def add_radios(self, radio_count: int) -> None:
        """Gives the deepest relays the most radios, and each radio two relays of similar depth."""
        relays = range(len(self.nodes) - 1, GRANDMASTER_COUNT - 1, -1)
        group_size = min(8, len(relays))
        for index in range(radio_count):
            offset = int((len(relays) - group_size + 1) * self.generator.random() ** 1.5)
            self.add_client(f"radio-{index}", "radio", relays[offset : offset + group_size])


def generate_steps(nodes: list[Node], times_s: range, generator: random.Random) -> list[Step]:
    """Starts one fault at each of `times_s`. It may overlap the next one."""
    steps = []
    recovery_s = [0.0] * len(nodes)
    for at_s, (role, action, share) in zip(times_s, itertools.cycle(FAULT_CYCLE)):
        indices = [index for index, node in enumerate(nodes) if node.role == role]
        for index in generator.sample(indices, max(1, round(share * len(indices)))):
            start_s = max(at_s, recovery_s[index] + 0.1)
            # A grandmaster's outage outlasts its lease. Other nodes may restart within theirs.
            min_duration_s = 3 if role == "grandmaster" else 0.1
            recovery_s[index] = start_s + min_duration_s + generator.uniform(0, 1.2 * times_s.step)
            disk = generator.choice(DISK_STATES)
            undo_action = "start" if action == "kill" else "resume"
            steps.append(Step(start_s, action, index))
            steps.append(Step(recovery_s[index], undo_action, index, disk))
    return sorted(steps)
