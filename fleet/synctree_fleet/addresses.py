"""Parses the addresses of the inventory."""

import re
import socket

# With colons, with hyphens, in Cisco's groups of four, or bare.
MAC_ADDRESS_PATTERN = re.compile(
    r"[0-9a-f]{2}([:-]?)(?:[0-9a-f]{2}\1){4}[0-9a-f]{2}|(?:[0-9a-f]{4}\.){2}[0-9a-f]{4}"
)
# A daemon reports no MAC address, so this and a grandmaster's name identify its G.8275.1 links.
ETHERNET_PREFIX = "ethernet:"


def parse_address(text: str, column: str = "address") -> str:
    """Returns the canonical form of a unicast address."""
    family = socket.AF_INET6 if ":" in text else socket.AF_INET
    try:
        packed = socket.inet_pton(family, text)
    except (OSError, ValueError):
        raise ValueError(f"{column} must be an IPv4 or IPv6 address, got {text!r}") from None
    if family == socket.AF_INET and 0 < packed[0] < 224:
        return text  # inet_pton accepts only the canonical form.
    if packed.startswith(bytes(10) + b"\xff\xff"):
        family, packed = socket.AF_INET, packed[12:]
    if not any(packed) or packed[0] >= (224 if family == socket.AF_INET else 255):
        raise ValueError(f"{column} must be a unicast address, got {text!r}")
    if family == socket.AF_INET6 and b"\xfe\x80" <= packed < b"\xfe\xc0":
        raise ValueError(f"{column} must not be link-local, got {text!r}")
    return socket.inet_ntop(family, packed)


def parse_mac_address(text: str) -> str:
    """Returns the canonical form of a unicast MAC address."""
    if not MAC_ADDRESS_PATTERN.fullmatch(text := text.lower()):
        raise ValueError(f"address must be a MAC address on an Ethernet port, got {text!r}")
    packed = bytes.fromhex(re.sub("[:.-]", "", text))
    if packed[0] & 1 or not any(packed):
        raise ValueError(f"address must be a unicast address, got {text!r}")
    return packed.hex(":")
