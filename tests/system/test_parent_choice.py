"""Simulates the scenarios in which the bound, and not only the priority, selects a parent."""

from lab_commands import read_trace, simulate_scenario


def test_radio_does_not_oscillate_at_a_marginal_parent(tmp_path):
    report = simulate_scenario("selection/marginal-parent.toml", tmp_path)
    assert report["max_parent_changes"] <= 1
    assert report["locked_ratio"] == 1


def test_relay_takes_the_path_on_which_its_radios_can_transmit(tmp_path):
    assert simulate_scenario("selection/narrower-path.toml", tmp_path)["transmit_ratio"] == 1


def test_relay_keeps_a_wider_preferred_path_that_costs_nothing(tmp_path):
    report = simulate_scenario("selection/harmless-preference.toml", tmp_path, "--trace", "site")
    assert read_trace(tmp_path)[-1].parent == "first"
    assert report["transmit_ratio"] == 1


def test_back_off_costs_no_transmission(tmp_path):
    report = simulate_scenario("selection/flapping-path.toml", tmp_path)
    assert report["transmit_ratio"] > 0.99
    assert report["locked_ratio"] == 1


def test_relay_backs_off_from_a_flapping_preferred_path(tmp_path):
    report = simulate_scenario("selection/flapping-preference.toml", tmp_path)
    assert 2 <= report["max_parent_changes"] <= 8  # Following all 8 cuts takes 16.
    assert report["transmit_ratio"] == 1


def test_relays_with_three_parents_do_not_oscillate(tmp_path):
    report = simulate_scenario("selection/three-parents.toml", tmp_path)
    assert report["max_parent_changes"] <= 2
    assert report["transmit_ratio"] == 1
