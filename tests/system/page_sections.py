"""Reads the sections that follow the clock page in its file."""

import struct

SECTION_NAMES = ["checkpoint", "lost_time", "second_verdict", "subscribers"]
SLOT_SIZE = 2**20
SLOT_HEADER = struct.Struct("QQQ")


def compute_section_offset(name):
    return 2**16 + 2 * SLOT_SIZE * SECTION_NAMES.index(name)


def read_section(page_path, name):
    """Returns the data of the slot with the higher generation."""
    contents = page_path.read_bytes()[compute_section_offset(name) :].ljust(2 * SLOT_SIZE, b"\0")
    generation, size, _, offset = max(
        (*SLOT_HEADER.unpack_from(contents, offset), offset) for offset in (0, SLOT_SIZE)
    )
    assert generation > 0, f"{page_path} has no section {name}"
    return contents[offset + SLOT_HEADER.size :][:size]
