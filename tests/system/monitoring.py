"""Observes a daemon from the network: its metrics and its Announce messages."""

import http.client
import socket
import struct
from dataclasses import dataclass, field

from harness import GENERAL_PORT, Daemon, allocate_address
from ptp_messages import (
    ANNOUNCE,
    CANCEL_TLV,
    MAINTAIN_REQUEST_FLAG,
    GRANT_TLV,
    LEAP61_FLAG,
    UTC_OFFSET_VALID_FLAG,
    encode_grant_request,
    encode_tlv,
    get_message_type,
)

METRICS_PORT = 19319


def fetch_http(address: str, port: int, path: str) -> str:
    connection = http.client.HTTPConnection(address, port, timeout=30)
    try:
        connection.request("GET", path)
        response = connection.getresponse()
        if response.status != 200:
            raise ConnectionError(f"GET {path} returned status {response.status}")
        return response.read().decode()
    finally:
        connection.close()


def enable_metrics(daemon: Daemon) -> None:
    daemon.config["metrics"] = {"address": daemon.address, "port": METRICS_PORT}


def fetch_metrics(daemon: Daemon) -> dict[str, float]:
    lines = fetch_http(daemon.address, METRICS_PORT, "/metrics").splitlines()
    samples = (line.rsplit(" ", 1) for line in lines if not line.startswith("#"))
    return {series: float(value) for series, value in samples}


@dataclass
class Announce:
    clock_class: int
    utc_offset_s: int
    utc_offset_valid: bool
    leap61: bool
    payload: bytes = field(default=b"", compare=False)


def send_grant_request(server: Daemon, address: str, message_type: int) -> socket.socket:
    """Requests 1,000 s as a standard client at `address`. Returns its general socket."""
    client = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    client.settimeout(10)
    client.bind((address, GENERAL_PORT))
    client.sendto(encode_grant_request(address, message_type, 1000), (server.address, GENERAL_PORT))
    return client


def request_announce(server: Daemon) -> Announce | None:
    """Negotiates as a new standard client. Returns None if the server is not serving."""
    cancel_tlv = encode_tlv(CANCEL_TLV, bytes([ANNOUNCE << 4 | MAINTAIN_REQUEST_FLAG, 0]))
    with send_grant_request(server, allocate_address(), ANNOUNCE) as client:
        while get_message_type(message := client.recv(1500)) != ANNOUNCE:
            if message[44:] == cancel_tlv:
                return None
            tlv_type, granted_duration_s = struct.unpack_from("!H4xI", message, 44)
            assert tlv_type == GRANT_TLV and granted_duration_s > 0, message.hex()
    flags, utc_offset_s, clock_class = struct.unpack_from("!7xB36xh2xB", message)
    return Announce(
        clock_class,
        utc_offset_s,
        bool(flags & UTC_OFFSET_VALID_FLAG),
        bool(flags & LEAP61_FLAG),
        message,
    )
