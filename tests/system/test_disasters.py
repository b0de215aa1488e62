"""Overlapping disasters on a ring with a microwave chain."""

import pytest

from lab_commands import read_trace, simulate_scenario


@pytest.mark.parametrize(
    "name, min_transmit_ratio",
    [("jamming-cut-and-queue", 0.98), ("blackout-in-jamming", 0.9), ("lost-surveys", 0.9)],
)
def test_radios_stay_on_the_air_and_all_return(name, min_transmit_ratio, tmp_path):
    report = simulate_scenario(f"disasters/{name}.toml", tmp_path)
    assert report["broken_limits"] == []
    assert report["transmit_ratio"] >= min_transmit_ratio
    assert report["final_unlocked_count"] == 0


def test_radio_locks_between_opposite_queues(tmp_path):
    report = simulate_scenario("disasters/boot-between-opposite-queues.toml", tmp_path)
    assert report["all_locked_s"] < 90, "the queues end at 80 s"
    if report["all_locked_s"] > 55:
        pytest.xfail("a first lock needs one source that is narrow at both ends")


def test_centering_stops_once_the_bound_cannot_return_to_the_transmit_limit(tmp_path):
    simulate_scenario("disasters/queue-outgrows-centering.toml", tmp_path, "--trace", "radio")
    rows = [row for row in read_trace(tmp_path) if row.time_s > 60]
    usable_rows = [row for row in rows if row.bound_ns is not None and row.bound_ns <= 1500]
    assert 0 < len(usable_rows) < len(rows), "the queue must raise bound_ns above 1,500"
    max_error_ns = max(abs(row.error_ns) for row in rows)
    assert max_error_ns <= 800, "centering moves the clock by at most 800 ns"
    if max_error_ns > abs(usable_rows[-1].error_ns) + 100:
        pytest.xfail("centering ignores that the set grows faster than the clock may slew")


def test_first_locks_after_a_power_cut_are_accurate(tmp_path):
    scenario = "disasters/power-cut-beside-locked-relays.toml"
    report = simulate_scenario(scenario, tmp_path, thread_count=2)
    assert report["final_unlocked_count"] == 0
    assert report["max_abs_error_ns"] <= 170
