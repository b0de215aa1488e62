"""Decodes the captured PTP messages, by IEEE 1588-2019 and src/ptp/wire/README.md."""

import struct
from dataclasses import dataclass
from operator import attrgetter
from pathlib import Path
from typing import Iterator

import numpy as np

from ..model import NO_NODE, SECOND_NS
from ..true_time import UTC_OFFSET_NS

SYNC, DELAY_REQ, FOLLOW_UP, DELAY_RESP, ANNOUNCE, SIGNALING = 0, 1, 8, 9, 11, 12
TLV_OFFSETS = {SYNC: 44, DELAY_REQ: 44, FOLLOW_UP: 44, DELAY_RESP: 54, ANNOUNCE: 64, SIGNALING: 44}
GRANT_TLV, EXTENSION_TLV, AUTHENTICATION_TLV = 5, 0x8000, 0x8009
EXTENSION_PREFIX = bytes.fromhex("02535401")
SESSION_ITEM, REPLY_ITEM, OLD_STATUS_ITEM, LINK_ITEM, STATUS_ITEM = 1, 2, 4, 8, 9
# The lease's expiry, the anchor, the estimate, and the interval around it.
STATUS_LAYOUT = struct.Struct(">36xq8xqq4xff")
PACKET_BLOCK = 6
COOKED_HEADER_SIZE, UDP_HEADERS_SIZE = 16, 28


@dataclass(slots=True)
class Message:
    """`receiver` is NO_NODE on an Ethernet port. `items` has one bit for each extension item."""

    time_ns: int
    sender: int
    receiver: int
    type: int
    size: int
    sequence_id: int
    timestamp_ns: int = 0
    clock_class: int = 0
    items: int = 0
    is_grant: int = 0
    is_signed: int = 0
    rate_limit_hz: float = np.inf
    expiry_ns: int = 0
    anchor_ns: int = 0
    estimate_ns: int = 0
    low_ns: float = 0
    high_ns: float = 0


MESSAGE = np.dtype([(name, kind) for name, kind in Message.__annotations__.items()])
get_fields = attrgetter(*Message.__annotations__)


def iterate_packets(path: Path) -> Iterator[tuple[int, int, int, bytes]]:
    """Yields the true time, sender, receiver and PTP message of each packet of a pcapng file."""
    contents, offset = path.read_bytes(), 0
    while offset < len(contents):
        block_type, block_size = struct.unpack_from("=II", contents, offset)
        if block_type == PACKET_BLOCK:
            high_ns, low_ns, size = struct.unpack_from("=III", contents, offset + 12)
            frame = contents[offset + 28 : offset + 28 + size]
            # The last octet of each MAC and IPv4 address is the host's index plus 1.
            sender, receiver, payload = frame[11] - 1, NO_NODE, frame[COOKED_HEADER_SIZE:]
            if frame[14:16] == b"\x08\x00":
                receiver, payload = payload[19] - 1, payload[UDP_HEADERS_SIZE:]
            time_ns = (high_ns << 32) + low_ns + UTC_OFFSET_NS
            yield time_ns, sender, receiver, payload[: int.from_bytes(payload[2:4])]
        offset += block_size


def decode_item(message: Message, item: int, value: bytes) -> None:
    message.items |= 1 << item
    if item == REPLY_ITEM and (code := value[0] >> 1):
        message.rate_limit_hz = 2 ** ((code - 64) / 8)
    elif item == STATUS_ITEM:
        fields = STATUS_LAYOUT.unpack_from(value)
        message.expiry_ns, message.anchor_ns, message.estimate_ns = fields[:3]
        message.low_ns, message.high_ns = fields[3:]


def decode_message(time_ns: int, sender: int, receiver: int, data: bytes) -> tuple[float, ...]:
    message = Message(time_ns, sender, receiver, data[0] & 15, len(data), data[30] << 8 | data[31])
    if message.type in (SYNC, FOLLOW_UP, DELAY_RESP):
        seconds, nanoseconds = struct.unpack_from(">II", data, 36)
        message.timestamp_ns = seconds * SECOND_NS + nanoseconds
    elif message.type == ANNOUNCE:
        message.clock_class = data[48]
    offset = TLV_OFFSETS.get(message.type, len(data))
    while offset + 4 <= len(data):
        tlv_type, size = struct.unpack_from(">HH", data, offset)
        value = data[offset + 4 : offset + 4 + size]
        if tlv_type == EXTENSION_TLV and value.startswith(EXTENSION_PREFIX):
            decode_item(message, value[5], value[6:])
        message.is_grant |= tlv_type == GRANT_TLV and any(value[2:6])
        message.is_signed |= tlv_type == AUTHENTICATION_TLV
        offset += 4 + size
    return get_fields(message)


def load_messages(path: Path) -> np.ndarray:
    """Returns them in the order of their senders, and then of their times."""
    messages = np.fromiter((decode_message(*packet) for packet in iterate_packets(path)), MESSAGE)
    return messages[np.lexsort((messages["time_ns"], messages["sender"]))]


def has_item(messages: np.ndarray, *items: int) -> np.ndarray:
    return messages["items"] & sum(1 << item for item in items) != 0
