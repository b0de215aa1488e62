"""The daemon on each simulated NIC driver, with no setting for that driver."""

import pytest

from harness import format_toml
from lab_commands import SCENARIO_DIRECTORY, read_report, read_trace, run_lab, simulate_scenario

SCENARIO_PATH = SCENARIO_DIRECTORY / "nic-failover.toml"


def write_scenario(directory, **settings):
    path = directory / "scenario.toml"
    path.write_text(format_toml({"extends": SCENARIO_PATH, **settings}))
    return path


def assert_final_lock(output_directory):
    last_rows = {row.node: row for row in read_trace(output_directory)}
    assert [row.state for row in last_rows.values()] == ["locked"] * 8


@pytest.mark.parametrize("steer_phc", ["false", "true"])
@pytest.mark.parametrize("nic", ["igb", "i40e", "ice", "mlx5", "bnxt", "macb"])
def test_failover_and_link_flaps_keep_the_promises(tmp_path, nic, steer_phc):
    options = ["--set", f"nic={nic}", "--set", f"steer_phc={steer_phc}", "--trace", "r*"]
    run_lab("run", SCENARIO_PATH, tmp_path, *options)
    assert_final_lock(tmp_path)
    report = read_report(tmp_path)
    assert report["exchange_ratio"] >= 0.9
    assert report["max_radio_rate_share"] <= 1.25
    # That share omits a raised rate for 120 s after the start. Only a radio whose bound nears a
    # limit may raise it.
    if report["max_bound_ns"] < 0.9 * 1500 and report["transmit_ratio"] == 1:
        assert report["exchange_ratio"] <= 1.1


@pytest.mark.parametrize(
    "mode, step_ns",
    [
        ("run", 400e6),
        *(("simulate", step) for step in (1e6, -1e6, 2e6, -2e6, 400e6, -400e6, 37e9, -37e9)),
    ],
)
def test_phc_reset_gives_no_wrong_time(tmp_path, mode, step_ns):
    nodes = ["relay-a", "radio-[0-2]"]
    events = [
        {"at_s": 20, "action": "link_flap", "nodes": nodes, "step_ns": step_ns, "duration_s": 0},
        {"at_s": 19, "action": "pause", "nodes": ["radio-1"], "duration_s": 4},
        {"at_s": 19, "action": "crash", "nodes": ["radio-2"], "duration_s": 4},
    ]
    path = write_scenario(tmp_path, duration_s=40, warmup_s=15, event=events)
    run_lab(mode, path, tmp_path, "--trace", "r*")
    assert_final_lock(tmp_path)
    assert not any(read_report(tmp_path)["excused"].values())


def test_stopped_radio_is_never_locked_a_millisecond_off(tmp_path):
    events = [
        {"at_s": 20, "action": "pause", "nodes": ["radio-*"]},
        {"at_s": 20, "action": "phase_step", "nodes": ["radio-*"], "step_ns": 1e6},
    ]
    simulate_scenario(write_scenario(tmp_path, event=events), tmp_path, "--trace", "radio-*")
    assert max(abs(row.error_ns) for row in read_trace(tmp_path) if row.state == "locked") < 5000


def test_reset_grandmaster_serves_only_after_a_new_lease(tmp_path):
    event = {"at_s": 30.3, "action": "phase_step", "nodes": ["gm-a"], "step_ns": 400e6}
    simulate_scenario(write_scenario(tmp_path, event=[event]), tmp_path, "--trace", "gm-a")
    read_times_s = [row.time_s for row in read_trace(tmp_path) if row.time_s > 30.3]
    assert 31 < read_times_s[0] < 31.5  # The lab renews the lease once a second.


def test_standby_is_measured_through_one_timestamp_slot(tmp_path):
    event = {"at_s": 25, "action": "crash", "nodes": ["relay-a"]}
    path = write_scenario(tmp_path, nic="igb", duration_s=30, warmup_s=20, event=[event])
    run_lab("run", path, tmp_path)
    assert read_report(tmp_path)["locked_ratio"] == 1


def test_radios_lock_when_transmit_timestamps_are_scarce(tmp_path):
    run_lab("run", "nic-timestamp-rate.toml", tmp_path)
    report = read_report(tmp_path)
    assert report["locked_ratio"] >= 0.99
    assert report["exchange_ratio"] >= 0.95
