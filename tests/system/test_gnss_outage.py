"""Grandmaster holdover and calibrated links, with real processes and at full length."""

import json
import tomllib

from lab_commands import read_report, read_trace, run_lab, simulate_scenario


def test_live_radios_stay_usable_through_an_outage_with_restarts(tmp_path):
    run_lab("run", "gnss-outage.toml", tmp_path, "--trace", "assisted-0")
    report = read_report(tmp_path)
    # A restarted radio begins from its checkpoint, which this oscillator has widened for 15 s.
    assert report["usable_ratio"] >= 0.98
    assert report["max_abs_error_ns"] <= 300
    rows = read_trace(tmp_path)

    def list_sources(start_s, end_s):
        return {(row.state, row.parent) for row in rows if start_s <= row.time_s < end_s}

    assert list_sources(60, 65) == list_sources(112, 115) == {("locked", "")}
    assert list_sources(98, 105) == {("holdover", "relay")}


def test_radio_stays_usable_for_four_hours_below_rubidium_grandmasters(tmp_path):
    report = simulate_scenario("gnss-loss.toml", tmp_path)
    assert report["broken_limits"] == []
    assert report["usable_ratio"] >= 0.999


def test_synctreectl_shows_a_stored_calibration_as_keys_to_declare(grandmaster, radio):
    radio.config["parent"][0].update(
        min_round_trip_ns=100, max_asymmetry_change_ns=1, max_round_trip_change_ns=0, delay_asymmetry_ns=5
    )
    grandmaster.start()
    radio.start().wait_for_exchanges()
    assert "not calibrated" in radio.run_ctl("calibration").stdout
    address = radio.get_status()["sources"][0]["address"]
    radio.stop()
    route = dict(floor_ns=100, lowest_round_trip_ns=100)
    route |= dict(min_downstream_delay_ns=60, min_upstream_delay_ns=20)
    state = dict(version=1, frequency_ppb=0, calibrations={address: [route]})
    radio.page_path.with_suffix(".state").write_text(json.dumps(state))
    radio.start().wait_for_exchanges()
    keys = tomllib.loads(radio.run_ctl("calibration").stdout)
    assert keys == dict(min_round_trip_ns=100, delay_asymmetry_ns=20, max_asymmetry_ns=10)
