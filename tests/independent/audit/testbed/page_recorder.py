"""Reads every clock page through libsynctree, about 50 times a second, until it is killed."""

import ctypes
import json
import random
import sys
import time
from ctypes import byref, c_char, c_double, c_int32, c_int64, c_uint32, c_void_p
from pathlib import Path
from typing import BinaryIO

from ..model import READ_FAILED
from .fleet import get_page_path
from .manifest import load_hosts
from .topology import Host

MAX_NEIGHBOR_COUNT = 32
ROUNDS_PER_NEIGHBOR_READ = 3


class Reading(ctypes.Structure):
    """A synctree_reading, and then the call's other results. The times are on CLOCK_MONOTONIC."""

    _fields_ = [
        *((name, c_int64) for name in ("time_ns", "bound_ns", "oscillator_ns")),
        ("frequency_ppb", c_double),
        *((name, c_int64) for name in ("grandmaster", "parent")),
        *((name, c_int32) for name in ("epoch", "state", "utc_offset_s", "flags")),
        ("frequency_bound_ppb", c_double),
        *((name, c_int64) for name in ("before_ns", "after_ns")),
        *((name, c_int32) for name in ("node", "result")),
    ]


class Neighbor(ctypes.Structure):
    """A synctree_neighbor."""

    _fields_ = [
        ("name", c_char * 64),
        *((name, c_int64) for name in ("identity", "bound_ns", "min_offset_ns", "max_offset_ns")),
        *((name, c_int32) for name in ("epoch", "condition", "flags", "reserved")),
    ]


class Relation(ctypes.Structure):
    """A read of the relative bound at `before_ns`, which both radios' readings follow."""

    _fields_ = [("before_ns", c_int64), ("neighbor", Neighbor), ("own", Reading), ("peer", Reading)]


class Page:
    def __init__(self, host: Host, library: ctypes.CDLL) -> None:
        self.host, self.library = host, library
        self.oscillator = (c_double * len(host.oscillator))(*host.oscillator)
        self.select_oscillator = ctypes.CDLL(None).audit_select_oscillator
        self.path = get_page_path(host)
        self.inode = 0
        self.reader, self.neighbor_reader = c_void_p(), c_void_p()

    def open_new_file(self) -> None:
        """A power cycle deletes the page, and restarts the application too."""
        try:
            inode = self.path.stat().st_ino
        except FileNotFoundError:
            inode = 0
        if inode == self.inode and self.reader:
            return
        self.select_oscillator(self.oscillator)
        self.library.synctree_close(self.reader)
        self.library.synctree_close_neighbors(self.neighbor_reader)
        self.inode, self.reader, self.neighbor_reader = inode, c_void_p(), c_void_p()
        self.library.synctree_open(bytes(self.path), byref(self.reader))
        if self.host.neighbors:
            self.library.synctree_open_neighbors(bytes(self.path), byref(self.neighbor_reader))

    def read_clock(self) -> Reading:
        reading, bound_ppb = Reading(), c_double()
        self.select_oscillator(self.oscillator)
        reading.before_ns = time.monotonic_ns()
        result = self.library.synctree_read_with_frequency_bound(
            self.reader, byref(reading), byref(bound_ppb)
        )
        reading.after_ns = time.monotonic_ns()
        reading.node, reading.result = self.host.index, result
        reading.frequency_bound_ppb = bound_ppb
        if result != 0:
            reading.state = READ_FAILED
        return reading

    def record_relations(self, pages: dict[str, "Page"], output: BinaryIO) -> None:
        neighbors, count = (Neighbor * MAX_NEIGHBOR_COUNT)(), c_uint32()
        self.select_oscillator(self.oscillator)
        before_ns = time.monotonic_ns()
        arguments = self.neighbor_reader, neighbors, MAX_NEIGHBOR_COUNT, byref(count)
        if self.library.synctree_read_neighbors(*arguments) == 0:
            own = self.read_clock()
            for neighbor in neighbors[: count.value]:
                peer = pages[neighbor.name.decode()].read_clock()
                output.write(bytes(Relation(before_ns, neighbor, own, peer)))


def record_pages(directory: Path, library_path: str) -> None:
    library = ctypes.CDLL(library_path)
    hosts = load_hosts(json.loads((directory / "hosts.json").read_text()))
    pages = {host.name: Page(host, library) for host in hosts if host.is_daemon}
    with (directory / "readings.bin").open("wb") as readings:
        with (directory / "relations.bin").open("wb") as relations:
            while True:
                for page in pages.values():
                    page.open_new_file()
                    readings.write(bytes(page.read_clock()))
                    if page.neighbor_reader and random.randrange(ROUNDS_PER_NEIGHBOR_READ) == 0:
                        page.record_relations(pages, relations)
                readings.flush()
                time.sleep(random.uniform(0.01, 0.025))


if __name__ == "__main__":
    record_pages(Path(sys.argv[1]), sys.argv[2])
