"""Drives the radios' oscillators to and past their declared drift limit, in `simulate`."""

import pytest

from harness import format_toml
from lab_commands import SCENARIO_DIRECTORY, read_trace, simulate_scenario

RADIO_COUNT = 16
MAX_DRIFT_PPB_PER_S = 0.5
RAMP_START_S = 100
RAMP_DURATION_S = 60
RECOVERY_DURATION_S = 100
MAX_ADOPTION_DURATION_S = 16  # Two grandmasters must agree for a horizon of 15 s.


def simulate_ramp(
    directory, drift_factor, grandmaster_count=2, partitioned=False, expected_status=0, seed=1
):
    """The steepest temperature slope that a radio can draw gives `drift_factor` times the limit."""
    ramp = {"at_s": RAMP_START_S, "duration_s": RAMP_DURATION_S, "nodes": ["radio-*"]}
    events = [ramp | {"action": "temperature_ramp", "c_per_min": drift_factor}]
    if partitioned:
        events.append(ramp | {"action": "partition"})
    limits = {"max_offset_ppb": 50_000, "max_drift_ppb_per_s": MAX_DRIFT_PPB_PER_S}
    radios = {"name": "radio", "role": "radio", "oscillator": "heated", "count": RADIO_COUNT}
    parents = [f"gm-{index}" for index in range(grandmaster_count)]
    scenario = {
        "extends": SCENARIO_DIRECTORY / "metro.toml",
        "duration_s": RAMP_START_S + RAMP_DURATION_S + RECOVERY_DURATION_S,
        "warmup_s": 90,
        "seed": seed,
        "node": [
            *(
                {"name": name, "role": "grandmaster", "oscillator": "reference-a"}
                for name in parents
            ),
            radios | {"link": "fibre", "parents": parents},
        ],
        "oscillator.heated": {
            "temperature_ppb_per_c": 60 * MAX_DRIFT_PPB_PER_S,
            "white_fm_ppb": 0.3,
            "declared": limits | {"max_wander_ppb": 0.9},
        },
        "event": events,
    }
    scenario_path = directory / "scenario.toml"
    scenario_path.write_text(format_toml(scenario))
    return simulate_scenario(
        scenario_path, directory, "--trace", "radio-*", expected_status=expected_status
    )


def read_final_rows(directory):
    """Returns the trace from 30 s after the end of the ramp."""
    rows = read_trace(directory)
    start_s = rows[-1].time_s - (RECOVERY_DURATION_S - 30)
    return [row for row in rows if row.time_s >= start_s]


def is_within_bound(row):
    return abs(row.error_ns) <= row.bound_ns


@pytest.mark.parametrize("partitioned", [False, True], ids=["locked", "holdover"])
def test_drift_at_the_limit_keeps_every_promise(tmp_path, partitioned):
    report = simulate_ramp(tmp_path, 1, grandmaster_count=1, partitioned=partitioned)
    assert report["broken_limits"] == []
    assert not any(report["excused"].values())
    assert (report["locked_ratio"] < 1) == partitioned


def test_excess_drift_in_holdover_breaks_the_bound_and_names_the_limit(tmp_path):
    report = simulate_ramp(tmp_path, 10, partitioned=True, expected_status=1)
    assert report["violations"]["bound"] > 0
    assert report["violations"]["monotonic"] == report["violations"]["slew"] == 0
    broken_keys = [limit["key"] for limit in report["broken_limits"]]
    assert broken_keys == ["oscillator.heated.declared.max_drift_ppb_per_s"]


@pytest.mark.parametrize("seed", range(1, 9))
def test_two_grandmasters_restore_the_lock_after_excess_drift(tmp_path, seed):
    """A set can empty long after the ramp, so the time to lock counts from the loss of lock."""
    report = simulate_ramp(tmp_path, 10, expected_status=None, seed=seed)
    violations = report["violations"]
    assert violations["monotonic"] == violations["slew"] == violations["accuracy"] == 0
    rows = read_final_rows(tmp_path)
    assert all(map(is_within_bound, rows))
    last_lock_times_s = {}
    for row in read_trace(tmp_path):
        if row.state == "locked":
            last_lock_times_s[row.node] = row.time_s
        elif row.time_s >= rows[0].time_s:
            assert last_lock_times_s[row.node] < rows[0].time_s, "lock is lost again"
            assert row.time_s - last_lock_times_s[row.node] < MAX_ADOPTION_DURATION_S
    assert len({row.node for row in rows if row.state != "locked"}) <= 1


def test_only_grandmaster_is_disputed_with_a_true_bound_after_excess_drift(tmp_path):
    simulate_ramp(tmp_path, 10, grandmaster_count=1, expected_status=1)
    rows = read_final_rows(tmp_path)
    assert "holdover" in {row.state for row in rows}
    assert all(map(is_within_bound, rows))


@pytest.mark.parametrize("name", ["slews-too-fast", "hides-rate"])
def test_slew_allows_for_a_measured_rate_beyond_the_declared_offset(name, tmp_path):
    report = simulate_scenario(f"controls/false-max-offset-{name}.toml", tmp_path)
    assert report["broken_limits"] and not any(report["violations"].values())
