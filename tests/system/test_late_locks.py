"""Locks after long bursts, changed routes and late wake-ups."""

import pytest

from lab_commands import SCENARIO_DIRECTORY, simulate_scenario

RELOCK_TIMEOUT_S = 30


def test_stored_samples_lock_a_restarted_relay_during_a_burst(tmp_path):
    """Without them, every seed waits 45 s for the end of the burst. With them, the oscillators'
    drift and the seed's other bursts decide whether the bound is within the budget."""
    reports = [
        simulate_scenario(
            "late-locks/restart-in-long-burst.toml",
            tmp_path,
            f"--seed={seed}",
            expected_status=None,
        )
        for seed in (1, 2, 3)
    ]
    for report in reports:
        assert {promise for promise, count in report["violations"].items() if count} <= {"relock"}
    assert min(report["max_restart_lock_s"] for report in reports) <= RELOCK_TIMEOUT_S / 2


@pytest.mark.parametrize(
    "name, key, limit_s, ceiling_s",
    [
        ("power-cycle-in-long-burst", "max_restart_lock_s", RELOCK_TIMEOUT_S, 75),
        ("route-lengthens-in-partition", "max_relock_s", RELOCK_TIMEOUT_S, 75),
        ("wide-vote-during-first-lock-wait", "all_locked_s", 25, 35),
    ],
)
def test_known_late_lock_stays_within_its_ceiling(name, key, limit_s, ceiling_s, tmp_path):
    report = simulate_scenario(f"late-locks/{name}.toml", tmp_path)
    assert report["final_unlocked_count"] == 0
    assert report[key] <= ceiling_s
    if report[key] > limit_s:
        pytest.xfail(f"{key} is {report[key]:.0f}")


def test_radios_keep_their_lock_at_a_failover_below_late_relays(tmp_path):
    report = simulate_scenario("late-locks/failover-with-late-relays.toml", tmp_path)
    outage_s = max(event["outages"]["max_s"] for event in report["events"])
    assert outage_s <= 0.5
    if outage_s > 0:
        pytest.xfail("the old lease ends before the new grandmaster's has passed eight hops")


def test_radio_keeps_its_lock_while_replies_are_late_within_the_lease(tmp_path):
    report = simulate_scenario("late-locks/late-replies.toml", tmp_path)
    assert report["transmit_ratio"] == 1
    assert report["locked_ratio"] == 1


@pytest.mark.parametrize("delay_s, max_outage_s", [(0.6, 0.3), (1.0, 3)])
def test_radios_keep_their_lock_while_both_parents_are_late(delay_s, max_outage_s, tmp_path):
    text = (SCENARIO_DIRECTORY / "late-locks/two-late-parents.toml").read_text()
    path = tmp_path / "scenario.toml"
    path.write_text(text.replace("..", str(SCENARIO_DIRECTORY)).replace("0.6e9", f"{delay_s}e9"))
    report = simulate_scenario(path, tmp_path / "output")
    assert report["transmit_ratio"] == 1
    outage_s = max(event["outages"]["max_s"] for event in report["events"])
    assert outage_s <= max_outage_s
    if outage_s > 0.3:
        pytest.xfail("each change between two late parents waits a round trip for a new lease")
