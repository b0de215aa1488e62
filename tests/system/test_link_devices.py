"""Default settings keep the promises on slotted links and through two-step transparent clocks."""

import pytest

from harness import format_toml
from lab_commands import SCENARIO_DIRECTORY, simulate_scenario


@pytest.mark.parametrize("short_exchange", ["true", "false"])
def test_slotted_links_stay_locked(tmp_path, short_exchange):
    options = ["--set", f"short_exchange={short_exchange}"]
    assert simulate_scenario("slotted-links.toml", tmp_path, *options)["locked_ratio"] >= 0.99


@pytest.mark.parametrize("authentication", [False, True])
def test_two_step_transparent_clock_removes_a_standing_queue(tmp_path, authentication):
    link = {
        "floor_ns": [20_000, 250_000],
        "jitter_down": {"model": "uniform", "range_ns": [200_000, 2_000_000]},
        "jitter_up": {"model": "uniform", "range_ns": [20_000, 50_000]},
        "transparent_clock": {"two_step": True, "frequency_error_ppm": 100},
        "declared": {"max_asymmetry_ns": 30, "floor_window_s": 60},
    }
    radio = {"name": "radio", "role": "radio", "oscillator": "tcxo", "count": 4}
    scenario = {
        "extends": SCENARIO_DIRECTORY / "slotted-links.toml",
        "authentication": authentication,
        "link": {"switched": link},
        "node": [
            {"name": "gm", "role": "grandmaster", "oscillator": "reference"},
            radio | {"parents": ["gm"], "link": "switched"},
        ],
    }
    (tmp_path / "scenario.toml").write_text(format_toml(scenario))
    report = simulate_scenario(tmp_path / "scenario.toml", tmp_path)
    assert report["usable_ratio"] == 1
