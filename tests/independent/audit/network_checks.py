"""Checks the promises that concern several nodes, by replaying a history in short steps."""

from collections import defaultdict, deque

import numpy as np

from .model import LOCKED, MAX_GAP_NS, MAX_SLEW, NEVER, NO_NODE, SAMPLING_DELAY_NS, SECOND_NS
from .model import CRASH_KINDS, Fault, History, Service, Violation
from .network_state import TRACEABILITY_TIMEOUT_NS, NetworkState

STEP_NS = SECOND_NS // 32
RELOCK_TIMEOUT_NS = 30 * SECOND_NS
LASTING_LOCK_NS = 10 * SECOND_NS


class Replay:
    def __init__(self, history: History) -> None:
        self.history = history
        self.network = NetworkState(history.nodes)
        size = self.network.size
        # When each node's chain last ended at the grandmaster that the node published then.
        self.traceable_ns = np.zeros(size, int)
        # For each grandmaster, when each node's chain last ended there.
        self.chain_end_ns = {
            grandmaster: np.zeros(size, int)
            for grandmaster in np.flatnonzero(self.network.is_grandmaster)
        }
        self.states_before_events: deque[tuple[int, NetworkState]] = deque()
        self.suspect_since_ns = np.full(size, NEVER)
        self.waiting_since_ns = np.full(size, NEVER)
        self.excuse_end_ns = np.zeros(size, int)
        self.locked_since_ns = np.full(size, NEVER)
        self.slew_allowance_ns = np.zeros(size)
        self.is_first_lock = np.ones(size, bool)
        self.reported_ns: dict[str, np.ndarray] = defaultdict(lambda: np.zeros(size, int))

    def report_failures(self, promise: str, is_failing: np.ndarray, now_ns: int) -> None:
        """Adds one violation a second for each failing node."""
        nodes = np.flatnonzero(is_failing)
        for node in nodes[now_ns - self.reported_ns[promise][nodes] >= SECOND_NS].tolist():
            parent = self.network.parent[node]
            parent_name = self.history.nodes[parent].name if parent != NO_NODE else None
            detail = f"state={self.network.state[node]} parent={parent_name}"
            self.history.violations.append(Violation(now_ns, promise, node, detail))
            self.reported_ns[promise][node] = now_ns

    def check_instant(self, now_ns: int) -> None:
        network = self.network
        network.record_locks(now_ns)
        self.report_failures("loop", network.find_cycles(now_ns), now_ns)
        self.record_late_reads(now_ns)
        has_chain = self.record_chains(network, now_ns)
        unobserved_ns = now_ns - network.observed_until_ns
        is_locked = network.state == LOCKED
        self.check_traceability(is_locked & (unobserved_ns <= 0), now_ns)
        self.check_lock_timeouts(is_locked & has_chain & (unobserved_ns < MAX_GAP_NS), now_ns)

    def record_chains(self, state: NetworkState, time_ns: int) -> np.ndarray:
        """Marks the nodes whose chain ends at a healthy grandmaster."""
        grandmasters = state.find_chain_grandmasters()
        for grandmaster, times_ns in self.chain_end_ns.items():
            np.maximum(times_ns, time_ns, out=times_ns, where=grandmasters == grandmaster)
        is_traceable = (grandmasters != NO_NODE) & (grandmasters == state.grandmaster)
        np.maximum(self.traceable_ns, time_ns, out=self.traceable_ns, where=is_traceable)
        return grandmasters != NO_NODE

    def record_late_reads(self, now_ns: int) -> None:
        """A parent that is first read just after an event may have been taken before it."""
        states = self.states_before_events
        while states and now_ns - states[0][0] > SAMPLING_DELAY_NS:
            states.popleft()
        for event_ns, state in states:
            self.record_chains(state, event_ns)

    def check_traceability(self, is_locked: np.ndarray, now_ns: int) -> None:
        """Needs a recent chain to the grandmaster published then, and to the one published now."""
        oldest_ns = now_ns - TRACEABILITY_TIMEOUT_NS + SAMPLING_DELAY_NS
        has_chain = np.zeros_like(is_locked)
        for grandmaster, times_ns in self.chain_end_ns.items():
            has_chain |= (self.network.grandmaster == grandmaster) & (times_ns >= oldest_ns)
        is_suspect = is_locked & ~(has_chain & (self.traceable_ns >= oldest_ns))
        # An ancestor's new parent may be read later than the lock that it led to.
        since_ns = np.where(is_suspect, np.minimum(self.suspect_since_ns, now_ns), NEVER)
        self.suspect_since_ns = since_ns
        self.report_failures("traceability", now_ns - since_ns >= SAMPLING_DELAY_NS, now_ns)

    def check_lock_timeouts(self, is_locked: np.ndarray, now_ns: int) -> None:
        network = self.network
        must_lock = network.find_working_paths() & network.is_lock_required
        is_waiting = must_lock & ~is_locked
        self.locked_since_ns = np.where(is_locked, np.minimum(self.locked_since_ns, now_ns), NEVER)
        self.waiting_since_ns[~must_lock] = NEVER
        is_new = is_waiting & (self.waiting_since_ns == NEVER)
        self.waiting_since_ns[is_new] = now_ns
        self.is_first_lock[is_new] = ~network.has_locked_since_power_on[is_new]
        self.slew_allowance_ns[is_new] = 0
        self.slew_allowance_ns = np.maximum(self.slew_allowance_ns, network.error_ns / MAX_SLEW)

        timeout_ns = self.history.availability_timeout_s * SECOND_NS
        self.check_timeout("availability", is_waiting & self.is_first_lock, timeout_ns, now_ns)
        timeouts_ns = RELOCK_TIMEOUT_NS + self.slew_allowance_ns
        self.check_timeout("relock", is_waiting & ~self.is_first_lock, timeouts_ns, now_ns)
        self.complete_locks(self.is_first_lock | (now_ns - self.locked_since_ns >= LASTING_LOCK_NS))
        self.history.add_metrics(
            radio_path_s=int((must_lock & network.is_radio).sum()) * STEP_NS / SECOND_NS,
            radio_waiting_s=int((is_waiting & network.is_radio).sum()) * STEP_NS / SECOND_NS,
        )

    def check_timeout(
        self, promise: str, is_waiting: np.ndarray, timeout_ns: np.ndarray | float, now_ns: int
    ) -> None:
        """A timeout that expires within an excuse starts again at the end of that excuse."""
        waited_ns = now_ns - np.maximum(self.waiting_since_ns, self.excuse_end_ns)
        is_late = is_waiting & (waited_ns > timeout_ns)
        self.report_failures(promise, is_late, now_ns)
        for node in np.flatnonzero(is_late & (waited_ns <= timeout_ns + STEP_NS)).tolist():
            if end_ns := self.history.find_excuse_end(now_ns, promise, node):
                self.excuse_end_ns[node] = end_ns

    def complete_locks(self, has_lasted: np.ndarray | bool) -> None:
        """Stops the timeouts of the locked nodes in `has_lasted`."""
        is_complete = has_lasted & (np.maximum(self.locked_since_ns, self.waiting_since_ns) < NEVER)
        if not is_complete.any():
            return
        duration_s = (self.locked_since_ns - self.waiting_since_ns) / SECOND_NS
        groups = {
            "max_first_lock_s": self.is_first_lock,
            "max_radio_relock_s": ~self.is_first_lock & self.network.is_radio,
            "max_relay_relock_s": ~self.is_first_lock & ~self.network.is_radio,
        }
        self.history.add_metrics(
            relock_count=int((is_complete & ~self.is_first_lock).sum()),
            **{key: duration_s[is_complete & mask].max(initial=0) for key, mask in groups.items()},
        )
        self.waiting_since_ns[is_complete] = NEVER

    def apply_due_events(self, events: deque[tuple[int, int, Fault]], now_ns: int) -> None:
        """Keeps the state before each run of new faults, even if it lasted less than a step."""
        previous_increment = 0
        while events and events[0][0] <= now_ns:
            event_ns, increment, fault = events.popleft()
            if previous_increment == 0:
                self.complete_locks(has_lasted=True)
            if increment > 0 >= previous_increment:
                self.states_before_events.append((event_ns, self.network.copy_faults()))
            self.network.apply_fault(fault, increment)
            previous_increment = increment

    def replay_history(self) -> None:
        spans = deque(sorted(self.history.spans))
        events = [(fault.start_ns, 1, fault) for fault in self.history.faults]
        events += [(fault.end_ns, -1, fault) for fault in self.history.faults]
        pending_events = deque(sorted(events, key=lambda event: (event[0], -event[1])))
        for now_ns in range(spans[0].first_ns, max(span.last_ns for span in spans), STEP_NS):
            while spans and spans[0].first_ns <= now_ns:
                self.network.apply_span(spans.popleft())
            self.apply_due_events(pending_events, now_ns)
            self.check_instant(now_ns)
        self.complete_locks(has_lasted=True)
        is_unlocked = self.network.is_lock_required & (self.network.state != LOCKED)
        self.history.add_metrics(finally_unlocked_count=int(is_unlocked.sum()))


def find_adoptions(history: History) -> list[Service]:
    """Returns the changes of parent: a node can take only a parent that has served it."""
    parents: dict[int, int] = {}
    adoptions = []
    for span in sorted(history.spans):
        if span.parent not in (NO_NODE, parents.get(span.node)):
            adoptions.append(Service(span.first_ns + SAMPLING_DELAY_NS, span.parent))
        parents[span.node] = span.parent
    return adoptions


def check_early_service(history: History) -> None:
    service_times, locks = defaultdict(list), defaultdict(list)
    for service in history.services + find_adoptions(history):
        if history.nodes[service.node].role == "relay":
            service_times[service.node].append(service.time_ns)
    for span in history.spans:
        if span.state == LOCKED:
            locks[span.node].append(span)
    for fault in history.faults:
        if fault.kind not in CRASH_KINDS:
            continue
        # Until then, a lock or a reply may be the previous process's.
        inherited_until_ns = fault.start_ns + TRACEABILITY_TIMEOUT_NS
        start_ns = max(fault.end_ns, inherited_until_ns)
        for node in service_times.keys() & fault.nodes:
            own_locks = (span.first_ns for span in locks[node] if span.last_ns > start_ns)
            lock_ns = min(own_locks, default=NEVER)
            history.add_metrics(relay_start_count=1)
            if early := [time for time in service_times[node] if start_ns < time < lock_ns]:
                detail = f"service_count={len(early)} before the first lock"
                history.violations.append(Violation(min(early), "early_service", node, detail))


def check_network(history: History) -> None:
    if not history.spans:
        raise ValueError("the records contain no read")
    Replay(history).replay_history()
    check_early_service(history)
