"""The parts of the IEEE 1588 wire format that the tests read and write."""

import socket
import struct

SYNC, DELAY_REQ, FOLLOW_UP, DELAY_RESP, ANNOUNCE, SIGNALING = 0x0, 0x1, 0x8, 0x9, 0xB, 0xC
REQUEST_TLV, GRANT_TLV, CANCEL_TLV = 0x0004, 0x0005, 0x0006
MAINTAIN_REQUEST_FLAG = 0x01
MANAGEMENT, MANAGEMENT_TLV, MANAGEMENT_ERROR_TLV = 0xD, 0x0001, 0x0002
UNICAST_FLAG, DOMAIN = 0x04, 44
# Bits of the second flag octet.
LEAP61_FLAG, UTC_OFFSET_VALID_FLAG, PTP_TIMESCALE_FLAG = 0x01, 0x04, 0x08
VERSION_OFFSET, TIME_FLAGS_OFFSET, TIMESTAMP_SECONDS = 1, 7, slice(34, 40)


def get_message_type(message: bytes) -> int:
    return message[0] & 0xF


def encode_tlv(tlv_type: int, value: bytes) -> bytes:
    return struct.pack("!HH", tlv_type, len(value)) + value


def update_message_length(message: bytes) -> bytearray:
    return bytearray(message[:2] + struct.pack("!H", len(message)) + message[4:])


def shift_timestamp(message: bytearray, shift_s: int) -> None:
    """Adds `shift_s` to the timestamp of a Follow_Up or Delay_Resp."""
    if get_message_type(message) in (FOLLOW_UP, DELAY_RESP):
        seconds = int.from_bytes(message[TIMESTAMP_SECONDS], "big")
        message[TIMESTAMP_SECONDS] = (seconds + shift_s).to_bytes(6, "big")


def encode_signaling(identity: bytes, tlv: bytes) -> bytes:
    header = struct.pack("!BB2xBxBx12x", SIGNALING, 2, DOMAIN, UNICAST_FLAG)
    header += struct.pack("!8sHHBB", identity, 1, 0, 5, 0x7F)
    return update_message_length(header + b"\xff" * 10 + tlv)


def encode_management(action: int, management_id: int, data: bytes = b"") -> bytes:
    tlv = encode_tlv(MANAGEMENT_TLV, struct.pack("!H", management_id) + data)
    return bytes([MANAGEMENT]) + encode_signaling(b"client-1", bytes([0, 0, action, 0]) + tlv)[1:]


def encode_grant_request(client_address: str, message_type: int, duration_s: int) -> bytes:
    """Returns a standard client's request for 8 messages of `message_type` per second."""
    tlv = encode_tlv(REQUEST_TLV, struct.pack("!BbI", message_type << 4, -3, duration_s))
    return encode_signaling(socket.inet_aton(client_address) * 2, tlv)
