"""What the checks take and return. Times are true TAI in nanoseconds; nodes are list indices."""

from dataclasses import dataclass, field
from typing import Collection, NamedTuple, Sequence

SECOND_NS = 1_000_000_000
READ_FAILED, FREE_RUNNING, LOCKED, HOLDOVER = -1, 0, 1, 2
UNBOUNDED = 2**63 - 1
NO_NODE = -1
MAX_SLEW = 100e-6
# A longer interval between two records is an outage, not scheduling delay.
MAX_GAP_NS = SECOND_NS
# Two reads of a node at 16 Hz and random phase are at most this far apart.
SAMPLING_DELAY_NS = SECOND_NS // 8
NEVER = 2**62
CRASH_KINDS = ("down", "power_off")

PROMISES = (
    "monotonic",
    "slew",
    "bound",
    "causality",
    "accuracy",
    "loop",
    "traceability",
    "availability",
    "relock",
    "early_service",
    "reading",
    "log",
    "unexpected_exit",
)


class Node(NamedTuple):
    name: str
    role: str
    parents: Sequence[int] = ()
    lock_required: bool = True
    host_index: int = 0
    port: int = 0


class Span(NamedTuple):
    """Consecutive reads of one node with the same state, parent and grandmaster."""

    first_ns: int
    last_ns: int
    node: int
    state: int
    parent: int
    grandmaster: int
    max_error_ns: int = 0


class Fault(NamedTuple):
    """`kind` is down, power_off, pause, unhealthy, or cut (between `nodes` and `peers`)."""

    start_ns: int
    end_ns: int
    kind: str
    nodes: Sequence[int]
    peers: Sequence[int] = ()


class Excuse(NamedTuple):
    """Failures of `promises` by `nodes` from `start_ns` to `end_ns` are no violations."""

    start_ns: int
    end_ns: int
    nodes: Collection[int]
    promises: Collection[str]


class Service(NamedTuple):
    """Evidence that the relay `node` served a client at or before `time_ns`."""

    time_ns: int
    node: int


class Violation(NamedTuple):
    time_ns: int
    promise: str
    node: int
    detail: str


@dataclass
class History:
    nodes: list[Node]
    spans: list[Span] = field(default_factory=list)
    faults: list[Fault] = field(default_factory=list)
    excuses: list[Excuse] = field(default_factory=list)
    services: list[Service] = field(default_factory=list)
    violations: list[Violation] = field(default_factory=list)
    metrics: dict[str, float] = field(default_factory=dict)
    availability_timeout_s: float = 90

    def list_excused_times(self, promise: str, node: int) -> list[tuple[int, int]]:
        return [
            (start_ns, end_ns)
            for start_ns, end_ns, nodes, promises in self.excuses
            if node in nodes and promise in promises
        ]

    def find_excuse_end(self, time_ns: int, promise: str, node: int) -> int | None:
        """Returns the end of the longest excuse that covers this failure."""
        times_ns = self.list_excused_times(promise, node)
        return max((end for start, end in times_ns if start <= time_ns <= end), default=None)

    def add_metrics(self, **metrics: float) -> None:
        """Keeps the extreme of a metric named max_* or min_*, and the sum of any other."""
        for name, value in metrics.items():
            values = [value, self.metrics[name]] if name in self.metrics else [value]
            extremes = {"max_": max(values), "min_": min(values)}
            self.metrics[name] = extremes.get(name[:4], sum(values))
