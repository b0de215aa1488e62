"""Completes a snapshot with the radios' reports, and by scraping the radios that have none."""

import contextlib
import math
import time
from collections.abc import Iterator

from .inventory import Node
from .node_requests import run_requests
from .phase_faults import Comparison, PhaseAnalyzer
from .plan import Plan
from .report_table import (
    DECODING_ERRORS,
    FIRST_CLIENT_SECTION_INDEX,
    MAX_REPORT_AGE_S,
    OWN_ADDRESS,
    ROW_HEADER,
    SECTION_HEADER_SIZE,
    STATE_LAYOUTS,
    CLOCK_STATES,
    ReportedLink,
    ReportTable,
    compute_address_checksum,
    decode_state,
    fetch_tables,
    pack_address,
)
from .scrape_reader import compile_sample_pattern, fetch_metrics, iterate_samples
from .scrapes import get_source_address
from .snapshot import NodeState, Snapshot, is_unusable
from .third_party_status import ThirdPartyMonitor

# A daemon answers a scrape within 2 s, even if its event loop hangs.
REQUEST_TIMEOUT_S = 2.5
# A table does not need that loop. Each timeout allows for one lost SYN.
TABLE_TIMEOUT_S = 1.5
MIN_SCRAPE_INTERVAL_S = 4
MAX_SCRAPE_AGE_S = 120
# Prometheus may show a server as down for this long after its return.
MAX_RETURN_LAG_S = 30
# A return within this time of the previous one does not renew MAX_RETURN_LAG_S.
CRASH_LOOP_INTERVAL_S = 120
MAX_TEMPLATE_COUNT = 1 << 18
UNPLANNED_SOURCE = "an address outside the inventory"
STATE_PATTERN = compile_sample_pattern(
    "synctree_(?:state|info|bound_seconds|alarm|source_info|local_reference_(?:usable|disputed))"
)

# The time at which a state section arrived, and the section.
Row = tuple[float, bytes]


class ReportMonitor:
    """Supports one caller thread. Each call starts scrapes of radios for `scrape_duration_s`."""

    def __init__(self, plan: Plan, scrape_duration_s: float) -> None:
        self.third_parties = ThirdPartyMonitor(plan)
        self.plan, self.inventory = plan, plan.inventory
        self.scrape_duration_s = scrape_duration_s
        servers = [node for node in plan.inventory.values() if node.role != "radio"]
        self.server_names = {node.address: node.name for node in servers}
        self.daemon_names = [node.name for node in servers if not node.third_party]
        self.names_by_checksum = {
            compute_address_checksum(node.address): node.name
            for node in servers
            if not node.client_interface
        }
        self.clients = {
            pack_address(node.address): node for node in plan.inventory.values() if node.parents
        }
        self.analyzer = PhaseAnalyzer(plan)
        self.templates: dict[object, tuple[NodeState, tuple[str, ...]]] = {}
        self.scrapes: dict[str, tuple[float, NodeState]] = {}
        # For each server that has ever answered: when it stopped, or infinity.
        self.failure_times_s: dict[str, float] = {}
        # The first and the last return of each server's latest series of returns.
        self.return_times_s: dict[str, float] = {}
        self.last_return_times_s: dict[str, float] = {}

    def select_rows(
        self, tables: dict[str, ReportTable]
    ) -> tuple[dict[Node, Row], list[tuple[str, bytes]]]:
        """Returns the newest state of each client, and each sender's sections on third parties.

        Only a planned parent can speak for a client.
        """
        selected: dict[Node, Row] = {}
        client_rows: dict[tuple[str, int], tuple[int, bytes]] = {}
        sections = []
        find_client, unpack_header = self.clients.get, ROW_HEADER.unpack_from
        header_size = ROW_HEADER.size
        for server_name, (table_time_s, rows) in tables.items():
            offset, end = 0, len(rows) - header_size
            while offset < end:
                address, age_ms, size = unpack_header(rows, offset)
                offset += header_size + size
                if (node := find_client(address)) and server_name in node.parents:
                    time_s = table_time_s - age_ms / 1000
                    section = rows[offset - size : offset]
                    if len(section) > 1 and section[1] >= FIRST_CLIENT_SECTION_INDEX:
                        key = node.name, section[1]
                        if key not in client_rows or age_ms < client_rows[key][0]:
                            client_rows[key] = age_ms, section
                    elif node not in selected or time_s > selected[node][0]:
                        selected[node] = time_s, section
                elif address == OWN_ADDRESS and age_ms < 1000 * MAX_REPORT_AGE_S:
                    sections.append((server_name, rows[offset - size : offset]))
        sections += [(name, section) for (name, _), (_, section) in client_rows.items()]
        return selected, sections

    def iterate_source_names(self, node: Node, links: list[ReportedLink]) -> Iterator[str]:
        """Ethernet ports have no address, and are in the order of the plan."""
        parents = list(map(self.inventory.__getitem__, node.parents))
        port_names = (parent.name for parent in parents if parent.client_interface)
        names = {
            compute_address_checksum(parent.address): parent.name
            for parent in parents
            if not parent.client_interface
        }
        for checksum in (link.address_checksum for link in links):
            if checksum == compute_address_checksum("::"):
                yield next(port_names, UNPLANNED_SOURCE)
            else:
                yield names.get(checksum, self.names_by_checksum.get(checksum, UNPLANNED_SOURCE))

    def build_template(self, node: Node, fields: bytes) -> tuple[NodeState, tuple[str, ...]]:
        """Returns the state without its bound, and the names of the node's sources."""
        reported = decode_state(fields)
        names = tuple(self.iterate_source_names(node, reported.links))
        state = NodeState(
            reported.state,
            names[reported.active_index] if reported.active_index < len(names) else None,
            reported.reason,
            unusable_sources={
                name: link.condition
                for name, link in zip(names, reported.links)
                if is_unusable(link.condition, link.is_lasting)
            },
            role=reported.role,
            alarms=reported.alarms,
            is_reference_unusable=bool(node.gnss_error_ns)
            and reported.has_reference
            and not reported.has_usable_reference,
            is_reference_disputed=reported.disputes_reference,
            missing_parents=tuple(name for name in node.parents if name not in names),
        )
        state.is_faultless = state.parent in node.parents and state == NodeState(
            "locked", state.parent, role=node.role, missing_parents=()
        )
        return state, names

    def add_reports(
        self, rows: dict[Node, Row], snapshot: Snapshot, oldest_s: float
    ) -> list[Comparison]:
        """Replaces the state of each radio that has a report from after `oldest_s`."""
        comparisons, templates = [], self.templates
        if len(templates) > MAX_TEMPLATE_COUNT:
            templates.clear()
        for node, (time_s, section) in rows.items():
            if time_s <= oldest_s:
                continue
            try:
                fields_end, numbers = STATE_LAYOUTS[section[SECTION_HEADER_SIZE]]
                key = section[SECTION_HEADER_SIZE:fields_end], node.parents, node.class_key
                if not (template := templates.get(key)):
                    template = templates[key] = self.build_template(node, key[0])
                values = numbers.unpack_from(section, fields_end)
            except DECODING_ERRORS:
                continue
            state, source_names = template
            if node.role == "radio":
                bound_ns = math.ceil(values[0]) if 0 <= values[0] < math.inf else None
                snapshot[node.name] = state.copy_with_bound(bound_ns)
            if len(source_names) > 1:
                comparisons.append((node.name, source_names, values))
        return comparisons

    def parse_scrape(self, node: Node, text: str) -> NodeState:
        state, names = NodeState("down"), {}
        for metric, labels, value in iterate_samples(STATE_PATTERN, text):
            match metric.removeprefix("synctree_"):
                case "state":
                    state.state = CLOCK_STATES[int(value)]
                case "info":
                    state.parent, state.reason = labels.get("parent"), labels.get("reason")
                    state.role = labels.get("role")
                case "bound_seconds":
                    state.bound_ns = round(value * 1e9)
                case "alarm" if value:
                    state.alarms += (labels["alarm"],)
                case "local_reference_usable":
                    state.is_reference_unusable = not value and bool(node.gnss_error_ns)
                case "local_reference_disputed":
                    state.is_reference_disputed = bool(value)
                case "source_info":
                    address = labels["address"]
                    name = self.server_names.get(get_source_address(labels), address)
                    names[labels["name"]] = name
                    if is_unusable(labels["condition"], is_lasting=False):
                        state.unusable_sources[name] = labels["condition"]
        if state.is_reporting:
            state.parent = names.get(state.parent or "")
            state.missing_parents = tuple(
                name for name in node.parents if name not in names.values()
            )
        return state

    def scrape_radios(self, names: list[str], time_s: float) -> None:
        """Starts with the oldest scrapes, and keeps the results for a later call."""
        oldest_s = time_s - MAX_SCRAPE_AGE_S
        self.scrapes = scrapes = {
            name: self.scrapes[name]
            for name in names
            if name in self.scrapes and oldest_s < self.scrapes[name][0] <= time_s
        }

        async def scrape_radio(name: str) -> None:
            node, state = self.inventory[name], NodeState("down")
            with contextlib.suppress(OSError, KeyError, *DECODING_ERRORS):
                endpoint = self.plan.get_metrics_endpoint(node)
                state = self.parse_scrape(node, await fetch_metrics(*endpoint, REQUEST_TIMEOUT_S))
            scrapes[name] = time_s, state

        due_names = [name for name in names if name not in scrapes]
        due_names += sorted(
            (name for name in scrapes if time_s - scrapes[name][0] >= MIN_SCRAPE_INTERVAL_S),
            key=lambda name: scrapes[name][0],
        )
        run_requests(scrape_radio, due_names, self.scrape_duration_s)

    def add_silent_radios(self, rows: dict[Node, Row], snapshot: Snapshot, time_s: float) -> None:
        names = [name for name, node in snapshot.items() if node.state == "unmonitored"]
        names = [name for name in names if self.inventory[name].role == "radio"]
        self.scrape_radios(names, time_s)
        for name in names:
            row = rows.get(self.inventory[name])
            age_s = round(time_s - row[0]) if row else None
            if name not in self.scrapes:
                if row:
                    snapshot[name] = NodeState("stale", report_age_s=age_s)
            elif (state := self.scrapes[name][1]).is_reporting:
                snapshot[name] = state.copy_with_bound(state.bound_ns)
            else:
                snapshot[name] = NodeState("down", report_age_s=age_s)

    def add_server_failures(
        self, answered_names: set[str], snapshot: Snapshot, scrape_times_s: dict[str, float]
    ) -> None:
        """A server that stops answering here is down, unless Prometheus has scraped it since."""
        time_s = time.time()
        for name in self.daemon_names:
            if name in answered_names:
                if self.failure_times_s.get(name, math.inf) < math.inf:
                    if time_s - self.last_return_times_s.get(name, 0) > CRASH_LOOP_INTERVAL_S:
                        self.return_times_s[name] = time_s
                    self.last_return_times_s[name] = time_s
                self.failure_times_s[name] = math.inf
                is_returning = time_s - self.return_times_s.get(name, -math.inf) < MAX_RETURN_LAG_S
                if is_returning and snapshot[name].state == "down":
                    snapshot[name] = NodeState("unmonitored", was_recently_impaired=True)
            elif snapshot[name].state == "down" or (
                name in self.failure_times_s
                and scrape_times_s.get(name, 0) < self.failure_times_s[name]
            ):
                self.failure_times_s[name] = min(self.failure_times_s.get(name, math.inf), time_s)
                # Its parents were asked at the same time, so no later scrape can explain it.
                names = self.inventory[name].parents
                parents = [item for item in names if not self.inventory[item].third_party]
                is_confirmed = not parents or not answered_names.isdisjoint(parents)
                snapshot[name] = NodeState("down", is_confirmed=is_confirmed)

    def complete_snapshot(self, snapshot: Snapshot, scrape_times_s: dict[str, float]) -> None:
        """`snapshot` is of the present. `scrape_times_s` has its last successful scrapes."""
        time_s = time.time()
        tables = fetch_tables(self.plan, self.daemon_names, "/reports", TABLE_TIMEOUT_S)
        # One lost connection must not raise an alert.
        names = [
            name
            for name, start_s in self.failure_times_s.items()
            if start_s == math.inf and name not in tables
        ]
        tables |= fetch_tables(self.plan, names, "/reports", TABLE_TIMEOUT_S)
        # If no server answers, this host is the likelier cause.
        if tables:
            self.add_server_failures(set(tables), snapshot, scrape_times_s)
        rows, client_sections = self.select_rows(tables)
        comparisons = self.add_reports(rows, snapshot, time_s - MAX_REPORT_AGE_S)
        if tables or all(snapshot[name].state == "down" for name in self.daemon_names):
            self.add_silent_radios(rows, snapshot, time_s)
        self.third_parties.add_grandmasters(snapshot)
        for name, fault in self.analyzer.find_faults(comparisons, snapshot).items():
            snapshot[name] = snapshot[name].copy_with_fault(fault)
        self.third_parties.add_radios(snapshot, client_sections)
