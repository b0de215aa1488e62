"""Encodes the reports of nodes that run a plan's configurations.

tests/system/test_fleet_reports.py compares them with those of real daemons, byte for byte.
"""

import math
import struct
from typing import NamedTuple

from synctree_fleet import report_details as details
from synctree_fleet import report_table as table
from synctree_fleet.classes import Table
from synctree_fleet.config_digest import ConfigDigest
from synctree_fleet.inventory import Node
from synctree_fleet.limit_edits import extract_node_limits, extract_path_limits
from synctree_fleet.report_table import compute_address_checksum, pack_address
from synctree_fleet.third_party_status import CLIENT_ENTRY, compute_client_checksum


class MockLink(NamedTuple):
    address: str
    condition: str
    offset_ns: float
    bound_ns: float


def encode_section(index: int, body: bytes) -> bytes:
    return struct.pack(">BBI", 1, index, 0) + body + bytes(len(body) % 2)


def encode_row(address: str, age_ms: int, section: bytes) -> bytes:
    return table.ROW_HEADER.pack(pack_address(address), age_ms, len(section)) + section


def encode_text(text: str) -> bytes:
    return bytes([len(text)]) + text.encode()


def find_active_index(links: list[MockLink]) -> int | None:
    return next((index for index, link in enumerate(links) if link.condition == "usable"), None)


def encode_state(role: str, bound_ns: float, links: list[MockLink], alarm_mask: int = 0) -> bytes:
    """The node follows its first usable link, and is in holdover without one."""
    index = find_active_index(links)
    body = table.STATE_FIELDS.pack(
        len(links),
        table.CLOCK_STATES.index("holdover" if index is None else "locked"),
        table.CONDITIONS.index(links[index or 0].condition),
        role == "relay",
        255 if index is None else index,
        alarm_mask,
    )
    for link in links:
        code = table.CONDITIONS.index(link.condition)
        body += table.STATE_LINK.pack(compute_address_checksum(link.address), code)
    body += table.STATE_LAYOUTS[len(links)][1].pack(bound_ns, *(link.offset_ns for link in links))
    return encode_section(
        0, body + b"".join(struct.pack(">f", link.bound_ns)[:2] for link in links)
    )


def encode_clients(errors_ns: list[tuple[Node, float]]) -> list[bytes]:
    """Each of the third-party radios is active and measured."""
    entries = [
        CLIENT_ENTRY.pack(compute_client_checksum(radio), 5, error_ns, 700, error_ns)
        for radio, error_ns in errors_ns
    ]
    return [
        encode_section(table.FIRST_CLIENT_SECTION_INDEX + index, b"".join(entries[start:][:10]))
        for index, start in enumerate(range(0, len(entries), 10))
    ]


def encode_details(config: Table, digest: ConfigDigest, measurements: list[Table]) -> list[bytes]:
    """`measurements` has, for each parent, some of the keys of `details.MEASUREMENT_KEYS`."""
    network, authentication = config["network"], config.get("authentication", {})
    limits = extract_node_limits(config)
    body = details.NODE_FIELDS.pack(
        network.get("port", 319), bytes.fromhex("".join(digest[:4])), digest.limits_edit_time_ms
    )
    body += details.NODE_SETTINGS.pack(
        config.get("domain", 44),
        network["timestamping"] == "software",
        2 if authentication else 0,
        int(digest.keys.partition(":")[0] or 0),
        *(limits.get(key, math.nan) for key in details.NODE_LIMIT_KEYS),
    )
    keys = [key.split(":") for key in digest.keys.split()]
    body += encode_text(network.get("interface", "")) + bytes([len(keys)])
    body += b"".join(details.KEY_FIELDS.pack(int(key[0]), bytes.fromhex(key[1])) for key in keys)
    sections, path_limits = [encode_section(1, body)], extract_path_limits(config)
    for parent, measurement in zip(config["parent"], measurements):
        body = details.LINK_SETTINGS.pack(
            pack_address(parent["address"]),
            parent.get("port", 319),
            parent.get("short_exchange", True),
            *(path_limits[parent["address"]].get(key, math.nan) for key in details.PATH_LIMIT_KEYS),
        )
        values = (measurement.get(key, math.nan) for key in details.MEASUREMENT_KEYS)
        body += details.LINK_MEASUREMENTS.pack(*values)
        body += encode_text(parent.get("interface", "")) + encode_text(parent["name"])
        sections.append(encode_section(len(sections) + 1, body))
    return sections
