"""Simulates chains of relays: wobble gain, re-lock, and survey margins."""

import re
import sys

import pytest

from harness import SOURCE_DIRECTORY, SYNCTREE_LAB, format_toml, run_command
from lab_commands import SCENARIO_DIRECTORY, read_trace, simulate_scenario

CHAIN_SCENARIO = SCENARIO_DIRECTORY / "chain-9.toml"
on_both_link_kinds = pytest.mark.parametrize(
    "commissioned", [True, False], ids=["commissioned", "surveyed"]
)


def write_chain(directory, event, commissioned=False):
    """Writes 2,200 s of chain-9 with `event`, and returns the file's path."""
    scenario = {
        "extends": CHAIN_SCENARIO,
        "duration_s": 2200,
        "event": [event],
        "commissioned": commissioned,
    }
    (directory / "chain.toml").write_text(format_toml(scenario))
    return directory / "chain.toml"


@pytest.mark.parametrize(
    "link, period_s",
    [("quiet", 50), ("fibre", 100), ("fibre", 1000), ("microwave", 200), ("shared", 300)],
)
def test_no_hop_amplifies_a_wobble(link, period_s):
    script = SOURCE_DIRECTORY / "bench/accuracy/wobble_gain.py"
    options = ["--lab", SYNCTREE_LAB, "--links", link, "--periods-s", period_s]
    output = run_command(sys.executable, script, *options).stdout
    gains_db = [float(field) for field in output.splitlines()[-1].split()[2:]]
    assert len(gains_db) == 3
    assert all(-3 < gain_db <= 0.1 for gain_db in gains_db)


@pytest.mark.parametrize(
    "seed", [77, 178, 391, 787, 825, 1134, 1322, 1465, 2784, 100737, 101670, 720124]
)
def test_young_chain_keeps_its_lock(seed, tmp_path):
    report = simulate_scenario(CHAIN_SCENARIO, tmp_path, "--seed", seed, "--duration-s", 1900)
    assert report["all_locked_s"] < report["warmup_s"]


@on_both_link_kinds
@pytest.mark.parametrize("node", ["gm", "relay-2", "relay-7"])
@pytest.mark.parametrize("disk, outage_s", [("kept", 20), ("kept", 120), ("empty", 5)])
def test_chain_relocks_after_a_restart(node, disk, outage_s, commissioned, tmp_path):
    event = dict(at_s=1900, action="crash", nodes=[node], disk=disk, duration_s=outage_s)
    scenario_path = write_chain(tmp_path, event, commissioned)
    relock_s = simulate_scenario(scenario_path, tmp_path)["max_relock_s"]
    assert relock_s <= 30


def test_restarted_relay_locks_within_30_s_in_congestion(tmp_path):
    event = dict(at_s=1800.425, action="crash", nodes=["relay-8"], duration_s=40.157)
    scenario_path = write_chain(tmp_path, event | {"power_cycle": True})
    report = simulate_scenario(scenario_path, tmp_path, "--seed", 27223)
    assert report["max_restart_lock_s"] <= 30


@pytest.mark.parametrize(
    "seed, event",
    [
        (5102, dict(at_s=1888, action="frequency_step", nodes=["relay-2"], step_ppb=150)),
        (5181, dict(at_s=1823, action="phase_step", nodes=["relay-3"], step_ns=6670)),
        (5262, dict(at_s=1895, action="phase_step", nodes=["relay-2"], step_ns=8812)),
    ],
)
@on_both_link_kinds
def test_chain_relocks_after_a_relay_steps(seed, event, commissioned, tmp_path):
    scenario_path = write_chain(tmp_path, event | {"duration_s": 100}, commissioned)
    assert simulate_scenario(scenario_path, tmp_path, "--seed", seed)["violations"]["relock"] == 0


@pytest.mark.parametrize(
    "seed, event",
    [
        (5263, dict(at_s=1849, action="phase_step", nodes=["relay-3"], step_ns=1737)),
        (5059, dict(at_s=1891, action="frequency_step", nodes=["relay-5"], step_ppb=39)),
        (21044, dict(at_s=1426, action="frequency_step", nodes=["relay-4"], step_ppb=-1344)),
        (24631, dict(at_s=1433, action="frequency_step", nodes=["relay-3"], step_ppb=151)),
        (20414, dict(at_s=1491, action="phase_step", nodes=["gm"], step_ns=-2677)),
        (20017, dict(at_s=1437, action="frequency_step", nodes=["gm"], step_ppb=141)),
    ],
)
def test_bound_covers_a_step_that_bursts_hide(seed, event, tmp_path):
    scenario_path = write_chain(tmp_path, event | {"duration_s": 100})
    options = ["--seed", seed, "--trace", "r*"]
    report = simulate_scenario(scenario_path, tmp_path, *options, expected_status=None)
    violated_promises = {key for key, count in report["violations"].items() if count}
    assert violated_promises <= {"relock", "traceability"}
    for row in read_trace(tmp_path):
        if row.bound_ns is not None and abs(row.error_ns) > row.bound_ns:
            elapsed_s = row.time_s - event["at_s"]
            is_faulted = row.node in event["nodes"] and elapsed_s < 100
            assert is_faulted or 0 <= elapsed_s < 25 or 100 <= elapsed_s < 125, row
    late_verdicts = [
        entry
        for entry in report["detectability_by_node"]
        if entry["verdict"] != "undetectable"
        and entry["last_violation_s"] > (entry["infeasible_s"] or 0) + 10
    ]
    assert late_verdicts == []


# A measured round trip includes the kernel's least delay of 240 ns each way.
@pytest.mark.parametrize("declaration", ["min_round_trip_ns = 100430", "floor_window_s = 120"])
@pytest.mark.parametrize("seed", [1, 2, 3])
def test_chain_stays_locked_with_kernel_timestamps(seed, declaration, tmp_path):
    text = CHAIN_SCENARIO.read_text().replace("floor_window_s = 120", declaration)
    is_surveyed = "floor_window_s" in declaration
    (tmp_path / "chain.toml").write_text('timestamping = "kernel"\n' + text)
    options = (
        ["--seed", seed, "--duration-s", 900, "--set=warmup_s=500"]
        if is_surveyed
        else ["--seed", seed]
    )
    report = simulate_scenario(tmp_path / "chain.toml", tmp_path, *options)
    assert report["locked_ratio"] > 0.95


@pytest.mark.parametrize("seed", [1, 2, 3])
def test_survey_margins_cover_the_same_unseen_queueing_on_every_hop(seed, tmp_path):
    # The steepest assumed tail against an idle direction, with all asymmetries at their limit.
    text = CHAIN_SCENARIO.read_text()
    for key, value in {
        "jitter_down": '{ model = "gamma", shape = 4, scale_ns = 500 }',
        "jitter_up": '{ model = "exponential", mean_ns = 1 }',
        "asymmetry_ns": "[10, 10]",
    }.items():
        text = re.sub(f"^{key} = .*", f"{key} = {value}", text, flags=re.MULTILINE)
    # Nine such margins add up to more than the phase budget.
    (tmp_path / "chain.toml").write_text("phase_budget_ns = 10000\n" + text)
    report = simulate_scenario(
        tmp_path / "chain.toml", tmp_path, "--seed", seed, "--duration-s", 2100
    )
    assert report["max_abs_error_ns"] > 500, "the links' errors must add up"
