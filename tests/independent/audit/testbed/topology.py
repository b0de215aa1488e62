"""Generates the hosts of the testbed. A host's index gives its addresses and its clockIdentity."""

import random
import time
from dataclasses import dataclass, field

from .oscillator import Oscillator, generate_oscillator

DEPTH = 8
RADIO_COUNT = 24
PTP4L_COUNT = 4
EDIT_BRANCH_COUNT = 3
PHASE_BUDGET_NS = 100_000
SWITCH_ADDRESS = "10.8.0.254"
LOAD_ADDRESS = "10.8.0.253"
LOAD_NETWORK = "10.9.0.0/16"


@dataclass
class Host:
    """`role` is grandmaster, relay or radio for a daemon.

    For ptp4l, it is ptp4l (a unicast client), ptp4l_ethernet or ptp4l_grandmaster (G.8275.1).
    """

    index: int
    name: str
    role: str
    parents: list[int]
    oscillator: Oscillator
    starts_old: bool = False
    neighbors: list[int] = field(default_factory=list)

    @property
    def address(self) -> str:
        return f"10.8.0.{self.index + 1}"

    @property
    def is_daemon(self) -> bool:
        return not self.role.startswith("ptp4l")

    @property
    def is_below_edit(self) -> bool:
        return self.name.startswith("edit-")

    def format_mac_address(self, interface_index: int = 0) -> str:
        return f"02:00:00:00:{interface_index:02x}:{self.index + 1:02x}"


def generate_hosts(generator: random.Random, is_mixed: bool) -> list[Host]:
    """Returns the daemons first. With `is_mixed`, half of each level starts on the old release."""
    hosts: list[Host] = []

    def add_host(name: str, role: str, parents: list[int], is_old: bool = False) -> int:
        oscillator = generate_oscillator(generator, time.monotonic_ns())
        if role not in ("relay", "radio"):
            oscillator = Oscillator()
        hosts.append(Host(len(hosts), name, role, parents, oscillator, is_old and is_mixed))
        return len(hosts) - 1

    levels: list[list[int]] = []
    for depth in range(DEPTH + 1):
        name, role = (f"relay-{depth}", "relay") if depth else ("gm", "grandmaster")
        above, first_index = levels[-1] if depth else [], len(hosts)
        level = []
        for side, is_old in enumerate(generator.sample((False, True), 2)):
            # The relays of a level list each other, so that loops can form.
            parents = [*generator.sample(above, 2), first_index + 1 - side] if depth else []
            level.append(add_host(f"{name}-{side}", role, parents, is_old))
        levels.append(level)
    relays = [index for level in levels[1:] for index in level]
    for number in range(RADIO_COUNT):
        # The deepest relays get the most radios.
        depth = DEPTH - int((DEPTH - 1) * generator.random() ** 2)
        parents = generator.sample(levels[depth] + levels[depth - 1], 2)
        add_host(f"radio-{number}", "radio", parents, number % 2 == 1)
    radios = [host for host in hosts if host.role == "radio" and not host.starts_old]
    for first, second in zip(radios, radios[1:]):
        first.neighbors.append(second.index)
        second.neighbors.append(first.index)

    # The top of each branch starts with a false declaration, which is corrected during the run.
    for branch in range(EDIT_BRANCH_COUNT):
        top = add_host(f"edit-{branch}-top", "relay", levels[0])
        middle = add_host(f"edit-{branch}-middle", "relay", [top])
        for number in range(2):
            add_host(f"edit-{branch}-radio-{number}", "radio", [middle], number == 1)

    new_relays = [index for index in relays if not hosts[index].starts_old]
    vendor = add_host("ptp4l-grandmaster", "ptp4l_grandmaster", [])
    hosts[new_relays[0]].parents.insert(0, vendor)
    for number in range(PTP4L_COUNT):
        add_host(f"ptp4l-{number}", "ptp4l", generator.sample(new_relays, 2))
    for number, parent in enumerate((generator.choice(new_relays), generator.choice(radios).index)):
        add_host(f"ptp4l-ethernet-{number}", "ptp4l_ethernet", [parent])
    return hosts
