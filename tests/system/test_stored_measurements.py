"""The state file holds no survey or calibration that a command or the configuration discarded."""

import json
import signal

import pytest

from harness import wait_until

SURVEY = {"floor_ns": 10**9, "lowest_round_trip_ns": 10**9}
ROUTE = SURVEY | {"min_downstream_delay_ns": 10**8, "min_upstream_delay_ns": 10**8}


def get_state_path(daemon):
    return daemon.directory / "clock.state"


def list_stored_kinds(daemon):
    state = json.loads(get_state_path(daemon).read_text())
    return [kind for kind in ("surveys", "calibrations") if state.get(kind)]


@pytest.fixture
def measured_radio(grandmaster, radio):
    """A stopped radio without a running parent, whose state file has both measurements."""
    radio.config["parent"][0] |= {"floor_window_s": 100, "max_asymmetry_change_ns": 100}
    grandmaster.start()
    wait_until(get_state_path(radio.start()).exists, "the state is saved")
    for daemon in (radio, grandmaster):
        daemon.stop()
    state = json.loads(get_state_path(radio).read_text())
    (endpoint,) = state["declarations"]["parents"]
    state |= {"surveys": {endpoint: SURVEY}, "calibrations": {endpoint: [ROUTE]}}
    get_state_path(radio).write_text(json.dumps(state))
    return radio


def test_unchanged_configuration_keeps_both(measured_radio):
    measured_radio.start().reload_config()
    measured_radio.stop()
    assert list_stored_kinds(measured_radio) == ["surveys", "calibrations"]


def test_reload_has_saved_its_discard_when_it_returns(measured_radio):
    measured_radio.start().config["parent"][0]["floor_window_s"] = 3600
    measured_radio.reload_config()
    measured_radio.stop(signal.SIGKILL)
    assert list_stored_kinds(measured_radio) == []


def test_start_with_another_window_discards_both(measured_radio):
    measured_radio.config["parent"][0]["floor_window_s"] = 3600
    measured_radio.start().stop()
    assert list_stored_kinds(measured_radio) == []


def test_reset_clock_discards_the_calibration(measured_radio):
    measured_radio.start().run_ctl("reset-clock")
    assert list_stored_kinds(measured_radio) == ["surveys"]


@pytest.mark.parametrize("keeps_page", [False, True], ids=["rebooted", "same_boot"])
@pytest.mark.parametrize("is_deleted", [False, True], ids=["overwritten", "recreated"])
def test_restored_backup_does_not_return_a_discarded_calibration(
    measured_radio, is_deleted, keeps_page
):
    # The backup's survey differs from the present one, which the page also holds.
    backup = get_state_path(measured_radio).read_text()
    backup = backup.replace(str(SURVEY["floor_ns"]), str(2 * SURVEY["floor_ns"]))
    measured_radio.start().run_ctl("reset-clock")
    measured_radio.stop()
    if not keeps_page:
        measured_radio.page_path.unlink()
    if is_deleted:
        get_state_path(measured_radio).unlink()
    get_state_path(measured_radio).write_text(backup)
    measured_radio.start().wait_for_events("state_file_copied")
    measured_radio.stop()
    assert list_stored_kinds(measured_radio) == (["surveys"] if keeps_page else [])
    state = json.loads(get_state_path(measured_radio).read_text())
    assert all(survey == SURVEY for survey in state.get("surveys", {}).values())
    assert state["frequency_ppb"] == json.loads(backup)["frequency_ppb"]


def test_restored_backup_without_its_file_id_keeps_both(measured_radio):
    backup = json.loads(get_state_path(measured_radio).read_text())
    get_state_path(measured_radio).unlink()
    del backup["file_id"]
    get_state_path(measured_radio).write_text(json.dumps(backup))
    measured_radio.start().stop()
    assert list_stored_kinds(measured_radio) == ["surveys", "calibrations"]


def test_outdated_file_without_evidence_keeps_its_block_for_a_later_refusal(measured_radio):
    inode = get_state_path(measured_radio).stat().st_ino
    (measured_radio.directory / "clock.state.new").mkdir()
    measured_radio.start().run_ctl("reset-clock")
    assert list_stored_kinds(measured_radio) == ["surveys"]
    assert get_state_path(measured_radio).stat().st_ino == inode


def test_outdated_file_that_cannot_be_written_is_deleted(measured_radio):
    blocked_path = measured_radio.directory / "clock.state.new"
    blocked_path.mkdir()
    state_path = get_state_path(measured_radio.start())
    # The overwrite follows no symbolic link. A file mode would not stop root.
    state_path.symlink_to(state_path.rename(measured_radio.directory / "moved.state"))
    measured_radio.run_ctl("reset-clock")
    assert not state_path.exists()
    assert "state_file_outdated" in measured_radio.get_status()["alarms"]
    blocked_path.rmdir()
    wait_until(lambda: "state_file_outdated" not in measured_radio.get_status()["alarms"], "a save")
    assert list_stored_kinds(measured_radio) == ["surveys"]


def test_overwritten_file_raises_an_alarm_until_it_is_saved_again(measured_radio):
    blocked_path = measured_radio.directory / "clock.state.new"
    blocked_path.mkdir()
    measured_radio.start().run_ctl("reset-clock")
    assert "state_file_outdated" in measured_radio.get_status()["alarms"]
    blocked_path.rmdir()
    wait_until(lambda: "state_file_outdated" not in measured_radio.get_status()["alarms"], "a save")
    assert list_stored_kinds(measured_radio) == ["surveys"]


def test_outdated_file_with_evidence_is_overwritten_if_no_file_can_be_created(grandmaster, radio):
    def has_lowered_floor():
        path = get_state_path(radio)
        sources = json.loads(path.read_text())["integrity"]["sources"] if path.exists() else []
        return any(source["lowered_floor"] for source in sources)

    grandmaster.start()
    radio.config["parent"][0] |= {"max_asymmetry_ns": 100, "min_round_trip_ns": 10**8}
    radio.start()
    wait_until(has_lowered_floor, "the refutation is saved")
    for daemon in (radio, grandmaster):
        daemon.stop()
    outdated_text = get_state_path(radio).read_text()
    (radio.directory / "clock.state.new").mkdir()
    radio.config["parent"][0]["max_asymmetry_ns"] = 50
    radio.start().stop()
    assert has_lowered_floor() and get_state_path(radio).read_text() != outdated_text
    assert not radio.start().read_events("state_file_copied")


def test_outdated_file_that_remains_raises_an_alarm_until_it_is_replaced(measured_radio):
    state_path = get_state_path(measured_radio.start())
    state_path.unlink()
    (state_path / "entry").mkdir(parents=True)
    measured_radio.run_ctl("reset-clock")
    assert str(state_path) in measured_radio.get_status()["alarms"]["state_file_outdated"]
    (state_path / "entry").rmdir()
    wait_until(lambda: "state_file_outdated" not in measured_radio.get_status()["alarms"], "a save")
    assert list_stored_kinds(measured_radio) == ["surveys"]
