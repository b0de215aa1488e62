"""The files that releases stored, their daemons, and the programs built against them, still work.

fixtures/0.4.0/ holds the unedited files of two daemons of that release, after 70 s on loopback.
"""

import contextlib
import json
import os
import shutil
import time
from pathlib import Path

import pytest

from harness import BUILD_DIRECTORY, SOURCE_DIRECTORY, UTC_OFFSET_S
from harness import run_command, wait_until
from page_reader import LIBRARY_PATH, PageReader, read_checked_page

FIXTURE_DIRECTORY = Path(__file__).parent / "fixtures/0.4.0"
RELEASE_COMMIT = "4387b2b15528e4f548b1cfa918a861481b96e511"
INVALID_PAGE_RESULT = 3

pytestmark = pytest.mark.xdist_group("upgrade")


@pytest.mark.parametrize("role", ["grandmaster", "radio"])
def test_old_state_file_is_read(request, role):
    daemon = request.getfixturevalue(role)
    path = shutil.copy(FIXTURE_DIRECTORY / f"{role}.json", daemon.directory)
    frequency_ppb = json.loads(Path(path).read_text())["frequency_ppb"]
    daemon.config["paths"]["state_file"] = path
    daemon.start().wait_for_status(frequency_ppb=frequency_ppb)
    assert daemon.read_events("state_file_ignored") == []


def test_page_from_before_0_7_0_is_refused_and_replaced(grandmaster, radio):
    shutil.copy(FIXTURE_DIRECTORY / "radio.clock", radio.page_path)
    with contextlib.closing(PageReader(radio.page_path)) as reader:
        assert reader.open_result == INVALID_PAGE_RESULT
    grandmaster.start()
    radio.start().run_ctl("wait-locked")
    assert read_checked_page(radio).state == "locked"


@pytest.fixture(scope="module")
def old_build_directory(tmp_path_factory):
    """Holds 0.7.0's daemon, library and example program, built from the history."""
    git = ["git", "-C", SOURCE_DIRECTORY]
    if run_command(*git, "cat-file", "-e", RELEASE_COMMIT, expected_status=None).returncode:
        pytest.skip("the sources of 0.7.0 require a clone with its history")
    directory = BUILD_DIRECTORY / "release-0.7.0"
    directory.mkdir(exist_ok=True)
    archive_path = tmp_path_factory.mktemp("release") / "sources.tar"
    run_command(*git, "archive", "--output", archive_path, RELEASE_COMMIT)
    run_command("tar", "-xf", archive_path, cwd=directory)
    run_command(*"cmake -G Ninja -B build -DSYNCTREE_PARTS=daemon".split(), cwd=directory)
    # At idle priority, the compilers do not disturb the tests that run beside them.
    build_command = "chrt --idle 0 ninja -C build synctreed read_clock -j".split()
    run_command(*build_command, len(os.sched_getaffinity(0)), cwd=directory, timeout_s=3600)
    return directory / "build"


def start_old_daemon(daemon, old_build_directory):
    leap_table_path = daemon.config["paths"].pop("leap_table")
    daemon.start([old_build_directory / "bin/synctreed"])
    daemon.config["paths"]["leap_table"] = leap_table_path
    return daemon


def test_upgraded_grandmaster_keeps_its_holdover_bound(grandmaster, old_build_directory):
    grandmaster.config["reference"] = {"source": "lease"}
    start_old_daemon(grandmaster, old_build_directory)
    grandmaster.run_ctl("reference", "renew", "--duration-s", 2, "--utc-offset-s", UTC_OFFSET_S)
    grandmaster.wait_for_status(state="locked")
    grandmaster.wait_for_status(state="holdover")
    grandmaster.stop()
    for _ in ("upgrade", "restart"):
        grandmaster.start()
        time.sleep(0.5)
        assert grandmaster.wait_for_status(state="holdover")["bound_ns"] < 1e9
        grandmaster.stop()


def test_old_clock_pages_are_continued_in_place(grandmaster, radio, old_build_directory):
    for daemon in (grandmaster, radio):
        daemon.config["paths"]["state_file"] = "state.json"
        start_old_daemon(daemon, old_build_directory).run_ctl("wait-locked")
    # 0.7.0 stores its checkpoint once a second, so the current file can predate the lock.
    checkpoint_path = next(radio.directory.glob("*.checkpoint"))
    content = checkpoint_path.read_bytes()
    wait_until(lambda: checkpoint_path.read_bytes() != content, "the radio stores a checkpoint")
    for daemon in (radio, grandmaster):
        daemon.stop()
        wait_until(lambda: read_checked_page(daemon).state == "holdover", "the lease ends")
    for daemon in (radio, grandmaster):
        inode = daemon.page_path.stat().st_ino
        daemon.start()
        wait_until(lambda: len(daemon.read_events("started")) == 2, "the new daemon logs started")
        assert daemon.read_events("started")[-1]["state"] == "holdover"
        assert read_checked_page(daemon).bound_ns < 1e9
        assert daemon.page_path.stat().st_ino == inode
    for daemon in (grandmaster, radio):
        wait_until(lambda: read_checked_page(daemon).state == "locked", f"{daemon.name} locks")
        assert read_checked_page(daemon).epoch == 0
        assert daemon.read_events("state_file_ignored") == []
        assert list(daemon.directory.glob("*.checkpoint")) == []


@pytest.mark.parametrize("is_relay_old", [False, True], ids=["new_relay", "old_relay"])
def test_relay_works_between_nodes_of_the_other_version(
    network, grandmaster, old_build_directory, is_relay_old
):
    relay = network.add_daemon("relay", "relay", [grandmaster])
    radio = network.add_daemon("radio", "radio", [relay])
    for daemon in (grandmaster, relay, radio):
        if (daemon is relay) == is_relay_old:
            start_old_daemon(daemon, old_build_directory)
        else:
            daemon.start()
    radio.wait_for_status(state="locked")
    radio.wait_for_exchanges(32)
    assert read_checked_page(radio).state == "locked"
    for daemon in (grandmaster, relay, radio):
        assert daemon.get_counter("malformed_count") == 0


def test_old_program_reads_the_new_page_with_either_library(
    grandmaster, radio, old_build_directory
):
    identity = grandmaster.start().get_status()["identity"]
    radio.start().run_ctl("wait-locked")
    for library_directory in (old_build_directory / "lib", LIBRARY_PATH.parent):
        for daemon in (grandmaster, radio):
            command = [old_build_directory / "bin/read_clock", daemon.page_path]
            earliest_ns = time.time_ns()
            output = run_command(*command, env={"LD_LIBRARY_PATH": library_directory}).stdout
            reading = dict(line.split() for line in output.splitlines())
            assert (reading["state"], reading["grandmaster"]) == (
                "locked",
                identity.replace(".", ""),
            )
            utc_ns, bound_ns = int(reading["time_ns"]) - UTC_OFFSET_S * 10**9, int(
                reading["bound_ns"]
            )
            assert earliest_ns - bound_ns <= utc_ns <= time.time_ns() + bound_ns
