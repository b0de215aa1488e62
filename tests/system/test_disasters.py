"""Overlapping disasters on a ring with a microwave chain."""

import pytest

from lab_commands import simulate_scenario


@pytest.mark.parametrize(
    "name, min_transmit_ratio",
    [("jamming-cut-and-queue", 0.98), ("blackout-in-jamming", 0.9), ("lost-surveys", 0.9)],
)
def test_radios_stay_on_the_air_and_all_return(name, min_transmit_ratio, tmp_path):
    report = simulate_scenario(f"disasters/{name}.toml", tmp_path)
    assert report["broken_limits"] == []
    assert report["transmit_ratio"] >= min_transmit_ratio
    assert report["final_unlocked_count"] == 0
