"""A grandmaster on the system clock takes its TAI from the UTC offset."""

import re
import shutil
from pathlib import Path

import pytest

from harness import SYNCTREED, UTC_OFFSET_S, wait_until
from page_reader import read_checked_page


def renew_reference(grandmaster, *options):
    grandmaster.run_ctl("reference", "renew", "--duration-s", 600, *options)


@pytest.fixture
def grandmaster(grandmaster):
    grandmaster.config["reference"] = {"source": "lease"}
    grandmaster.config["paths"]["state_file"] = "state.json"
    return grandmaster.start()


def test_offset_after_a_leap_second_survives_a_reboot(grandmaster, radio):
    renew_reference(grandmaster, "--utc-offset-s", UTC_OFFSET_S + 1)
    grandmaster.wait_for_status(state="locked")
    grandmaster.stop()
    grandmaster.page_path.unlink()
    renew_reference(grandmaster.start())
    radio.start().run_ctl("wait-locked")
    assert read_checked_page(radio, shift_s=1).utc_offset_s == UTC_OFFSET_S + 1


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


def test_unknown_offset_raises_an_alarm_until_it_is_reported(grandmaster):
    grandmaster.stop()
    (grandmaster.directory / "state.json.utc").write_text("damaged")
    result = grandmaster.start().run_ctl("reference", "renew", expected_status=1)
    assert grandmaster.wait_for_alarm("utc_offset_unknown") in result.stderr
    assert "state.json.utc" in grandmaster.wait_for_events("state_file_ignored")[0]["path"]
    assert grandmaster.get_status()["state"] == "free-running"
    renew_reference(grandmaster, "--utc-offset-s", UTC_OFFSET_S)
    grandmaster.wait_for_status(state="locked", alarms={})


def test_system_clock_source_takes_no_offset_from_an_emptied_file(grandmaster):
    grandmaster.stop()
    grandmaster.config["reference"] = {"source": "system_clock"}
    path = grandmaster.directory / "state.json.utc"
    path.write_text("")
    grandmaster.start().wait_for_alarm("utc_offset_unknown")
    assert grandmaster.get_status()["state"] == "free-running"
    grandmaster.stop()
    path.unlink()
    grandmaster.start().wait_for_status(state="locked", alarms={})


def test_system_clock_source_takes_no_offset_that_is_marked_unknown(grandmaster):
    path = grandmaster.directory / "state.json.utc"
    renew_reference(grandmaster, "--utc-offset-s", UTC_OFFSET_S)
    wait_until(path.exists, "the offset is stored")
    grandmaster.stop()
    # The last number of this line is `is_known`.
    text, line_count = re.subn(r"(?m)^(#state .*) 1$", r"\1 0", path.read_text())
    assert line_count == 1
    path.write_text(text)
    grandmaster.config["reference"] = {"source": "system_clock"}
    for _ in range(2):
        assert "utc_offset_unknown" in grandmaster.start().get_status()["alarms"]
        assert grandmaster.get_status()["state"] != "locked"
        grandmaster.stop()
    path.unlink()
    grandmaster.start().wait_for_status(state="locked", alarms={})


@pytest.mark.parametrize("source", ["lease", "system_clock"])
def test_restored_file_does_not_return_a_corrected_offset(grandmaster, source):
    path = grandmaster.directory / "state.json.utc"
    renew_reference(grandmaster, "--utc-offset-s", UTC_OFFSET_S + 1)
    wait_until(path.exists, "the offset is stored")
    backup_path = shutil.copy(path, grandmaster.directory / "backup")
    renew_reference(grandmaster, "--utc-offset-s", UTC_OFFSET_S)
    grandmaster.stop()
    grandmaster.page_path.unlink()
    backup_path.rename(path)
    grandmaster.config["reference"] = {"source": source}
    grandmaster.start()
    if source == "lease":
        grandmaster.run_ctl("reference", "renew", expected_status=1)
    assert "utc_offset_unknown" in grandmaster.get_status()["alarms"]
    assert grandmaster.get_status()["state"] != "locked"


@pytest.mark.parametrize("has_started", [False, True])
def test_restored_offset_locks_once_it_is_configured(grandmaster, has_started):
    path = grandmaster.directory / "state.json.utc"
    renew_reference(grandmaster, "--utc-offset-s", UTC_OFFSET_S + 1)
    wait_until(path.exists, "the offset is stored")
    grandmaster.stop()
    grandmaster.page_path.unlink()
    shutil.copy(path, grandmaster.directory / "backup").rename(path)
    if has_started:
        grandmaster.start().run_ctl("reference", "renew", expected_status=1)
        grandmaster.wait_for_alarm("utc_offset_unknown")
        grandmaster.stop()
        path.unlink()
    grandmaster.config["reference"]["utc_offset_s"] = UTC_OFFSET_S + 1
    renew_reference(grandmaster.start())
    grandmaster.wait_for_status(state="locked", alarms={}, utc_offset_s=UTC_OFFSET_S + 1)


def test_outdated_file_raises_an_alarm_until_it_is_written(grandmaster):
    path = grandmaster.directory / "state.json.utc"
    renew_reference(grandmaster, "--utc-offset-s", UTC_OFFSET_S + 1)
    wait_until(path.exists, "the offset is stored")
    grandmaster.stop()
    temporary_path = Path(f"{path}.new")
    temporary_path.mkdir()
    path.chmod(0o400)
    grandmaster.start(["unshare", "--user", SYNCTREED])  # Drops CAP_DAC_OVERRIDE.
    renew_reference(grandmaster, "--utc-offset-s", UTC_OFFSET_S)
    grandmaster.wait_for_alarm("utc_file_outdated")
    temporary_path.rmdir()
    grandmaster.wait_for_status(alarms={})


@pytest.mark.parametrize("name, expected_offset_s", [("plain", 37), ("changed", 38)])
def test_file_of_release_060_gives_its_offset(grandmaster, name, expected_offset_s):
    """A file with a leap second needs a fixed date, so a unit test has it."""
    grandmaster.stop()
    path = Path(__file__).parent / f"fixtures/0.6.0-utc/{name}.utc"
    shutil.copy(path, grandmaster.directory / "state.json.utc")
    renew_reference(grandmaster.start())
    grandmaster.wait_for_status(state="locked", utc_offset_s=expected_offset_s)
    assert grandmaster.read_events("state_file_ignored") == []
