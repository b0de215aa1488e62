"""How far radios are steered during and after an outage."""

import pytest

from lab_commands import simulate_scenario


@pytest.mark.parametrize("seed", [1, 2])
@pytest.mark.parametrize(
    "name, key, limit",
    [
        ("noise-free-holdover", "max_abs_error_ns", 100),
        ("relay-returns-in-a-queue", "max_abs_error_ns", 2000),
        ("relock-after-holdover", "max_frequency_error_ppb", 50),
        ("stable-route-without-gnss", "max_abs_error_ns", 500),
    ],
)
def test_radios_are_steered_by_the_better_evidence(name, key, limit, seed, tmp_path):
    report = simulate_scenario(f"outages/{name}.toml", tmp_path, "--seed", seed)
    assert report["broken_limits"] == []
    assert report[key] <= limit
