"""Runs a test on the fast path, whose BPF filter it attaches only in its own namespace."""

import ctypes
import os
from pathlib import Path
from typing import Iterator

import pytest

from harness import run_command

CLONE_NEWNET = 0x40000000


def use_packet_path(name: str) -> Iterator[str]:
    """For "fast", moves this thread, and all that it starts, to a new network namespace."""
    if name == "udp":
        yield name
        return
    if os.geteuid() != 0 or Path("/proc/self/uid_map").read_text().split()[2] != "4294967295":
        pytest.skip("BPF needs root, outside any user namespace")
    libc = ctypes.CDLL(None)
    with open("/proc/thread-self/ns/net", "rb") as previous_namespace:
        assert libc.unshare(CLONE_NEWNET) == 0
        try:
            run_command(*"ip link set lo up".split())
            # A raw frame has no cached route, so the kernel validates its loopback addresses.
            for setting in ("route_localnet", "accept_local"):
                Path(f"/proc/sys/net/ipv4/conf/lo/{setting}").write_text("1")
            yield name
        finally:
            assert libc.setns(previous_namespace.fileno(), CLONE_NEWNET) == 0


@pytest.fixture(name="packet_path", params=["udp", "fast"])
def use_both_packet_paths(request: pytest.FixtureRequest) -> Iterator[str]:
    """A module that imports this runs each of its tests with a `network` on both paths."""
    yield from use_packet_path(request.param)
