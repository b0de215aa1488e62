"""Decodes the sections of a report into what `commission` and `apply` need of a radio."""

import functools
import math
import struct
import zlib

from .addresses import ETHERNET_PREFIX
from .classes import Table
from .config_digest import ConfigDigest
from .report_table import (
    SECTION_HEADER_SIZE,
    STATE_LAYOUTS,
    CLOCK_STATES,
    decode_state,
    format_address,
)
from .running_fleet import RunningLink, RunningNode, extract_link_options

# The order is that of the wire; see src/daemon/metrics/report_details.cpp.
NODE_LIMIT_KEYS = """max_timestamp_error_ns max_offset_ppb max_drift_ppb_per_s max_wander_ppb
max_error_ns""".split()
PATH_LIMIT_KEYS = """delay_asymmetry_ns max_correction_error_ppm max_asymmetry_ns min_round_trip_ns
floor_window_s max_asymmetry_change_ns max_round_trip_change_ns cooling_allowance_ns""".split()
MEASUREMENT_KEYS = (
    "surveyed_ns lowest_ns assumed_ns asymmetry_ns max_asymmetry_ns min_bound_ns".split()
)
AUTHENTICATION_MODES = ("off", "permissive", "enforced")

NODE_FIELDS = struct.Struct(">H32sq")  # The port, the digests and the edit time.
NODE_SETTINGS = struct.Struct(f">BBBI{len(NODE_LIMIT_KEYS)}d")
KEY_FIELDS = struct.Struct(">I4s")
LINK_SETTINGS = struct.Struct(f">16sHB{len(PATH_LIMIT_KEYS)}d")
LINK_MEASUREMENTS = struct.Struct(f">{len(MEASUREMENT_KEYS) - 1}df")
LINK_SETTINGS_END = SECTION_HEADER_SIZE + LINK_SETTINGS.size
LINK_MEASUREMENTS_END = LINK_SETTINGS_END + LINK_MEASUREMENTS.size
SHORT_EXCHANGE_FLAG, FLOOR_LOWERED_FLAG = 1, 2
BOUND_FIELD = struct.Struct(">f")
MAX_MAGNITUDE = 1e12


def select_numbers(keys: list[str], values: tuple[float, ...] | list[float]) -> Table:
    """Omits NaN, which stands for an absent value, and any value that no daemon can have."""
    return {key: value for key, value in zip(keys, values) if abs(value) < MAX_MAGNITUDE}


def split_text(data: bytes) -> tuple[str, bytes]:
    """Returns the text after its size octet, and the rest of `data`."""
    end = 1 + data[0]
    text = data[1:end].decode()
    if len(data) < end or not text.isprintable():
        raise ValueError(f"a text is truncated or has a control character: {text!r}")
    return text, data[end:]


@functools.lru_cache(maxsize=4096)
def decode_node_settings(data: bytes) -> tuple[int, str, int, Table, str]:
    """Returns the domain, authentication mode, signing key, limits and accepted keys."""
    domain, is_software, mode, key_id, *values = NODE_SETTINGS.unpack_from(data)
    interface, data = split_text(data[NODE_SETTINGS.size :])
    limits = select_numbers(NODE_LIMIT_KEYS, values)
    limits["max_timestamp_error_ns"] = math.ceil(values[0])
    limits |= {"timestamping": "software" if is_software else "hardware", "interface": interface}
    keys = (KEY_FIELDS.unpack_from(data, 1 + index * KEY_FIELDS.size) for index in range(data[0]))
    key_text = " ".join(f"{number}:{fingerprint.hex()}" for number, fingerprint in keys)
    return domain, AUTHENTICATION_MODES[mode], key_id, limits, key_text


@functools.lru_cache(maxsize=1 << 15)
def decode_link_settings(fields: bytes, texts: bytes) -> tuple[int, str, str, Table, Table, Table]:
    """Returns the parent's checksum, address and name, the limits, options and fixed values."""
    address, port, flags, *values = LINK_SETTINGS.unpack(fields)
    interface, texts = split_text(texts)
    limits = select_numbers(PATH_LIMIT_KEYS, values)
    if not limits.keys() >= set(PATH_LIMIT_KEYS[:2]):
        raise ValueError("a link lacks delay_asymmetry_ns or max_correction_error_ppm")
    has_short_exchange = bool(flags & SHORT_EXCHANGE_FLAG)
    options = {"port": port, "interface": interface, "short_exchange": has_short_exchange}
    measurement = {"floor_lowered": int(bool(flags & FLOOR_LOWERED_FLAG))}
    if "floor_window_s" in limits and "cooling_allowance_ns" not in limits:
        measurement["window_s"] = limits["floor_window_s"]
    name = split_text(texts)[0]
    parent_address = format_address(address) if any(address) else ETHERNET_PREFIX + name
    parent = zlib.crc32(address), parent_address, name
    return *parent, limits, extract_link_options(options), measurement


def decode_running_node(address: str, time_s: float, sections: list[bytes]) -> RunningNode:
    """`sections` are those of one generation, by index. Raises one of DECODING_ERRORS.

    The nodes share their tables of limits and options.
    """
    state_section, node_section, *link_sections = sections
    fields_end, numbers = STATE_LAYOUTS[state_section[SECTION_HEADER_SIZE]]
    state = decode_state(state_section[SECTION_HEADER_SIZE:fields_end])
    port, digests, edit_time_ms = NODE_FIELDS.unpack_from(node_section, SECTION_HEADER_SIZE)
    settings = node_section[SECTION_HEADER_SIZE + NODE_FIELDS.size :]
    domain, mode, key_id, limits, key_text = decode_node_settings(settings)
    digest = ConfigDigest._make([*digests.hex(" ", 8).split(), key_text, edit_time_ms])
    measurement: dict[str, float] = {"state": CLOCK_STATES.index(state.state)}
    if state.has_reference:
        measurement["reference_active"] = state.follows_reference
    if key_id:
        measurement["key_id"] = key_id
    links, bound_offset = {}, fields_end + numbers.size
    for reported, section in zip(state.links, link_sections, strict=True):
        checksum, parent_address, name, path_limits, options, fixed_values = decode_link_settings(
            section[SECTION_HEADER_SIZE:LINK_SETTINGS_END], section[LINK_MEASUREMENTS_END:]
        )
        if checksum != reported.address_checksum:
            raise ValueError("a link section is of another parent than the state section")
        values = select_numbers(
            MEASUREMENT_KEYS, LINK_MEASUREMENTS.unpack_from(section, LINK_SETTINGS_END)
        )
        (bound_ns,) = BOUND_FIELD.unpack(state_section[bound_offset : bound_offset + 2] + b"\0\0")
        if bound_ns >= 0:
            values["bound_ns"] = bound_ns
        if "cooling_allowance_ns" in path_limits:  # As in `parse_node`.
            values.pop("surveyed_ns", None)
        values |= fixed_values
        links[parent_address] = RunningLink(
            name, reported.condition, path_limits, options, False, values
        )
        bound_offset += 2
    return RunningNode(
        address, time_s, False, state.role, mode, limits, domain, port, digest, measurement, links
    )
