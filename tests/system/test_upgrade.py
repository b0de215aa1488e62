"""The files that 0.4.0 wrote, and the programs that were built against its library, still work.

fixtures/0.4.0/ holds the unedited files of two daemons of that release, after 70 s on loopback.
"""

import json
import shutil
import struct
import time
from pathlib import Path

import pytest

from harness import SOURCE_DIRECTORY, UTC_OFFSET_S, run_command, wait_until
from page_reader import LIBRARY_PATH, read_checked_page

FIXTURE_DIRECTORY = Path(__file__).parent / "fixtures/0.4.0"
RELEASE_COMMIT = "a26e1f3179c535463f292d89ebf205a9ed2183d1"
# The layout of clock page format 1, and of each of its records.
BOOT_ID_OFFSET, MONOTONIC_OFFSET_OFFSET, RECORD_OFFSETS = 16, 184, range(208, 3536, 208)
ACTIVATION_TIME, BASE_TIME, LOCK_EXPIRY, PARENT_EXPIRY = 0, 8, 96, 112


def move_page_to_this_boot(contents: bytes, clock_id: int) -> bytes:
    """Shifts all times, as if the page's last update had been 2 s ago on this machine."""
    page = bytearray(contents)
    boot_id = Path("/proc/sys/kernel/random/boot_id").read_bytes().strip()
    page[BOOT_ID_OFFSET : BOOT_ID_OFFSET + len(boot_id)] = boot_id

    def read_time(offset: int) -> int:
        return struct.unpack_from("q", page, offset)[0]

    brackets = [(time.time_ns(), time.clock_gettime_ns(clock_id), time.time_ns()) for _ in range(9)]
    earliest_ns, oscillator_ns, latest_ns = min(brackets, key=lambda times: times[2] - times[0])
    tai_ns = (earliest_ns + latest_ns) // 2 + UTC_OFFSET_S * 10**9
    struct.pack_into("q", page, MONOTONIC_OFFSET_OFFSET, oscillator_ns - time.monotonic_ns())
    newest = max(RECORD_OFFSETS, key=read_time)
    shifts_ns = dict.fromkeys(
        (ACTIVATION_TIME, LOCK_EXPIRY, PARENT_EXPIRY), oscillator_ns - read_time(newest)
    )
    shifts_ns[BASE_TIME] = tai_ns - read_time(newest + BASE_TIME)
    for record in RECORD_OFFSETS:
        for field, shift_ns in shifts_ns.items():
            if 0 < (time_ns := read_time(record + field)) < 2**62:
                struct.pack_into("q", page, record + field, time_ns + shift_ns - 2 * 10**9)
    return bytes(page)


def install_old_files(daemon, clock_id):
    role = daemon.config["role"]
    page = (FIXTURE_DIRECTORY / f"{role}.clock").read_bytes()
    daemon.page_path.write_bytes(move_page_to_this_boot(page, clock_id))
    state_path = shutil.copy(FIXTURE_DIRECTORY / f"{role}.json", daemon.directory)
    daemon.config["paths"]["state_file"] = state_path


def test_old_state_file_sets_the_frequency(radio):
    path = shutil.copy(FIXTURE_DIRECTORY / "radio.json", radio.directory)
    radio.config["paths"]["state_file"] = path
    radio.start().wait_for_status(frequency_ppb=json.loads(Path(path).read_text())["frequency_ppb"])


def test_upgraded_grandmaster_keeps_its_holdover_bound(grandmaster):
    install_old_files(grandmaster, time.CLOCK_MONOTONIC)
    grandmaster.config["reference"] = {"source": "lease"}
    grandmaster.start()
    time.sleep(0.5)
    assert grandmaster.wait_for_status(state="holdover")["bound_ns"] < 1e9


def test_grandmaster_keeps_its_holdover_bound_through_a_second_upgrade(grandmaster):
    install_old_files(grandmaster, time.CLOCK_MONOTONIC)
    old_page = grandmaster.page_path.read_bytes()
    grandmaster.config["reference"] = {"source": "lease"}
    grandmaster.start().wait_for_status(state="holdover")
    time.sleep(0.5)
    grandmaster.stop()
    # In holdover, the old release updates only the page.
    time.sleep(5)
    grandmaster.page_path.write_bytes(move_page_to_this_boot(old_page, time.CLOCK_MONOTONIC))
    grandmaster.start()
    time.sleep(0.5)
    assert grandmaster.wait_for_status(state="holdover")["bound_ns"] < 1e9


def test_old_clock_pages_are_continued_in_place(grandmaster, radio):
    install_old_files(radio, time.CLOCK_MONOTONIC_RAW)
    install_old_files(grandmaster, time.CLOCK_MONOTONIC)
    for daemon in (radio, grandmaster):
        assert read_checked_page(daemon).state == "holdover"
        inode = daemon.page_path.stat().st_ino
        assert daemon.start().wait_for_events("started")[0]["state"] == "holdover"
        assert daemon.page_path.stat().st_ino == inode
    for daemon in (grandmaster, radio):
        wait_until(lambda: read_checked_page(daemon).state == "locked", f"{daemon.name} locks")
        assert read_checked_page(daemon).epoch == 0
        assert daemon.read_events("state_file_ignored") == []


@pytest.fixture(scope="module")
def old_build_directory(tmp_path_factory):
    """Holds 0.4.0's library, and its example program, built from the history."""
    git = ["git", "-C", SOURCE_DIRECTORY]
    if run_command(*git, "cat-file", "-e", RELEASE_COMMIT, expected_status=None).returncode:
        pytest.skip("the sources of 0.4.0 require a clone with its history")
    directory = tmp_path_factory.mktemp("release")
    run_command(*git, "archive", "--output", directory / "sources.tar", RELEASE_COMMIT)
    for command in (
        "tar -xf sources.tar src include examples",
        "c++ -std=c++20 -shared -fPIC -fvisibility=hidden -Isrc -Iinclude src/reader/reader.cpp "
        "src/page/oscillator_check.cpp src/page/page_mapping.cpp -o libsynctree.so.0",
        "cc -Iinclude examples/read_clock.c libsynctree.so.0 -o read_clock",
    ):
        run_command(*command.split(), cwd=directory)
    return directory


def test_old_program_reads_the_new_page_with_either_library(
    grandmaster, radio, old_build_directory
):
    identity = grandmaster.start().get_status()["identity"]
    radio.start().run_ctl("wait-locked")
    for library_directory in (old_build_directory, LIBRARY_PATH.parent):
        for daemon in (grandmaster, radio):
            command = [old_build_directory / "read_clock", daemon.page_path]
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
