"""Fetches the servers' tables of their clients' reports. See src/ptp/wire/README.md."""

import contextlib
import functools
import socket
import struct
import time
import zlib
from collections.abc import Iterable
from typing import NamedTuple

from .node_requests import fetch_body, run_requests
from .plan import Plan

TABLE_HEADER = b"synctree reports 1\n"
MAX_TABLE_SIZE = 256 << 20
# A report of this age or more is stale, as in the daemon.
MAX_REPORT_AGE_S = 10
IPV4_PREFIX = bytes(10) + b"\xff\xff"

ROW_HEADER = struct.Struct(">16sIB")  # The client's address, the age in ms, the section's size.
SECTION_HEADER_SIZE = 6
STATE_FIELDS = struct.Struct(">BBBBBI")
STATE_LINK = struct.Struct(">IB")
MAX_LINK_COUNT = 16
# From this index on, a section is about third-party clients. A server's own have no address.
FIRST_CLIENT_SECTION_INDEX = 2 + MAX_LINK_COUNT
OWN_ADDRESS = bytes(16)
# By the number of links: the end of the fields that seldom change, and the bound and the offsets.
STATE_LAYOUTS = [
    (
        SECTION_HEADER_SIZE + STATE_FIELDS.size + STATE_LINK.size * count,
        struct.Struct(f">{1 + count}f"),
    )
    for count in range(MAX_LINK_COUNT + 1)
]

# By wire code; see src/telemetry/report.hpp.
CLOCK_STATES = ("free-running", "locked", "holdover")
CONDITIONS = """other usable no_response denied undeclared_third_party ambiguous_timescale
impossible_date synchronization_uncertain reference_lost clock_class_rejected loop_rule stale_chain
grandmaster_holdover disputed checking_frequency bound_over_budget""".split()
ALARMS = """other cannot_lock clients_preempted clock_page_lost duplicate_identity floor_lowered
leap_table_outdated lock_delayed state_file_outdated utc_offset_conflict utc_offset_unknown
parent_flapping authentication_failing timestamps_lost frequency_reference_contradicted
ethernet_port_failing""".split()
LASTING_FLAG = 0x80
# What the decoding of a malformed section raises.
DECODING_ERRORS = (struct.error, IndexError, ValueError, OverflowError)


class ReportTable(NamedTuple):
    time_s: float  # No later than the time to which the ages refer.
    rows: bytes  # Empty for a server of release 0.7.0.


class ReportedLink(NamedTuple):
    address_checksum: int
    condition: str
    is_lasting: bool  # It has had the condition for 5 minutes.


class ReportedState(NamedTuple):
    """The fields of a state section that seldom change."""

    state: str
    reason: str | None
    role: str
    has_reference: bool
    follows_reference: bool
    has_usable_reference: bool
    disputes_reference: bool
    active_index: int
    alarms: tuple[str, ...]
    links: list[ReportedLink]


def pack_address(address: str) -> bytes:
    if ":" in address:
        return socket.inet_pton(socket.AF_INET6, address)
    return IPV4_PREFIX + socket.inet_aton(address)


def format_address(packed: bytes) -> str:
    if packed.startswith(IPV4_PREFIX):
        return socket.inet_ntoa(packed[12:])
    return socket.inet_ntop(socket.AF_INET6, packed)


def compute_address_checksum(address: str) -> int:
    return zlib.crc32(pack_address(address))


def get_condition(code: int) -> str:
    return CONDITIONS[code if code < len(CONDITIONS) else 0]


@functools.lru_cache(maxsize=1 << 17)
def decode_state(fields: bytes) -> ReportedState:
    """`fields` is a state section from its header's end to the offset in STATE_LAYOUTS."""
    _, state, reason, flags, active_index, alarm_mask = STATE_FIELDS.unpack_from(fields)
    alarms = {
        ALARMS[index if index < len(ALARMS) else 0]
        for index in range(alarm_mask.bit_length())
        if alarm_mask >> index & 1
    }
    return ReportedState(
        state=CLOCK_STATES[state],
        reason=None if get_condition(reason) == "usable" else get_condition(reason),
        role="relay" if flags & 1 else "radio",
        has_reference=bool(flags & 2),
        follows_reference=bool(flags & 4),
        has_usable_reference=bool(flags & 8),
        disputes_reference=bool(flags & 16),
        active_index=active_index,
        alarms=tuple(sorted(alarms)),
        links=[
            ReportedLink(checksum, get_condition(code & ~LASTING_FLAG), code >= LASTING_FLAG)
            for checksum, code in STATE_LINK.iter_unpack(fields[STATE_FIELDS.size :])
        ],
    )


def fetch_tables(
    plan: Plan, names: Iterable[str], path: str, timeout_s: float
) -> dict[str, ReportTable]:
    """Returns the table of each of the servers `names` that answers."""
    tables = {}

    async def fetch_table(name: str) -> None:
        endpoint, time_s = plan.get_metrics_endpoint(plan.inventory[name]), time.time()
        with contextlib.suppress(OSError):
            body = await fetch_body(*endpoint, path, timeout_s, MAX_TABLE_SIZE)
            rows = body[len(TABLE_HEADER) :] if body.startswith(TABLE_HEADER) else b""
            tables[name] = ReportTable(time_s, rows)

    run_requests(fetch_table, [name for name in names if not plan.inventory[name].third_party])
    return tables
