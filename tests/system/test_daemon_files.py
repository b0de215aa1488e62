"""The clock page and the state file, when other processes share, delete or damage them."""

import contextlib
import json
import os
import shutil
import signal
import sys
from pathlib import Path
from typing import Callable

import pytest

from harness import run_command, wait_until
from page_reader import STALE_PAGE_RESULT, PageReader, read_checked_page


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


def run_application(page_path, statements, expected_status):
    script = f"import mmap, os, page_reader; path = {bytes(page_path)!r}\n"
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
