"""Reads the radios' state from their parents' tables, and from other readers where that fails."""

import functools
import time
from collections.abc import Collection, Iterator

from .inventory import Node
from .plan import Plan
from .processes import count_processes, map_shares
from .report_details import decode_running_node
from .report_table import (
    DECODING_ERRORS,
    MAX_REPORT_AGE_S,
    ROW_HEADER,
    ReportTable,
    fetch_tables,
    pack_address,
)
from .running_fleet import RunningFleet
from .scrape_reader import ScrapeReader

TABLE_TIMEOUT_S = 20
# A node replaces its state section this often, and a round trip takes at most 0.25 s.
MAX_REPORT_DELAY_S = 1.25
# By then, a state from after any given time has reached a parent.
UPDATE_DELAY_S = 2.5
# The surveys are sent every 10 s, and at once when one is completed or refuted.
MAX_DETAIL_AGE_S = 35
# A smaller number of nodes answers sooner than their next reports arrive.
MAX_SCRAPED_COUNT = 2000


def iterate_reports(table: ReportTable) -> Iterator[tuple[bytes, int, list[bytes]]]:
    """Yields the address, the age of the state in ms and the sections of each recent report."""
    rows, offset, unpack_header = table.rows, 0, ROW_HEADER.unpack_from
    report: tuple[bytes, int, list[bytes]] | None = None
    while offset + ROW_HEADER.size + 2 <= len(rows):
        address, age_ms, size = unpack_header(rows, offset)
        start = offset + ROW_HEADER.size
        offset = start + size
        if rows[start + 1] == 0:
            if report:
                yield report
            is_recent = age_ms < 1000 * MAX_REPORT_AGE_S
            report = (address, age_ms, [rows[start:offset]]) if is_recent else None
        elif report and rows[start + 1] == len(report[2]) and age_ms < 1000 * MAX_DETAIL_AGE_S:
            report[2].append(rows[start:offset])
    if report:
        yield report


def decode_reports(tables: dict[str, ReportTable], nodes: list[Node]) -> RunningFleet:
    """Returns the newest complete report of each radio of `nodes` in its parents' `tables`."""
    radios = {pack_address(node.address): node for node in nodes}
    reports: dict[bytes, list[tuple[float, list[bytes]]]] = {address: [] for address in radios}
    for server_name in tables.keys() & set().union(*{node.parents for node in nodes}):
        table = tables[server_name]
        for address, age_ms, sections in iterate_reports(table):
            if (radio := radios.get(address)) and server_name in radio.parents:
                reports[address].append((table.time_s - age_ms / 1000, sections))
    fleet = {}
    for address, radio in radios.items():
        candidates = sorted(reports.pop(address), reverse=True)
        for time_s, sections in candidates:
            # A complete report of an earlier generation does not show the present limits.
            if sections[0][:6] != candidates[0][1][0][:6]:
                break
            try:
                time_s -= MAX_REPORT_DELAY_S
                fleet[radio.name] = decode_running_node(radio.address, time_s, sections)
                break
            except DECODING_ERRORS:
                continue
    return fleet


class ReportReader:
    """Takes a report only from a planned parent, and only for the address that sent it."""

    def __init__(self, plan: Plan) -> None:
        self.plan = plan

    def fetch_nodes(self, names: Collection[str]) -> RunningFleet:
        """Returns the newest complete report of each radio of `names` that has a recent one."""
        nodes = map(self.plan.inventory.__getitem__, names)
        radios = [node for node in nodes if node.role == "radio"]
        server_names = set().union(*{radio.parents for radio in radios})
        tables = fetch_tables(self.plan, server_names, "/reports?details", TABLE_TIMEOUT_S)
        if count_processes(len(radios)) == 1:
            return decode_reports(tables, radios)
        # In this order, each process reads only a part of the tables.
        ordered_radios = sorted(radios, key=lambda radio: radio.parents[0])
        fleet: RunningFleet = {}
        for share in map_shares(functools.partial(decode_reports, tables), ordered_radios):
            fleet |= share
        return fleet

    def read_nodes(
        self, names: Collection[str], min_time_s: float
    ) -> tuple[RunningFleet, set[str]]:
        delay_s = max(0, min_time_s + UPDATE_DELAY_S - time.time())
        # A few stopped radios must not delay each poll.
        if delay_s and len(names) <= MAX_SCRAPED_COUNT and not self.fetch_nodes(names):
            return {}, set()
        time.sleep(delay_s)
        fleet = self.fetch_nodes(names)
        return {name: node for name, node in fleet.items() if node.time_s >= min_time_s}, set()


class DirectReader:
    """Asks the nodes and their parents' tables, in the faster order."""

    def __init__(self, plan: Plan, max_scraped_count: int = MAX_SCRAPED_COUNT) -> None:
        self.max_scraped_count = max_scraped_count
        self.scrapes, self.reports = ScrapeReader(plan), ReportReader(plan)

    def read_nodes(
        self, names: Collection[str], min_time_s: float
    ) -> tuple[RunningFleet, set[str]]:
        prefers_reports = len(names) > self.max_scraped_count
        fleet = self.reports.read_nodes(names, min_time_s)[0] if prefers_reports else {}
        names, scrape_time_s = [name for name in names if name not in fleet], time.time()
        scraped, stopped_names = self.scrapes.read_nodes(names, min_time_s)
        fleet |= scraped
        if not prefers_reports:
            # A firewall can refuse the connection to a radio that runs.
            names = [name for name in names if name not in fleet]
            fleet |= self.reports.read_nodes(names, scrape_time_s)[0]
        return fleet, stopped_names - fleet.keys()
