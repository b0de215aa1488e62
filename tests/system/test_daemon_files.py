"""The clock page and the state file, when other processes share, delete or damage them."""

import contextlib
import fcntl
import json
import os
import shutil
import signal
import socket
import sys
from pathlib import Path
from typing import Callable

import pytest

from harness import UTC_OFFSET_S, run_command, wait_until
from page_reader import STALE_PAGE_RESULT, PageReader, read_checked_page
from ptp_messages import DOMAIN


@pytest.mark.parametrize("create_link", [os.symlink, os.link])
def test_link_to_the_page_of_another_daemon_is_refused(grandmaster, radio, create_link):
    grandmaster.start().wait_for_status(state="locked")
    create_link(grandmaster.page_path, radio.page_path)
    assert "is in use by another daemon" in radio.expect_start_failure()
    wait_until(lambda: read_checked_page(grandmaster).state == "locked", "the page is intact")


@pytest.mark.parametrize("name", ["../grandmaster/state", "link"])
def test_state_file_of_another_daemon_is_refused(grandmaster, radio, name):
    grandmaster.config["paths"]["state_file"] = "state"
    (radio.directory / "link").symlink_to(grandmaster.start().directory / "state")
    radio.config["paths"]["state_file"] = name
    assert "grandmaster/state is in use by another daemon" in radio.expect_start_failure()


def test_state_is_kept_by_default(grandmaster, radio):
    grandmaster.start()
    state_path = radio.start().directory / "clock.state"
    wait_until(state_path.exists, "the state is saved")
    for daemon in (radio, grandmaster):
        daemon.stop()
    radio.page_path.unlink()
    frequency_ppb = json.loads(state_path.read_text())["frequency_ppb"]
    radio.start().wait_for_status(state="free-running", frequency_ppb=frequency_ppb)


def test_signals_are_handled_after_an_ignored_state_file(radio):
    (radio.directory / "clock.state").write_text("not JSON")
    radio.start().wait_for_events("state_file_ignored")
    assert radio.stop() == 0


def test_page_that_is_deleted_with_its_lock_file_gets_another_epoch(grandmaster, radio):
    grandmaster.start()
    wait_until((radio.start().directory / "clock.state").exists, "the state is saved")
    radio.wait_for_status(state="locked")
    radio.stop()
    epoch = read_checked_page(radio).epoch
    PAGE_FAULTS["deleted_with_lock_file"](radio.page_path)
    radio.start().wait_for_status(state="locked")
    assert read_checked_page(radio).epoch != epoch


def overwrite_file(path, byte):
    with path.open("r+b") as file:
        file.write(byte * path.stat().st_size)


PAGE_FAULTS: dict[str, Callable[[Path], object]] = {
    "deleted": os.unlink,
    "deleted_with_lock_file": lambda path: run_command("rm", f"{path}.lock", path),
    "replaced_by_copy": lambda path: os.rename(shutil.copy(path, f"{path}.copy"), path),
    "zeroed": lambda path: overwrite_file(path, b"\0"),
    "overwritten": lambda path: overwrite_file(path, b"\xa5"),
    "emptied": lambda path: os.truncate(path, 0),
    "shortened": lambda path: os.truncate(path, 1000),
}


@pytest.mark.parametrize("fault", PAGE_FAULTS)
def test_lost_page_is_published_again(grandmaster, radio, fault):
    grandmaster.start()
    radio.start().run_ctl("wait-locked")
    before = read_checked_page(radio)
    with contextlib.closing(PageReader(radio.page_path)) as reader:
        PAGE_FAULTS[fault](radio.page_path)
        radio.wait_for_events("clock_page_restored")
        assert reader.read_clock()[0] == STALE_PAGE_RESULT
    after = read_checked_page(radio)
    assert (after.state, after.epoch) == ("locked", before.epoch)
    grandmaster.stop()
    wait_until(lambda: read_checked_page(radio).state == "holdover", "the lock expires")
    grandmaster.start()
    wait_until(lambda: read_checked_page(radio).state == "locked", "the new page is updated")
    assert "is in use by another daemon" in radio.expect_start_failure()
    assert len(radio.read_events("clock_page_restored")) == 1


def test_page_that_cannot_be_published_raises_an_alarm(grandmaster):
    data_path = grandmaster.start().directory / "data"
    data_path.write_text("data")
    data_path.rename(grandmaster.page_path)
    assert "is not a clock page" in grandmaster.get_status()["alarms"]["clock_page_lost"]
    assert grandmaster.page_path.read_text() == "data"
    grandmaster.page_path.unlink()
    assert grandmaster.get_status()["alarms"] == {}
    wait_until(lambda: read_checked_page(grandmaster).state == "locked", "the page is readable")


def test_sockets_return_after_their_directory_is_emptied(grandmaster):
    grandmaster.config["reference"] = {"source": "lease"}
    grandmaster.config["paths"]["management_socket"] = "management.sock"
    grandmaster.start()
    for path in set(grandmaster.directory.iterdir()) - {grandmaster.log_path}:
        path.unlink(missing_ok=True)
    wait_until(lambda: len(grandmaster.read_events("socket_restored")) == 2, "both sockets return")
    grandmaster.run_ctl("reference", "renew", "--duration-s", 600, "--utc-offset-s", UTC_OFFSET_S)
    grandmaster.wait_for_status(state="locked")
    paths = ["-s", grandmaster.directory / "management.sock", "-i", grandmaster.directory / "pmc"]
    result = run_command("pmc", "-u", "-b", 0, "-d", DOMAIN, *paths, "GET DEFAULT_DATA_SET")
    assert "RESPONSE" in result.stdout
    assert grandmaster.stop() == 0 and not grandmaster.socket_path.exists()


def test_socket_of_another_daemon_is_neither_replaced_nor_deleted(grandmaster):
    other_path = grandmaster.start().directory / "other.sock"
    with socket.socket(socket.AF_UNIX) as listener:
        listener.bind(str(other_path))
        listener.listen()
        inode = other_path.rename(grandmaster.socket_path).stat().st_ino
        assert "in use" in grandmaster.wait_for_events("socket_lost")[0]["error"]
        assert grandmaster.stop() == 0 and grandmaster.socket_path.stat().st_ino == inode


def test_daemon_exits_for_systemd_to_create_its_runtime_directory(grandmaster):
    directory = grandmaster.directory / "run"
    directory.mkdir()
    grandmaster.socket_path = grandmaster.config["paths"]["control_socket"] = directory / "control"
    grandmaster.start(env=os.environ | {"RUNTIME_DIRECTORY": str(directory)})
    directory.rename(grandmaster.directory / "deleted")
    assert grandmaster.process.wait(timeout=60) == 1
    assert f"cannot write to the runtime directory {directory}" in grandmaster.log_path.read_text()


def test_state_file_is_not_written_after_another_process_took_its_lock(grandmaster, radio):
    lock_path = radio.start().directory / "clock.state.lock"
    with (radio.directory / "other.lock").open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        os.rename(lock.name, lock_path)
        grandmaster.start()
        assert "in use" in radio.wait_for_events("state_file_not_saved")[0]["error"]
        assert not (radio.directory / "clock.state").exists()
    # A failed routine save is repeated after 1 minute.
    wait_until((radio.directory / "clock.state").exists, "the state is saved", timeout_s=180)


def run_application(page_path, statements, expected_status, setup=""):
    script = f"import mmap, os, page_reader; path = {bytes(page_path)!r}\n{setup}\n"
    script += f"reader = page_reader.PageReader(path)\n{statements}"
    environment = os.environ | {"PYTHONPATH": os.path.dirname(__file__)}
    options = {"env": environment, "cwd": page_path.parent, "expected_status": expected_status}
    run_command(sys.executable, "-c", script, **options)


@pytest.mark.parametrize("damage", ["os.truncate(path, 0)", "open(path, 'r+b').write(bytes(999))"])
def test_application_gets_an_error_from_a_damaged_page(grandmaster, damage):
    grandmaster.start().stop()
    statements = f"{damage}; raise SystemExit(reader.read_clock()[0])"
    run_application(grandmaster.page_path, statements, STALE_PAGE_RESULT)


def test_application_keeps_its_own_bus_errors(grandmaster):
    grandmaster.start().stop()
    statements = "data = mmap.mmap(os.open(path, os.O_RDWR), 0); os.truncate(path, 0); data[0]"
    run_application(grandmaster.page_path, statements, -signal.SIGBUS)
