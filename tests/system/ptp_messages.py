"""The parts of the IEEE 1588 wire format that the tests read and write."""

import socket
import struct

SYNC, DELAY_REQ, FOLLOW_UP, DELAY_RESP, ANNOUNCE, SIGNALING = 0x0, 0x1, 0x8, 0x9, 0xB, 0xC
UNICAST_FLAG, DOMAIN, REQUEST_TLV_TYPE = 0x04, 44, 0x0004


def get_message_type(message: bytes | bytearray) -> int:
    return message[0] & 0xF


def encode_grant_request(client_address: str, message_type: int, duration_s: int) -> bytes:
    """Returns a standard client's request for 8 messages of `message_type` per second."""
    identity = socket.inet_aton(client_address) * 2
    header = struct.pack("!BBHBxBx12x", SIGNALING, 2, 54, DOMAIN, UNICAST_FLAG)
    header += struct.pack("!8sHHBB", identity, 1, 0, 5, 0x7F)
    request_tlv = struct.pack("!HHBbI", REQUEST_TLV_TYPE, 6, message_type << 4, -3, duration_s)
    return header + b"\xff" * 10 + request_tlv
