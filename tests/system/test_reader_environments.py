"""libsynctree in applications with their own signal handling, and in containers."""

import signal
import uuid

import pytest

from harness import BUILD_DIRECTORY, run_command, wait_until
from page_reader import STALE_PAGE_RESULT
from test_daemon_files import run_application

CONTAINER_MOUNTS = [
    "mount --bind boot_id /proc/sys/kernel/random/boot_id",
    "mount -t tmpfs tmpfs /proc/sys",
    "mount -t tmpfs tmpfs /proc",
]


def read_in_container(daemon, mount_command, *unshare_options):
    (daemon.directory / "boot_id").write_text(f"{uuid.uuid4()}\n")
    script = f'{mount_command} && LD_LIBRARY_PATH="$0/lib" "$0/bin/read_clock" clock 2>&1'
    command = ["unshare", "--map-root-user", "--mount", *unshare_options, "sh", "-c", script]
    return run_command(*command, BUILD_DIRECTORY, cwd=daemon.directory, expected_status=None).stdout


@pytest.mark.parametrize("mount_command", CONTAINER_MOUNTS)
def test_reader_needs_no_boot_id(grandmaster, mount_command):
    grandmaster.start()
    wait_until(lambda: "  locked" in read_in_container(grandmaster, mount_command), "a read", 20)


def test_reader_without_proc_notices_another_time_namespace(grandmaster):
    options = ["--time", "--monotonic=1", "--boottime=1", "--fork"]
    assert "time namespace" in read_in_container(grandmaster.start(), CONTAINER_MOUNTS[2], *options)


def test_truncation_does_not_kill_a_thread_that_blocks_signals(grandmaster):
    grandmaster.start().stop()
    statements = """import signal
signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals())
os.truncate(path, 0)
result = reader.read_clock()[0]
assert signal.SIGBUS in signal.pthread_sigmask(signal.SIG_BLOCK, [])
raise SystemExit(result)"""
    run_application(grandmaster.page_path, statements, STALE_PAGE_RESULT)


def test_one_shot_handler_of_the_application_runs_once(grandmaster):
    grandmaster.start().stop()
    # sysv_signal sets SA_RESETHAND, and getpid is a handler that returns.
    setup = "import ctypes, signal; libc = ctypes.CDLL(None); signal.alarm(30)\n"
    setup += "libc.sysv_signal(int(signal.SIGBUS), libc.getpid)"
    statements = "data = mmap.mmap(os.open(path, os.O_RDWR), 0); os.truncate(path, 0); data[0]"
    run_application(grandmaster.page_path, statements, -signal.SIGBUS, setup)
