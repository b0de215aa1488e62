"""What the launcher knows of a run. Its times are true TAI: CLOCK_REALTIME plus 37 s."""

import json
import time
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, NamedTuple

from ..model import Fault
from ..true_time import UTC_OFFSET_NS
from .oscillator import Oscillator
from .topology import Host

CLOCK_REALTIME_COARSE, CLOCK_MONOTONIC_COARSE = 5, 6


class Event(NamedTuple):
    """`value` is an exit status, a reported state, or 1 for the start of an old daemon."""

    time_ns: int
    kind: str
    node: int = 0
    value: int = 0


@dataclass
class Manifest:
    # True time minus CLOCK_MONOTONIC.
    clock_offset_ns: int
    faults: list[Fault] = field(default_factory=list)
    events: list[Event] = field(default_factory=list)
    packet_counters: list[dict[str, int]] = field(default_factory=list)

    def list_events(self, kind: str) -> list[Event]:
        return [event for event in self.events if event.kind == kind]


def read_true_time_ns() -> int:
    return time.time_ns() + UTC_OFFSET_NS


def read_clock_offset_ns() -> int:
    """The coarse clocks advance together, so their difference within one tick is exact."""
    clocks = CLOCK_MONOTONIC_COARSE, CLOCK_REALTIME_COARSE, CLOCK_MONOTONIC_COARSE
    while True:
        before_ns, real_ns, after_ns = map(time.clock_gettime_ns, clocks)
        if before_ns == after_ns:
            return real_ns - before_ns + UTC_OFFSET_NS


def load_hosts(rows: list[dict[str, Any]]) -> list[Host]:
    return [Host(oscillator=Oscillator(*row.pop("oscillator")), **row) for row in rows]


def load_manifest(path: Path) -> Manifest:
    members = json.loads(path.read_text())
    members["faults"] = [Fault(*fault) for fault in members["faults"]]
    members["events"] = [Event(*event) for event in members["events"]]
    return Manifest(**members)
