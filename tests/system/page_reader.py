"""Reads a clock page through libsynctree, as an application does."""

import contextlib
import ctypes
import time
from pathlib import Path

from harness import BUILD_DIRECTORY, UTC_OFFSET_S, Daemon, wait_until

LIBRARY_PATH = BUILD_DIRECTORY / "lib/libsynctree.so"
STALE_PAGE_RESULT = 6
READING_UTC_OFFSET_VALID_FLAG = 0x1
READING_PROVEN_FLAG = 0x8
READING_HEALTHY_HOLDOVER_FLAG = 0x20
STATE_NAMES = ("free-running", "locked", "holdover")


class Reading(ctypes.Structure):
    _fields_ = [
        ("time_ns", ctypes.c_int64),
        ("bound_ns", ctypes.c_int64),
        ("oscillator_ns", ctypes.c_int64),
        ("frequency_ppb", ctypes.c_double),
        ("grandmaster", ctypes.c_uint64),
        ("parent", ctypes.c_uint64),
        ("epoch", ctypes.c_uint32),
        ("state_value", ctypes.c_int),
        ("utc_offset_s", ctypes.c_int32),
        ("flags", ctypes.c_uint32),
    ]

    @property
    def state(self) -> str:
        return STATE_NAMES[self.state_value]


class PageReader:
    """An open reader. `open_result` is the result of synctree_open."""

    def __init__(self, page_path: Path, library_path: Path = LIBRARY_PATH) -> None:
        self.library = ctypes.CDLL(str(library_path))
        self.handle = ctypes.c_void_p()
        self.open_result = self.library.synctree_open(bytes(page_path), ctypes.byref(self.handle))

    def read_clock(self) -> tuple[int, Reading]:
        reading = Reading()
        return self.library.synctree_read(self.handle, ctypes.byref(reading)), reading

    def close(self) -> None:
        self.library.synctree_close(self.handle)


def read_page(page_path: Path) -> Reading | None:
    """Returns None if the page opens but the read fails."""
    with contextlib.closing(PageReader(page_path)) as reader:
        assert reader.open_result == 0
        result, reading = reader.read_clock()
    return reading if result == 0 else None


def try_read_checked_page(daemon: Daemon, shift_s: int = 0) -> Reading | None:
    """Reads the page and checks its bound. True time is the system clock + `shift_s`."""
    earliest_ns = time.time_ns()
    reading = read_page(daemon.page_path)
    latest_ns = time.time_ns()
    if reading is not None:
        utc_ns = reading.time_ns - (UTC_OFFSET_S + shift_s) * 10**9
        assert earliest_ns - reading.bound_ns <= utc_ns <= latest_ns + reading.bound_ns
    return reading


def read_checked_page(daemon: Daemon, shift_s: int = 0) -> Reading:
    """Retries, because a read fails while the daemon is preempted inside an update."""
    reading = wait_until(lambda: try_read_checked_page(daemon, shift_s), "the page is available")
    assert reading is not None
    return reading
