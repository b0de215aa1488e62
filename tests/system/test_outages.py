"""How far radios are steered during and after an outage."""

import re

import pytest

from lab_commands import read_trace, simulate_scenario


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


@pytest.mark.parametrize("seed", [1, 2])
def test_radios_leave_a_slowly_spoofed_grandmaster(seed, tmp_path):
    """The spoofed grandmaster ends 9,800 ns off."""
    report = simulate_scenario("outages/slow-spoof.toml", tmp_path, "--seed", seed)
    assert report["max_abs_error_ns"] <= 1500


@pytest.mark.parametrize(
    "suffix, seed", [("", 1), ("", 2), ("-with-tcxos", 88403), ("-with-tcxos", 88404)]
)
def test_radios_do_not_move_to_a_slowly_spoofed_standby(suffix, seed, tmp_path):
    scenario = f"outages/slow-spoof-of-standby{suffix}.toml"
    report = simulate_scenario(scenario, tmp_path, "--seed", seed, expected_status=None)
    assert report["max_abs_error_ns"] <= 140
    assert {key for key, count in report["violations"].items() if count} <= {"relock"}


@pytest.mark.parametrize("seed", [773004, 773011, 773017, 773026])
def test_bound_holds_while_only_one_relay_has_detected_a_spoof(seed, tmp_path):
    scenario = "outages/slow-spoof-seen-by-one-relay.toml"
    assert not any(simulate_scenario(scenario, tmp_path, "--seed", seed)["violations"].values())


def test_radios_transmit_while_one_relay_covers_a_small_step(tmp_path):
    report = simulate_scenario("outages/small-step-beside-correct-relay.toml", tmp_path)
    assert report["transmit_ratio"] == 1


def test_a_wrong_choice_between_drifting_grandmasters_gives_no_lock(tmp_path):
    report = simulate_scenario("outages/slow-spoof-mirrored.toml", tmp_path)
    assert report["max_abs_error_ns"] > 5000
    assert report["max_bound_ns"] >= report["max_abs_error_ns"]


@pytest.mark.parametrize("seed", [1, 3, 5])
def test_relays_hold_over_on_one_root(seed, tmp_path):
    options = ("--seed", seed, "--log", "r*", "--log-interval-s", 10)
    report = simulate_scenario("outages/common-holdover.toml", tmp_path, *options)
    assert report["max_relock_s"] <= 2
    pattern = r"^690\.\d+ (\S+) status state=holdover .* error_ns=(\S+) .* parent=(\S+)"
    rows = re.findall(pattern, (tmp_path / "nodes.log").read_text(), re.MULTILINE)
    assert len(rows) == 8
    assert len([name for name, _, parent in rows if parent == "-"]) == 1
    errors_ns = [int(error_ns) for _, error_ns, _ in rows]
    assert max(errors_ns) - min(errors_ns) <= 300


def test_relay_returns_to_a_parent_that_was_paused_when_its_claim_was_due(tmp_path):
    simulate_scenario("outages/root-paused-at-its-claim.toml", tmp_path, "--trace", "relay-1")
    rows = read_trace(tmp_path)
    assert {row.parent for row in rows if 50 < row.time_s < 52 or row.time_s > 62} == {"relay-0"}
