"""A grandmaster converts its clock to TAI by its timescale, the leap table and its reports."""

import shutil
import time
from pathlib import Path

import pytest

from harness import SYNCTREED, UTC_OFFSET_S, wait_until
from mock_kernel import make_adjtimex_prefix, make_date_prefix
from page_reader import read_checked_page

JULY_2027_S = 1_814_400_000
# It expires at the end of 2027.
TABLE_WITH_LEAP_SECOND = "#@ 4038940800\n3692217600 37\n4023388800 38\n"


def renew_reference(grandmaster, *options):
    grandmaster.run_ctl("reference", "renew", "--duration-s", 600, *options)


@pytest.fixture
def grandmaster(grandmaster):
    grandmaster.config["reference"] = {"source": "lease"}
    grandmaster.config["paths"]["state_file"] = "state.json"
    return grandmaster.start()


def test_tree_locks_once_the_reference_has_corrected_its_offset(grandmaster, radio):
    radio.start()
    for utc_offset_s in (51, 18):
        renew_reference(grandmaster, "--utc-offset-s", utc_offset_s)
        grandmaster.wait_for_status(state="free-running", reason="impossible_date")
    renew_reference(grandmaster, "--utc-offset-s", UTC_OFFSET_S)
    radio.run_ctl("wait-locked")
    assert read_checked_page(radio).utc_offset_s == UTC_OFFSET_S


def test_impossible_offset_does_not_outlast_its_report(grandmaster):
    renew_reference(grandmaster, "--utc-offset-s", 18)
    grandmaster.wait_for_status(reason="impossible_date")
    renew_reference(grandmaster)
    grandmaster.wait_for_status(state="locked", utc_offset_s=UTC_OFFSET_S)


def restart_at(grandmaster, utc_s):
    """The daemon has the built-in table, until the test writes leap-seconds.list."""
    grandmaster.stop()
    grandmaster.config["paths"]["leap_table"] = "leap-seconds.list"
    grandmaster.page_path.unlink(missing_ok=True)
    return grandmaster.start([*make_date_prefix(utc_s - int(time.time())), SYNCTREED])


def test_table_that_ends_raises_an_alarm_and_an_update_gives_the_lock(grandmaster):
    renew_reference(restart_at(grandmaster, JULY_2027_S - 61 * 86_400))
    grandmaster.wait_for_status(state="locked", alarms={})
    renew_reference(restart_at(grandmaster, JULY_2027_S - 59 * 86_400))
    assert "2027-07-01" in grandmaster.wait_for_alarm("leap_table_outdated")
    grandmaster.wait_for_status(state="locked")

    restart_at(grandmaster, JULY_2027_S + 3600)
    result = grandmaster.run_ctl("reference", "renew", expected_status=1)
    assert grandmaster.wait_for_alarm("utc_offset_unknown") in result.stderr
    assert grandmaster.get_status()["state"] == "free-running"
    (grandmaster.directory / "leap-seconds.list").write_text(TABLE_WITH_LEAP_SECOND)
    grandmaster.reload_config()
    wait_until(
        lambda: "leap_table_outdated" not in grandmaster.get_status()["alarms"], "it is read"
    )
    renew_reference(grandmaster, "--utc-offset-s", UTC_OFFSET_S)
    grandmaster.wait_for_status(state="locked", utc_offset_s=UTC_OFFSET_S + 1, alarms={})


def test_reported_offset_needs_no_table(grandmaster):
    renew_reference(restart_at(grandmaster, JULY_2027_S + 3600), "--utc-offset-s", UTC_OFFSET_S)
    grandmaster.wait_for_status(state="locked", utc_offset_valid=True, alarms={})
    assert "leap-seconds.list" in grandmaster.wait_for_events("leap_table_ignored")[0]["error"]


def test_offset_that_contradicts_the_table_raises_an_alarm(grandmaster):
    restart_at(grandmaster, JULY_2027_S - 100 * 86_400)
    renew_reference(grandmaster, "--utc-offset-s", UTC_OFFSET_S + 1)
    assert "has 37 s" in grandmaster.wait_for_alarm("utc_offset_conflict")
    renew_reference(grandmaster, "--utc-offset-s", UTC_OFFSET_S)
    grandmaster.wait_for_status(alarms={})


@pytest.mark.parametrize("timescale, tai_offset_s", [("tai", 0), ("gps", 19)])
def test_clock_without_leap_seconds_needs_no_offset(grandmaster, timescale, tai_offset_s):
    grandmaster.config["reference"]["timescale"] = timescale
    renew_reference(restart_at(grandmaster, JULY_2027_S + 3600))
    status = grandmaster.wait_for_status(state="locked", utc_offset_valid=False, alarms={})
    assert 0 <= status["time_ns"] / 1e9 - (JULY_2027_S + 3600 + tai_offset_s) < 15


def test_table_overrides_the_offset_of_the_kernel(grandmaster):
    grandmaster.stop()
    grandmaster.config["reference"] = {"source": "kernel", "max_error_ns": 900_000}
    grandmaster.start([*make_adjtimex_prefix(1, tai_offset_s=UTC_OFFSET_S - 1), SYNCTREED])
    assert grandmaster.wait_for_status(state="locked")["utc_offset_s"] == UTC_OFFSET_S


@pytest.mark.parametrize("timescale, shift_s", [("tai", -37), ("gps", -18)])
def test_edit_of_the_timescale_moves_the_tree(network, timescale, shift_s):
    grandmaster = network.add_daemon("edited", "grandmaster").start()
    relay = network.add_daemon("relay", "relay", [grandmaster]).start()
    radio = network.add_daemon("radio", "radio", [relay]).start()
    radio.wait_for_status(state="locked")
    grandmaster.config["reference"]["timescale"] = timescale
    grandmaster.stop()
    grandmaster.start()

    def is_covered(node):
        earliest_ns = time.time_ns()
        status = node.get_status()
        utc_ns = status["time_ns"] - (UTC_OFFSET_S + shift_s) * 10**9
        bound_ns = status["bound_ns"] or 0
        return earliest_ns - bound_ns <= utc_ns <= time.time_ns() + bound_ns

    for node in (grandmaster, relay, radio):
        wait_until(lambda: is_covered(node), f"the bound of {node.name} covers the new time")
    for node in (grandmaster, relay, radio):
        node.run_ctl("reset-clock")
        node.wait_for_status(state="locked")
        assert is_covered(node)


def install_released_file(grandmaster, name):
    path = Path(__file__).parent / f"fixtures/{name}.utc"
    return shutil.copy(path, grandmaster.directory / "state.json.utc")


@pytest.mark.parametrize("version", ["0.6.0", "0.7.0"])
def test_released_file_that_the_table_confirms_is_deleted(grandmaster, version):
    path = install_released_file(grandmaster, f"{version}-utc/plain")
    renew_reference(restart_at(grandmaster, JULY_2027_S - 100 * 86_400))
    grandmaster.wait_for_status(state="locked", utc_offset_s=UTC_OFFSET_S)
    assert not path.exists()


@pytest.mark.parametrize("source", ["lease", "system_clock"])
def test_restored_file_does_not_return_a_corrected_offset(grandmaster, source):
    path = install_released_file(grandmaster, "0.6.0-utc/changed")
    grandmaster.config["reference"] = {"source": source}
    restart_at(grandmaster, JULY_2027_S - 100 * 86_400)
    if source == "lease":
        grandmaster.run_ctl("reference", "renew", expected_status=1)
    assert str(path) in grandmaster.wait_for_alarm("utc_offset_unknown")
    assert grandmaster.get_status()["state"] == "free-running"

    grandmaster.config["reference"] = {"source": "system_clock", "utc_offset_s": UTC_OFFSET_S + 1}
    restart_at(grandmaster, JULY_2027_S + 3600)
    status = grandmaster.wait_for_status(state="locked", utc_offset_s=UTC_OFFSET_S + 1)
    assert list(status["alarms"]) == ["leap_table_outdated"]
    assert not path.exists()
