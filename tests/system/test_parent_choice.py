"""Runs the scenarios in which the bound, and not only the priority, selects a parent."""

from itertools import groupby

import pytest

from lab_commands import read_trace, run_lab, simulate_scenario


def test_radio_does_not_oscillate_at_a_marginal_parent(tmp_path):
    report = simulate_scenario("selection/marginal-parent.toml", tmp_path)
    assert report["max_parent_changes"] <= 1
    assert report["locked_ratio"] == 1


@pytest.mark.parametrize("budget_ns", [1370, 1395, 1420])
def test_radio_does_not_oscillate_between_parents_at_the_budget(budget_ns, tmp_path):
    scenario = "selection/both-at-the-budget.toml"
    option = f"--set=phase_budget_ns={budget_ns}"
    # The bound is often over the budget, so the run can miss `relock`.
    report = simulate_scenario(scenario, tmp_path, option, expected_status=None)
    assert report["max_parent_changes"] <= 5
    assert report["violations"]["bound"] == 0


def test_first_lock_counts_no_vote_that_was_wide_beside_the_wrong_source(tmp_path):
    # The checker excuses the first 10 s of the phase step, so the trace decides.
    scenario = "selection/votes-narrow-in-turn.toml"
    report = simulate_scenario(scenario, tmp_path, "--trace", "radio-*")
    assert report["final_unlocked_count"] == 0
    assert max(abs(row.error_ns) for row in read_trace(tmp_path) if row.state == "locked") < 5000


def test_real_relay_takes_a_narrower_path_and_returns_after_its_failure(tmp_path):
    run_lab("run", "selection/live-detour.toml", tmp_path, "--trace", "site")
    rows = [row for row in read_trace(tmp_path) if row.state == "locked"]
    changes = [next(group) for _, group in groupby(rows, lambda row: row.parent)]
    assert [row.parent for row in changes] == ["wide", "second", "wide"]
    narrowest_ns = min(row.bound_ns for row in rows if row.bound_ns and row.parent == "second")
    assert narrowest_ns < 0.6 * (changes[0].bound_ns or 0)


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
