"""Simulates each fault family, each case and each regression scenario."""

import json
import os
import re
import statistics

import pytest

from harness import SOURCE_DIRECTORY, run_command
from lab_commands import SCENARIO_DIRECTORY, read_trace, simulate_scenario

FAULT_SCENARIOS = sorted(
    str(path.relative_to(SCENARIO_DIRECTORY))
    for directory in ("faults", "regressions")
    for path in (SCENARIO_DIRECTORY / directory).glob("*.toml")
)
KNOWN_FAILURES = sorted((SCENARIO_DIRECTORY / "known-failures").glob("*.toml"))
BROKEN_LIMIT_SCENARIOS = sorted((SCENARIO_DIRECTORY / "broken-limits").glob("*.toml"))
CASE_NAMES = sorted(path.stem for path in (SCENARIO_DIRECTORY / "cases").glob("*.toml"))
CASES_WITH_A_BROKEN_LIMIT = {"boot-in-queue-false-window", "one-way-route-then-restart"}
BROKEN_LIMITS_BY_KNOWN_FAILURE = {
    "contradicted-edit-after-partition": {"max_asymmetry_ns"},
    "contradicted-small-edit-stays-locked": {"max_asymmetry_ns"},
    "corrected-step-stays-covered": {"max_asymmetry_ns"},
    "excess-drift": {"max_drift_ppb_per_s"},
    "false-edit-outvotes-receiver": {"max_asymmetry_ns"},
    "first-lock-below-false-edit": {"max_asymmetry_ns"},
    "gradual-reroute-in-gnss-outage": {"max_asymmetry_change_ns"},
    "relays-outvote-own-grandmaster": {"max_asymmetry_ns"},
}
CASE_SEED_COUNT = int(os.environ.get("SYNCTREE_CASE_SEED_COUNT", 3))


def collect_broken_limit_keys(report):
    return {limit["key"].rpartition(".")[2] for limit in report["broken_limits"]}


@pytest.mark.parametrize("name", FAULT_SCENARIOS)
def test_fault_scenario_keeps_every_promise(name, tmp_path):
    report = simulate_scenario(name, tmp_path)
    broken_limits = collect_broken_limit_keys(report)
    shortens_routes = name.startswith("faults/route-changes")
    assert broken_limits == ({"route_shortening_ns"} if shortens_routes else set())
    assert not any(report["violations"].values())


@pytest.mark.parametrize("seed", range(1, CASE_SEED_COUNT + 1))
@pytest.mark.parametrize("name", CASE_NAMES)
def test_case_has_no_violation_and_ends_locked(name, seed, tmp_path):
    report = simulate_scenario(f"cases/{name}.toml", tmp_path, "--seed", seed, expected_status=None)
    assert bool(report["broken_limits"]) == (name in CASES_WITH_A_BROKEN_LIMIT)
    promises = ["recovery"] if report["broken_limits"] else report["violations"]
    assert [entry for entry in report["first_violations"] if entry["promise"] in promises] == []
    assert report["final_unlocked_count"] == 0


def select_violations_over_ceilings(path, violations):
    """A promise without a ceiling in the scenario at `path` allows no violation."""
    ceilings = "".join(re.findall(r"^# At most: (.*)", path.read_text(), re.MULTILINE))
    max_counts = {name: int(count) for name, count in re.findall(r"(\w+) (\d+)", ceilings)}
    return {name: count for name, count in violations.items() if count > max_counts.get(name, 0)}


@pytest.mark.parametrize("path", BROKEN_LIMIT_SCENARIOS, ids=lambda path: path.stem)
def test_scenario_with_a_broken_limit_keeps_its_bound(path, tmp_path):
    violations = simulate_scenario(path, tmp_path, expected_status=None)["violations"]
    assert violations["bound"] == 0
    assert select_violations_over_ceilings(path, violations) == {}


@pytest.mark.parametrize("path", KNOWN_FAILURES, ids=lambda path: path.stem)
def test_known_failure_violates_the_promise_that_it_names(path, tmp_path):
    (promise,) = re.findall(r"^# Violates (\w+):", path.read_text())
    report = simulate_scenario(path, tmp_path, expected_status=1)
    assert collect_broken_limit_keys(report) == BROKEN_LIMITS_BY_KNOWN_FAILURE.get(path.stem, set())
    assert report["violations"][promise] > 0
    assert select_violations_over_ceilings(path, report["violations"]) == {}


@pytest.mark.parametrize(
    "name, promise, max_median, seed_count",
    [
        ("broken-limits/own-step-beyond-offset-limit", "relock", 1, 35),
        ("known-failures/small-own-ramp-ends-during-pause", "frequency", 5, 13),
    ],
)
def test_median_violation_count_over_seeds(name, promise, max_median, seed_count, tmp_path):
    """A scenario's ceiling applies to one seed, so it can hide an increase on most other seeds."""
    reports = [
        simulate_scenario(f"{name}.toml", tmp_path, f"--seed={100 + index}", expected_status=None)
        for index in range(seed_count)
    ]
    assert statistics.median(report["violations"][promise] for report in reports) <= max_median


@pytest.mark.parametrize(
    "name, ceilings, first_seed, seed_count",
    [
        ("timing-dependent/sweep-3-2221", {"relock": 19}, 101, 4),
        ("broken-limits/own-step-in-cut-off-ring", {"relock": 1}, 1, 6),
        ("timing-dependent/repaired-relay-stays-refused", {"relock": 24}, 13, 4),
        ("timing-dependent/surveyed-chain-with-kernel-timestamps", {"relock": 3}, 0, 4),
    ],
)
def test_open_bug_shows_only_with_few_packet_timings(
    name, ceilings, first_seed, seed_count, tmp_path
):
    """Any change in the order of packets moves these failures from one seed to another."""
    failure_count = 0
    for index in range(seed_count):
        options = [f"--seed={first_seed + index}"] if index else []
        path = f"{name}.toml"
        violations = simulate_scenario(path, tmp_path, *options, expected_status=None)["violations"]
        assert all(count <= ceilings.get(key, 0) for key, count in violations.items()), options
        failure_count += any(violations.values())
    assert failure_count <= seed_count / 2
    if failure_count:
        pytest.xfail(f"{failure_count} of {seed_count} seeds violate {', '.join(ceilings)}")


@pytest.mark.parametrize("seed", [1, 2])
@pytest.mark.parametrize(
    "partition_s, ppb_per_s",
    [(200, 3), (200, -5), (200, -10), (200, 20), (60, 20), (0, -2), (0, 5), (0, 20)],
)
def test_own_ramp_on_a_changeable_route_keeps_the_bound(partition_s, ppb_per_s, seed, tmp_path):
    """Without a partition, the route is still verified when the ramp begins."""
    text = (SCENARIO_DIRECTORY / "broken-limits/slow-ramp-after-partition.toml").read_text()
    partition = rf"\g<1>{partition_s} }},\n" if partition_s else ""
    text = re.sub(r'(.*"partition".*duration_s = ).*\n', partition, text)
    path = tmp_path / "ramp.toml"
    path.write_text(text.replace("ppb_per_s = 10,", f"ppb_per_s = {ppb_per_s},"))
    report = simulate_scenario(path, tmp_path, "--seed", seed, expected_status=None)
    assert select_violations_over_ceilings(path, report["violations"]) == {}
    assert report["min_bound_slack_ns"] >= 0


@pytest.mark.parametrize("seed", [13, 15, 22, 33, 35, 36])
def test_small_disagreement_of_two_grandmasters_is_covered(seed, tmp_path):
    scenario = "broken-limits/failover-in-small-disagreement.toml"
    assert not any(simulate_scenario(scenario, tmp_path, "--seed", seed)["violations"].values())


def test_snapshot_from_before_an_undone_reset_gives_the_reads_of_a_crash(tmp_path):
    """The PHC steps back in both cases. After the crash, the holdover is rightly healthy."""
    text = (
        SCENARIO_DIRECTORY / "regressions/restored-page-hides-reset-in-holdover.toml"
    ).read_text()
    snapshot_text = text.replace('"page"]', '"page", "state"], snapshot = true')
    crash_text = re.sub(r".*restore_files.*\n", "", text).replace("62.409", "61.167")
    traces = []
    for status, variant in enumerate(
        [crash_text.replace("4.128, orderly = true", "5.37"), snapshot_text]
    ):
        path = tmp_path / f"{status}.toml"
        path.write_text(variant)
        simulate_scenario(path, tmp_path / path.stem, "--trace", "gm-1", expected_status=status)
        rows = [row for row in read_trace(tmp_path / path.stem) if 67 < row.time_s < 75]
        assert all(
            row.state == "locked" and abs(row.error_ns) <= (row.bound_ns or 0) for row in rows
        )
        traces.append([(row.time_s, row.error_ns) for row in rows])
    assert traces[0] == traces[1] != []


@pytest.mark.parametrize("seed", range(1, 4))
def test_client_ports_fail_over_between_ethernet_grandmasters(seed, tmp_path):
    scenario = "faults/ethernet-grandmasters.toml"
    report = simulate_scenario(scenario, tmp_path, "--seed", seed, "--trace", "relay")
    assert report["final_unlocked_count"] == 0
    assert {"gm-a", "gm-b"} <= {row.parent for row in read_trace(tmp_path) if row.state == "locked"}


@pytest.mark.parametrize("seed", [3, 4, 5])
def test_objection_from_a_wrong_grandmaster_keeps_radios_transmitting(seed, tmp_path):
    scenario = "regressions/objection-from-wrong-grandmaster.toml"
    assert simulate_scenario(scenario, tmp_path, "--seed", seed)["transmit_ratio"] == 1


@pytest.mark.parametrize("short_exchange", ["true", "false"])
def test_every_radio_locks_when_the_frame_equals_the_request_period(short_exchange, tmp_path):
    option = f"--set=short_exchange={short_exchange}"
    report = simulate_scenario("regressions/frame-equals-request-period.toml", tmp_path, option)
    assert report["all_locked_s"] is not None


@pytest.mark.parametrize(
    "name",
    [
        "revoked-time-returns-through-ring",
        "restored-page-hides-reset",
        "lost-file-hides-unheard-revocation",
        "restored-checkpoint-repeats-count",
        "correction-follows-presumed-revocation",
        "false-edit-against-other-grandmaster",
        "snapshot-repeats-shift",
    ],
)
def test_every_promise_holds_after_a_false_limit_is_corrected(name, tmp_path):
    report = simulate_scenario(f"controls/{name}.toml", tmp_path)
    assert report["broken_limits"] and not any(report["violations"].values())


def test_cold_front_stays_locked_with_a_bound_near_the_tdd_budget(tmp_path):
    report = simulate_scenario("cold-front.toml", tmp_path, "--trace", "*")
    assert report["broken_limits"] == []
    assert report["locked_ratio"] == 1
    assert report["bound_p50_ns"] <= 1500
    assert report["usable_ratio"] >= 0.99
    assert report["transmit_ratio"] >= 0.85
    script = SOURCE_DIRECTORY / "bench/accuracy/bound_terms.py"
    table = run_command(script, SCENARIO_DIRECTORY / "cold-front.toml", tmp_path / "trace.csv")
    assert "| 8 | radio | 40 | 240 | 336 | 200 |" in table.stdout


def test_resumed_relay_does_not_answer_the_requests_of_its_pause(tmp_path):
    report = simulate_scenario("faults/paused-relay.toml", tmp_path)
    assert report["max_radio_rate_share"] <= 1.25
    assert report["max_relay_rate_share"] <= 2


def test_storm_relocks_without_starving_grantees(tmp_path):
    # A hundredth of the radios and of each relay's capacity, so that the same relays fill.
    text = (SCENARIO_DIRECTORY / "storm.toml").read_text()
    text = text.replace("max_clients = 2200", "max_clients = 22")
    text = text.replace('burst_up = "cross" }', 'burst_up = "cross", max_clients = 41 }')
    text = text.replace('"carrier.toml"', json.dumps(str(SCENARIO_DIRECTORY / "carrier.toml")))
    (tmp_path / "storm.toml").write_text(text)
    report = simulate_scenario(tmp_path / "storm.toml", tmp_path, "--set", "radio_scale=0.01")
    assert report["events"][0]["relock_count"] >= 300
    assert report["max_relock_s"] <= 30
    assert report["min_rate_share"] >= 0.95
    assert report["max_radio_rate_share"] <= 1.25
    assert report["max_abs_error_ns"] <= 1100


def test_rolling_restart_of_every_relay_keeps_every_promise(tmp_path):
    report = simulate_scenario(
        "carrier-rolling-restart.toml", tmp_path, "--set=radio_scale=0.001", thread_count=4
    )
    assert report["relay_count"] == 400
    assert not any(report["violations"].values())


def test_undeclared_asymmetry_fails_and_names_the_limit(tmp_path):
    report = simulate_scenario("controls/undeclared-asymmetry.toml", tmp_path, expected_status=1)
    assert {key for key, count in report["violations"].items() if count} == {"bound", "accuracy"}
    assert report["broken_limits"][0]["key"] == "link.asymmetric.declared.max_asymmetry_ns"


def test_one_way_route_change_does_not_move_the_time(tmp_path):
    report = simulate_scenario("controls/one-way-route-change.toml", tmp_path)
    assert {limit["cause"] for limit in report["broken_limits"]} == {"shift_delay at 500 s"}
    assert report["max_abs_error_ns"] <= 1100


def test_default_oscillator_limits_leave_a_slew_below_millisecond_links(tmp_path):
    report = simulate_scenario("software-timestamps.toml", tmp_path)
    assert report["max_abs_error_ns"] <= 1_000_000
    assert report["locked_ratio"] >= 0.9, "the chain is broken for 5 s of each minute"


def test_metrics_agree_with_the_trace(tmp_path):
    report = simulate_scenario("faults/island.toml", tmp_path, "--trace", "radio-*")
    rows = read_trace(tmp_path)
    times_s = [row.time_s for row in rows]
    assert times_s == sorted(times_s)
    rows = [row for row in rows if row.time_s >= report["warmup_s"]]
    radio_seconds = report["radio_count"] * (report["duration_s"] - report["warmup_s"])
    assert len(rows) >= 16 * radio_seconds
    errors_ns = [abs(row.error_ns) for row in rows]
    assert report["max_abs_error_ns"] == max(errors_ns)
    locked_ratio = sum(row.state == "locked" for row in rows) / len(rows)
    assert report["locked_ratio"] == pytest.approx(locked_ratio, abs=0.001)
    bounds_ns = sorted(row.bound_ns for row in rows if row.bound_ns is not None)
    assert report["bound_p50_ns"] == pytest.approx(bounds_ns[len(rows) // 2], rel=0.005)


def test_lost_disks_widen_no_bound(tmp_path):
    assert simulate_scenario("faults/lost-disks.toml", tmp_path)["transmit_ratio"] == 1
