"""Starts, pins and measures the processes of a benchmark."""

import ctypes
import os
import socket
import subprocess
import time
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path
from typing import Any

PIDFD_GETFD_SYSCALL = 438

Process = subprocess.Popen[bytes]


@contextmanager
def start_process(command: Sequence[object], **options: Any) -> Iterator[Process]:
    with subprocess.Popen([str(word) for word in command], **options) as process:
        try:
            yield process
        finally:
            process.kill()


def pin_command(cpus: Sequence[int], *command: object) -> list[str]:
    return ["taskset", "--cpu-list", ",".join(map(str, cpus)), *map(str, command)]


def read_cpu_time_s(*process_ids: int) -> float:
    paths = (path for pid in process_ids for path in Path(f"/proc/{pid}/task").glob("*/schedstat"))
    return sum(int(path.read_text().split()[0]) for path in paths) * 1e-9


def measure_cpu_use(process: Process, duration_s: float, *kernel_thread_ids: int) -> float:
    """Return the mean number of cores that `process` and the threads use in `duration_s`."""
    process_ids = (process.pid, *kernel_thread_ids)
    start_cpu_s, start_s = read_cpu_time_s(*process_ids), time.monotonic()
    time.sleep(duration_s)
    return (read_cpu_time_s(*process_ids) - start_cpu_s) / (time.monotonic() - start_s)


def read_private_memory_bytes(process: Process) -> int:
    """Return the anonymous memory: heap, stacks and modified pages of libraries."""
    words = Path(f"/proc/{process.pid}/smaps_rollup").read_text().split()
    return int(words[words.index("Anonymous:") + 1]) * 1024


def set_socket_buffer_sizes(process: Process, size_bytes: int) -> None:
    """Set SO_RCVBUF and SO_SNDBUF on every socket of `process`."""
    libc = ctypes.CDLL(None, use_errno=True)
    with open(os.pidfd_open(process.pid), "rb") as pidfd:
        for path in Path(f"/proc/{process.pid}/fd").iterdir():
            if not os.readlink(path).startswith("socket:"):
                continue
            descriptor = libc.syscall(PIDFD_GETFD_SYSCALL, pidfd.fileno(), int(path.name), 0)
            if descriptor < 0:
                raise OSError(ctypes.get_errno(), f"pidfd_getfd failed for {path}")
            with socket.socket(fileno=descriptor) as duplicate:
                for option in (socket.SO_RCVBUF, socket.SO_SNDBUF):
                    duplicate.setsockopt(socket.SOL_SOCKET, option, size_bytes)
