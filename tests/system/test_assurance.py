"""What an operator sees of the bound's assumptions, and of a source that breaks them."""

import signal

from harness import UTC_OFFSET_S, wait_until
from monitoring import enable_metrics, fetch_metrics
from page_reader import READING_PROVEN_FLAG, read_checked_page


def read_source_table(daemon):
    header, *rows = map(str.split, daemon.run_ctl("sources").stdout.splitlines())
    return [dict(zip(header, row, strict=True)) for row in rows]


def test_survey_gives_a_round_trip_that_can_be_declared(grandmaster, radio):
    radio.config["rate_hz"] = 128
    parent = radio.config["parent"][0]
    parent["floor_window_s"] = 1
    grandmaster.start()
    radio.start().wait_for_exchanges()
    (source,) = read_source_table(radio)
    assert int(source["SURVEY"].removesuffix("%")) < 100 and source["DECLARE_NS"] == "-"
    wait_until(lambda: read_source_table(radio)[0]["SURVEY"] == "100%", "the survey ends", 120)

    del parent["floor_window_s"]
    parent["min_round_trip_ns"] = int(read_source_table(radio)[0]["DECLARE_NS"])
    parent["max_asymmetry_ns"] = 100_000
    radio.reload_config()
    radio.wait_for_exchanges(128)
    radio.wait_for_status(state="locked", assurance="proven", alarms={})


def test_every_interface_shows_the_assurance(grandmaster, radio):
    enable_metrics(radio)
    assert radio.start().get_status()["assurance"] == "unknown"
    grandmaster.start()
    radio.run_ctl("wait-locked")
    assert ["Assurance", "proven"] in map(str.split, radio.run_ctl("status").stdout.splitlines())
    assert read_source_table(radio)[0]["ASSURANCE"] == "proven"
    assert fetch_metrics(radio)['synctree_assurance_info{assurance="proven"}'] == 1
    assert read_checked_page(radio).flags & READING_PROVEN_FLAG


def test_false_min_round_trip_raises_an_alarm_until_it_is_corrected(grandmaster, radio):
    enable_metrics(radio)
    radio.config["parent"][0] |= {"max_asymmetry_ns": 500_000, "min_round_trip_ns": 10**8}
    grandmaster.start()
    message = radio.start().wait_for_alarm("floor_lowered")
    assert 'min_round_trip_ns of parent "grandmaster" is too high' in message
    assert fetch_metrics(radio)['synctree_source_floor_lowered{name="grandmaster"}'] == 1
    radio.config["parent"][0]["min_round_trip_ns"] = 0
    radio.reload_config()
    radio.wait_for_status(state="locked", alarms={})


def test_falseticker_is_remembered_across_a_restart_until_it_is_adopted(network, grandmaster):
    ahead = network.add_daemon("ahead", "grandmaster")
    ahead.config["reference"]["utc_offset_s"] = UTC_OFFSET_S + 1
    radio = network.add_daemon("radio", "radio", [grandmaster.start(), ahead]).start()
    radio.wait_for_status(state="locked")
    assert "a falseticker that answers" in radio.run_ctl("adopt", expected_status=1).stderr

    def list_reasons():
        return [source["FALSETICKER"] for source in read_source_table(radio)]

    ahead.start()
    wait_until(lambda: list_reasons() == ["-", "missed_checkpoint"], "the falseticker is named")
    for daemon in (radio, ahead, grandmaster):
        daemon.stop(signal.SIGKILL)
    radio.start()
    assert list_reasons() == ["-", "missed_checkpoint"]

    ahead.start()
    wait_until(lambda: radio.run_ctl("adopt", expected_status=None).returncode == 0, "adoption")
    radio.wait_for_status(parent="ahead", disputed=False)
    assert [event["level"] for event in radio.wait_for_events("time_adopted")] == ["warning"]
    radio.wait_for_exchanges()
    reading = read_checked_page(radio, shift_s=1)
    assert (reading.state, reading.epoch) == ("holdover", 0)
