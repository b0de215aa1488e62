"""Grandmaster holdover and calibrated links, with real processes and at full length."""

import json
import tomllib

from harness import UTC_OFFSET_S, wait_until
from lab_commands import read_report, read_trace, run_lab, simulate_scenario
from page_reader import READING_HEALTHY_HOLDOVER_FLAG, read_checked_page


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


def test_nodes_start_during_an_outage(tmp_path):
    report = simulate_scenario("gnss-outage-starts.toml", tmp_path, "--trace", "radio-b-0")
    assert not any(report["violations"].values())
    states = {int(row.time_s): row.state for row in read_trace(tmp_path)}
    expected = {100: "locked", 112: "holdover", 117: "free-running", 159: "holdover"}
    assert {time_s: states[time_s] for time_s in expected} == expected


def start_without_reference(grandmaster, **reference_keys):
    grandmaster.config["reference"] = {"source": "lease"} | reference_keys
    grandmaster.config["oscillator"] = {"max_offset_ppb": 1, "max_wander_ppb": 1}
    renewal = ("reference", "renew", "--duration-s", 600, "--utc-offset-s", UTC_OFFSET_S)
    grandmaster.start().run_ctl(*renewal)
    grandmaster.run_ctl("wait-locked")
    grandmaster.run_ctl("reference", "revoke")
    grandmaster.wait_for_status(clock_class=7)


def test_radio_starts_in_holdover(grandmaster, radio):
    start_without_reference(grandmaster, holdover_budget_ns=500_000)
    radio.start().wait_for_status(state="holdover", reason="grandmaster_holdover")
    wait_until(lambda: read_checked_page(radio).state == "holdover", "the page is in holdover")
    assert read_checked_page(radio).bound_ns <= radio.config["phase_budget_ns"]


def test_relay_locks_to_a_healthy_holdover(network, grandmaster):
    start_without_reference(grandmaster, healthy_holdover_ns=500_000)
    relay = network.add_daemon("relay", "relay", [grandmaster]).start()
    radio = network.add_daemon("radio", "radio", [relay]).start()
    for daemon in (grandmaster, relay, radio):
        daemon.wait_for_status(state="locked", clock_class=7, healthy_holdover=True)
    assert "healthy_holdover_ns" in radio.run_ctl("status").stdout
    wait_until(
        lambda: read_checked_page(radio).flags & READING_HEALTHY_HOLDOVER_FLAG, "the flag is set"
    )


def test_synctreectl_shows_a_stored_calibration_as_keys_to_declare(grandmaster, radio):
    radio.config["parent"][0].update(
        min_round_trip_ns=100,
        max_asymmetry_change_ns=1,
        max_round_trip_change_ns=0,
        delay_asymmetry_ns=5,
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
