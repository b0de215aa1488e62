"""Reads the values of the resources from the clock page, which stays true if the daemon stops."""

import ctypes
import threading
from pathlib import Path

PREFIX = Path(__file__).parents[3]
LIBRARY_NAME = "libsynctree.so.0"
FREE_RUNNING, LOCKED, HOLDOVER = range(3)
STATE_NAMES = ("FREERUN", "LOCKED", "HOLDOVER")
STALE_PAGE_RESULT, UNAVAILABLE_RESULT = 6, 7
HEALTHY_HOLDOVER_FLAG = 0x20
CLOCK_REALTIME = 0
# A read fails while the daemon is preempted inside an update, which is no loss of the time.
MAX_UNAVAILABLE_COUNT = 5

SYNC_STATE = "/sync/sync-status/sync-state"
OS_CLOCK_STATE = "/sync/sync-status/os-clock-sync-state"
LOCK_STATE = "/sync/ptp-status/lock-state"
CLOCK_CLASS = "/sync/ptp-status/clock-class"

# By resource.
Values = dict[str, str]
UNKNOWN_VALUES = dict.fromkeys((SYNC_STATE, OS_CLOCK_STATE, LOCK_STATE), "FREERUN") | {
    CLOCK_CLASS: "248"
}


class Reading(ctypes.Structure):
    _fields_ = [
        *((name, ctypes.c_int64) for name in ("time_ns", "bound_ns", "oscillator_ns")),
        ("frequency_ppb", ctypes.c_double),
        *((name, ctypes.c_uint64) for name in ("grandmaster", "parent")),
        *((name, ctypes.c_uint32) for name in ("epoch", "state", "utc_offset_s", "flags")),
    ]


class SystemReading(ctypes.Structure):
    _fields_ = [
        *((name, ctypes.c_int64) for name in ("time_ns", "bound_ns", "offset_ns")),
        ("state", ctypes.c_uint32),
    ]


class ClockState:
    """One thread calls `update_values`. Others read `values`, and wait on `condition`."""

    def __init__(self, page_path: str, holdover_budget_ns: int) -> None:
        # An installation has the library in the directory of its architecture.
        library_path, *_ = *PREFIX.glob(f"lib/{LIBRARY_NAME}"), LIBRARY_NAME
        self.library, self.reader = ctypes.CDLL(str(library_path)), ctypes.c_void_p()
        self.page_path, self.holdover_budget_ns = page_path, holdover_budget_ns
        self.unavailable_count = 0
        self.condition = threading.Condition()
        self.values = UNKNOWN_VALUES

    def derive_values(self, reading: Reading) -> Values:
        state, clock_class = reading.state, (248, 6, 135)[reading.state]
        if state == HOLDOVER and reading.bound_ns > self.holdover_budget_ns:
            state, clock_class = FREE_RUNNING, 165
        elif state == LOCKED and reading.flags & HEALTHY_HOLDOVER_FLAG:
            clock_class = 7
        system = SystemReading()  # It stays free-running if the call fails.
        self.library.synctree_read_system_clock(self.reader, CLOCK_REALTIME, ctypes.byref(system))
        return {
            SYNC_STATE: STATE_NAMES[state],
            OS_CLOCK_STATE: STATE_NAMES[state and system.state],
            LOCK_STATE: STATE_NAMES[state],
            CLOCK_CLASS: str(clock_class),
        }

    def read_values(self) -> Values:
        library, reading = self.library, Reading()
        if not self.reader:
            library.synctree_open(bytes(Path(self.page_path)), ctypes.byref(self.reader))
        result = library.synctree_read(self.reader, ctypes.byref(reading))
        self.unavailable_count = self.unavailable_count + 1 if result == UNAVAILABLE_RESULT else 0
        if result == STALE_PAGE_RESULT:
            library.synctree_close(self.reader)
            self.reader = ctypes.c_void_p()
        if 0 < self.unavailable_count <= MAX_UNAVAILABLE_COUNT:
            return self.values
        return UNKNOWN_VALUES if result else self.derive_values(reading)

    def update_values(self) -> None:
        if (values := self.read_values()) != self.values:
            with self.condition:
                self.values = values
                self.condition.notify_all()
