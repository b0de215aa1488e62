"""Controls tests/mock_kernel, which adds suspend, PHCs and a bond to the real kernel."""

import ctypes
import mmap
import struct
from pathlib import Path

from harness import BUILD_DIRECTORY

HOST_STATE_FORMAT = "qi4x"


def make_adjtimex_prefix(
    max_error_us: int = 1000, status: int = 0, result: int = 0, tai_offset_s: int = 0
) -> list[str]:
    """Returns a command prefix that supplies the kernel's status of the system clock."""
    # modes, offset, freq, maxerror, esterror, status, and after 116 bytes, tai.
    timex = struct.pack("Illlli116xi", 0, 0, 0, max_error_us, 0, status, tai_offset_s).hex()
    injection = f"--inject=clock_adjtime:retval={result}:poke_exit=@arg2={timex}"
    return ["strace", "--daemonize", "--output=/dev/null", injection]


def make_date_prefix(shift_s: int) -> list[str]:
    """Returns a command prefix that adds `shift_s` to the system clock."""
    library_path = BUILD_DIRECTORY / "test-bin/libmock_date.so"
    return ["env", f"LD_PRELOAD={library_path}", f"MOCK_DATE_SHIFT_S={shift_s}"]


class DriverState(ctypes.Structure):
    _fields_ = [
        ("phc_offset_ns", ctypes.c_int64),
        ("frequency", ctypes.c_int64),
        ("has_lost_timestamping", ctypes.c_bool),
        ("blocks_main_thread", ctypes.c_bool),
        ("is_main_thread_blocked", ctypes.c_bool),
        ("has_lost_carrier", ctypes.c_bool),
        ("timestamping_request_count", ctypes.c_int),
        ("keeps_receive_timestamping", ctypes.c_bool),
        ("blocks_workers", ctypes.c_bool),
        ("phc_offset_start_ns", ctypes.c_int64),
        ("next_phc_offset_ns", ctypes.c_int64),
        ("stamps_without_request", ctypes.c_bool),
    ]


class MockKernel:
    def __init__(self, directory: Path) -> None:
        self.state_path = directory / "mock-kernel-state"
        self.state_path.write_bytes(bytes(mmap.PAGESIZE))
        with self.state_path.open("r+b") as file:
            memory = mmap.mmap(file.fileno(), 0)
        self.driver = DriverState.from_buffer(memory, struct.calcsize(HOST_STATE_FORMAT))
        library_path = BUILD_DIRECTORY / "test-bin/libmock_kernel.so"
        self.command_prefix = ["env", f"LD_PRELOAD={library_path}"]
        self.command_prefix += [f"MOCK_KERNEL_STATE={self.state_path}"]

    def set_state(self, suspended_ns: int = 0, active_phc_index: int = 0) -> None:
        # The file is mapped, so it must not be truncated.
        with self.state_path.open("r+b") as file:
            file.write(struct.pack(HOST_STATE_FORMAT, suspended_ns, active_phc_index))
