"""Derives the state of the nodes without synctree from what their peers report."""

import struct
import zlib
from collections import Counter
from collections.abc import Iterable

from .capped_survey import MAX_TRANSMIT_BOUND_NS
from .inventory import Node, index_clients
from .plan import Plan
from .report_table import SECTION_HEADER_SIZE, pack_address
from .snapshot import UNMONITORED, NodeState, Snapshot

# The address's checksum, the flags, the error, its bound and the confirmed error.
CLIENT_ENTRY = struct.Struct(">IB3xfff")
ACTIVE_FLAG, STANDBY_FLAG, MEASURED_FLAG = 1, 2, 4
MAX_ERROR_NS = 1e19
# The conditions of a link that its parent causes.
PARENT_CONDITIONS = {
    *("no_response", "reference_lost", "grandmaster_holdover", "clock_class_rejected"),
    *("synchronization_uncertain", "impossible_date", "ambiguous_timescale"),
}


def get_phase_budget_ns(radio: Node) -> float:
    return radio.settings.third_party.get("phase_budget_ns", MAX_TRANSMIT_BOUND_NS)


def compute_client_checksum(radio: Node) -> int:
    if radio.parent_interface:
        return zlib.crc32(bytes.fromhex(radio.address.replace(":", "")).ljust(16, b"\0"))
    return zlib.crc32(pack_address(radio.address))


class ThirdPartyMonitor:
    def __init__(self, plan: Plan) -> None:
        self.radios = plan.third_party_radios
        grandmasters = [name for name, node in plan.inventory.items() if node.third_party]
        clients = index_clients(plan.inventory) if grandmasters else {}
        self.grandmaster_clients = {name: clients[name] for name in grandmasters}
        # By the parent's name, because only a planned parent can speak for a radio.
        self.radios_by_checksum: dict[str, dict[int, tuple[str, float]]] = {}
        for name, radio in self.radios.items():
            entry, checksum = (name, get_phase_budget_ns(radio)), compute_client_checksum(radio)
            for parent_name in radio.parents:
                self.radios_by_checksum.setdefault(parent_name, {})[checksum] = entry

    def add_grandmasters(self, snapshot: Snapshot) -> None:
        """A grandmaster is impaired only if every client that reports says so."""
        for name, clients in self.grandmaster_clients.items():
            states = (snapshot[client.name] for client in clients)
            conditions = Counter(
                state.unusable_sources.get(name)
                for state in states
                if state.is_reporting and not state.is_inferred
                if name not in (state.missing_parents or ())
            )
            if not conditions:
                continue
            if not conditions.keys() <= PARENT_CONDITIONS:
                snapshot[name] = NodeState("locked")
            elif conditions.pop("no_response", 0) and not conditions:
                snapshot[name] = NodeState("down")
            else:
                snapshot[name] = NodeState("holdover", reason=conditions.most_common(1)[0][0])

    def decode_sections(
        self, sections: Iterable[tuple[str, bytes]], snapshot: Snapshot
    ) -> dict[str, NodeState]:
        """Takes each radio's state from its active parent, or else from a standby."""
        states: dict[str, NodeState] = {}
        ranks: dict[str, int] = {}
        for parent, section in sections:
            radios, parent_state = self.radios_by_checksum.get(parent), snapshot[parent]
            body = section[SECTION_HEADER_SIZE:]
            if not radios or len(body) % CLIENT_ENTRY.size:
                continue
            is_degraded = parent_state.is_reporting and parent_state.state != "locked"
            for checksum, flags, error_ns, bound_ns, confirmed_ns in CLIENT_ENTRY.iter_unpack(body):
                rank = 2 if flags & ACTIVE_FLAG else 1 if flags & STANDBY_FLAG else 0
                if not (radio := radios.get(checksum)) or ranks.get(radio[0], -1) >= rank:
                    continue
                name, budget_ns = radio
                ranks[name] = rank
                state = states[name] = NodeState("unmeasured", parent, is_faultless=True)
                # NaN fails this comparison.
                if flags & MEASURED_FLAG and abs(error_ns) + abs(bound_ns) < MAX_ERROR_NS:
                    state.state, state.error_ns = "measured", round(error_ns)
                    state.error_bound_ns = round(bound_ns) + 1  # Covers the rounding of both.
                    if abs(confirmed_ns) > budget_ns:
                        state.state, state.is_faultless = "out_of_phase", False
                if rank < 2:
                    state.state, state.parent, state.is_faultless = "unserved", None, False
                elif is_degraded:
                    state.state, state.is_faultless = "holdover", False
        return states

    def add_radios(self, snapshot: Snapshot, sections: Iterable[tuple[str, bytes]] = ()) -> None:
        """`sections` has the name of the node that has sent each section about its clients."""
        states = self.decode_sections(sections, snapshot)
        for name, radio in self.radios.items():
            state = states.get(name)
            if not state or state.state == "unserved":
                # A parent without data may serve it.
                parent_states = {snapshot[parent].state for parent in radio.parents}
                if parent_states & {"stale", "unmonitored"}:
                    state = None
                elif parent_states == {"down"}:
                    state = state or NodeState("unserved")
            snapshot[name] = state or UNMONITORED
