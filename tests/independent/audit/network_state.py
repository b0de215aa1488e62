"""The state of every node and link at one instant of a replayed history."""

import copy

import numpy as np

from .model import CRASH_KINDS, LOCKED, NO_NODE, READ_FAILED, SECOND_NS, Fault, Node, Span

TRACEABILITY_TIMEOUT_NS = 2 * SECOND_NS


class NetworkState:
    """Each array has one element for each node, and a last one that NO_NODE indexes."""

    def __init__(self, nodes: list[Node]) -> None:
        nodes = [*nodes, Node("", "", lock_required=False)]
        self.size = len(nodes)
        self.indices = np.arange(self.size)
        roles = np.array([node.role for node in nodes])
        self.is_grandmaster, self.is_radio = roles == "grandmaster", roles == "radio"
        self.is_lock_required = np.array([node.lock_required for node in nodes])
        self.is_lock_required &= ~self.is_grandmaster
        self.candidates = np.full((max(len(node.parents) for node in nodes), self.size), NO_NODE)
        for index, node in enumerate(nodes):
            self.candidates[: len(node.parents), index] = node.parents
        self.cut_count = np.zeros_like(self.candidates)
        self.stop_count = np.zeros(self.size, int)
        self.unhealthy_count = np.zeros(self.size, int)
        # A lock read before this time may be the one that a killed process left on its page.
        self.inherited_until_ns = np.zeros(self.size, int)
        self.has_locked_since_start = np.zeros(self.size, bool)
        self.has_locked_since_power_on = np.zeros(self.size, bool)
        self.state = np.full(self.size, READ_FAILED)
        self.parent = np.full(self.size, NO_NODE)
        self.grandmaster = np.full(self.size, NO_NODE)
        self.error_ns = np.zeros(self.size, int)
        self.observed_until_ns = np.zeros(self.size, int)
        self.cached_working_paths: np.ndarray | None = None

    def copy_faults(self) -> "NetworkState":
        """Returns a state that keeps the present faults and shares later spans."""
        state = copy.copy(self)
        state.cut_count, state.stop_count = self.cut_count.copy(), self.stop_count.copy()
        state.unhealthy_count = self.unhealthy_count.copy()
        return state

    def apply_span(self, span: Span) -> None:
        self.state[span.node] = span.state
        self.parent[span.node] = span.parent
        self.grandmaster[span.node] = span.grandmaster
        self.error_ns[span.node] = span.max_error_ns
        self.observed_until_ns[span.node] = span.last_ns

    def apply_fault(self, fault: Fault, increment: int) -> None:
        """`increment` is 1 at the start of `fault` and -1 at its end."""
        self.cached_working_paths = None
        nodes = list(fault.nodes)
        if fault.kind == "cut":
            for clients, servers in ((nodes, fault.peers), (list(fault.peers), nodes)):
                is_cut = np.isin(self.candidates[:, clients], servers)
                self.cut_count[:, clients] += increment * is_cut
        elif fault.kind == "unhealthy":
            self.unhealthy_count[nodes] += increment
        else:
            self.stop_count[nodes] += increment
        if fault.kind in CRASH_KINDS and increment > 0:
            self.has_locked_since_start[nodes] = False
            self.has_locked_since_power_on[nodes] &= fault.kind == "down"
            self.inherited_until_ns[nodes] = fault.start_ns + TRACEABILITY_TIMEOUT_NS

    def record_locks(self, now_ns: int) -> None:
        is_own_lock = np.minimum(now_ns, self.observed_until_ns) > self.inherited_until_ns
        is_new = (self.state == LOCKED) & is_own_lock & ~self.has_locked_since_start
        self.has_locked_since_start |= is_new
        self.has_locked_since_power_on |= is_new
        if (is_new & ~self.is_radio).any():
            self.cached_working_paths = None

    def find_healthy_grandmasters(self) -> np.ndarray:
        return self.is_grandmaster & (self.stop_count == 0) & (self.unhealthy_count == 0)

    def find_working_paths(self) -> np.ndarray:
        """Marks the running nodes that can reach a healthy grandmaster through serving relays."""
        has_path = is_healthy = self.find_healthy_grandmasters()
        while self.cached_working_paths is None:
            is_serving = is_healthy | (has_path & self.has_locked_since_start)
            has_server = (is_serving[self.candidates] & (self.cut_count == 0)).any(axis=0)
            extended = has_path | (has_server & (self.stop_count == 0))
            if (extended == has_path).all():
                self.cached_working_paths = has_path
            has_path = extended
        return self.cached_working_paths

    def find_chain_ends(self, has_edge: np.ndarray) -> np.ndarray:
        """Returns each node's root, or a node of the cycle that its chain enters."""
        ancestors = np.where(has_edge, self.parent, self.indices)
        for _ in range(self.size.bit_length()):
            if not has_edge[ancestors].any():
                break
            ancestors = ancestors[ancestors]
        return ancestors

    def find_cycles(self, now_ns: int) -> np.ndarray:
        """Marks the nodes on cycles of edges that were read both before and after `now_ns`."""
        has_edge = (self.parent != NO_NODE) & (self.observed_until_ns >= now_ns)
        ends = self.find_chain_ends(has_edge)
        return np.bincount(ends[has_edge[ends]], minlength=self.size) > 0

    def find_chain_grandmasters(self) -> np.ndarray:
        """Returns the healthy grandmaster at the end of each node's uncut chain, or NO_NODE."""
        has_link = ((self.candidates == self.parent) & (self.cut_count == 0)).any(axis=0)
        ends = self.find_chain_ends((self.parent != NO_NODE) & has_link & (self.stop_count == 0))
        return np.where(self.find_healthy_grandmasters()[ends], ends, NO_NODE)
