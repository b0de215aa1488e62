"""Readers and monitors that a child process inherits across fork."""

import os
import sys

import pytest

from harness import run_command

TIME_NAMESPACE_RESULT = 9
SHARED_MONITOR_RESULT = 11
REALTIME_OFFSET_OFFSET = 168

PRELUDE = """
import ctypes, os, select, sys, page_reader
path = os.fsencode(sys.argv[1])
reader = page_reader.PageReader(path)
library = reader.library
monitor = ctypes.c_void_p()
assert library.synctree_open_monitor(path, ctypes.byref(monitor)) == 0
descriptor = library.synctree_get_monitor_descriptor(monitor)

def read_monitor():
    return library.synctree_read_monitor(monitor, ctypes.create_string_buffer(64))

def run_in_child(function, after_fork=lambda: None):
    read_end, write_end = os.pipe()
    if (pid := os.fork()) == 0:
        os.read(read_end, 1)
        os._exit(function())
    after_fork()
    os.write(write_end, b"x")
    print(os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1]))
"""


@pytest.fixture
def run_script(grandmaster):
    """The daemon is stopped, so that no update makes a read unavailable or raises an event."""
    grandmaster.start().wait_for_status(state="locked")
    grandmaster.stop()

    def run_statements(statements):
        command = ["unshare", "--map-root-user", sys.executable, "-c", PRELUDE + statements]
        environment = os.environ | {"PYTHONPATH": os.path.dirname(__file__)}
        output = run_command(*command, grandmaster.page_path, env=environment).stdout
        return [int(word) for word in output.split()]

    return run_statements


@pytest.mark.parametrize("offset_s, expected", [(0, 0), (1, TIME_NAMESPACE_RESULT)])
def test_inherited_reader_checks_the_time_namespace(run_script, offset_s, expected):
    statements = f"""
CLONE_NEWTIME = 0x80
assert ctypes.CDLL(None).unshare(CLONE_NEWTIME) == 0
with open("/proc/self/timens_offsets", "w") as file:
    file.write("monotonic {offset_s} 0\\nboottime {offset_s} 0\\n")
run_in_child(lambda: reader.read_clock()[0])
print(reader.read_clock()[0])
"""
    assert run_script(statements) == [expected, 0]


def test_reader_without_proc_accepts_a_realtime_step(run_script):
    statements = f"""
with open(path, "r+b") as page:  # As if CLOCK_REALTIME had stepped since the last update.
    page.seek({REALTIME_OFFSET_OFFSET})
    page.write(bytes(8))
os.chroot(os.path.dirname(path))
print(reader.read_clock()[0])
"""
    assert run_script(statements) == [0]


def test_monitor_passes_to_a_child_and_back(run_script):
    statements = "print(read_monitor()); run_in_child(read_monitor); print(read_monitor())"
    assert run_script(statements) == [0, 0, 0]


def test_inherited_monitor_fails_if_another_process_reads_it(run_script):
    statements = "run_in_child(read_monitor, read_monitor); print(read_monitor())"
    assert run_script(statements) == [SHARED_MONITOR_RESULT, 0]


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="fork shares the descriptor")
def test_inherited_monitor_keeps_an_event_that_another_process_reads(run_script):
    statements = """
assert select.select([descriptor], [], [], 10)[0]
run_in_child(lambda: len(select.select([descriptor], [], [], 0)[0]), read_monitor)
"""
    # A child that is delayed by 500 ms sees the next event.
    if any(run_script(statements) == [0] for _ in range(5)):
        pytest.fail("the descriptor is not readable in the child")
