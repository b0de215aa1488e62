"""The files that releases stored, and the programs that were built against them, still work.

fixtures/0.4.0/ holds the unedited files of a radio of that release, after 70 s on loopback.
"""

import contextlib
import json
import shutil
import time
from pathlib import Path

import pytest

from harness import SOURCE_DIRECTORY, UTC_OFFSET_S, run_command
from page_reader import LIBRARY_PATH, PageReader, read_checked_page

FIXTURE_DIRECTORY = Path(__file__).parent / "fixtures/0.4.0"
RELEASE_COMMIT = "4387b2b15528e4f548b1cfa918a861481b96e511"
INVALID_PAGE_RESULT = 3


def test_old_state_file_sets_the_frequency(radio):
    path = shutil.copy(FIXTURE_DIRECTORY / "radio.json", radio.directory)
    radio.config["paths"]["state_file"] = path
    radio.start().wait_for_status(frequency_ppb=json.loads(Path(path).read_text())["frequency_ppb"])


def test_page_from_before_0_7_0_is_refused_and_replaced(grandmaster, radio):
    shutil.copy(FIXTURE_DIRECTORY / "radio.clock", radio.page_path)
    with contextlib.closing(PageReader(radio.page_path)) as reader:
        assert reader.open_result == INVALID_PAGE_RESULT
    grandmaster.start()
    radio.start().run_ctl("wait-locked")
    assert read_checked_page(radio).state == "locked"


@pytest.fixture(scope="module")
def old_build_directory(tmp_path_factory):
    """Holds 0.7.0's library, and its example program, built from the history."""
    git = ["git", "-C", SOURCE_DIRECTORY]
    if run_command(*git, "cat-file", "-e", RELEASE_COMMIT, expected_status=None).returncode:
        pytest.skip("the sources of 0.7.0 require a clone with its history")
    directory = tmp_path_factory.mktemp("release")
    run_command(*git, "archive", "--output", directory / "sources.tar", RELEASE_COMMIT)
    run_command("tar", "-xf", "sources.tar", "src", "include", "examples", cwd=directory)
    names = "oscillator_check page_mapping page_reader system_clock truncation_guard".split()
    sources = " ".join(f"src/clock/page/{name}.cpp" for name in names)
    for command in (
        "c++ -std=c++20 -shared -fPIC -fvisibility=hidden -Isrc -Iinclude src/reader/reader.cpp "
        f"src/reader/boot_check.cpp {sources} -o libsynctree.so.0",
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
