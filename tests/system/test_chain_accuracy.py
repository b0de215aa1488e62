"""Simulates chains of relays: wobble gain, re-lock, and shared floor margins."""

import json
import re
import sys

import pytest

from harness import SOURCE_DIRECTORY, SYNCTREE_LAB, run_command
from lab_commands import SCENARIO_DIRECTORY, simulate_scenario

CHAIN_SCENARIO = SCENARIO_DIRECTORY / "chain-9.toml"


@pytest.mark.parametrize(
    "link, period_s",
    [("quiet", 50), ("fibre", 100), ("fibre", 1000), ("microwave", 200), ("shared", 300)],
)
def test_no_hop_amplifies_a_wobble(link, period_s):
    script = SOURCE_DIRECTORY / "bench/estimation/wobble_gain.py"
    options = ["--lab", SYNCTREE_LAB, "--links", link, "--periods-s", period_s]
    output = run_command(sys.executable, script, *options).stdout
    gains_db = [float(field) for field in output.splitlines()[-1].split()[2:]]
    assert len(gains_db) == 3
    assert all(-3 < gain_db <= 0.1 for gain_db in gains_db)


@pytest.mark.parametrize(
    "seed", [77, 178, 391, 787, 825, 1134, 1322, 1465, 2784, 100737, 101670, 720124]
)
def test_young_chain_keeps_its_lock(seed, tmp_path):
    report = simulate_scenario(CHAIN_SCENARIO, tmp_path, "--seed", seed, "--duration-s", 1300)
    assert report["all_locked_s"] < report["warmup_s"]


@pytest.mark.parametrize("node", ["gm", "relay-2", "relay-7"])
@pytest.mark.parametrize("disk, outage_s", [("kept", 20), ("kept", 120), ("empty", 5)])
def test_chain_relocks_after_a_restart(node, disk, outage_s, tmp_path):
    (tmp_path / "chain.toml").write_text(
        f"""
        extends = {json.dumps(str(CHAIN_SCENARIO))}
        duration_s = 1600
        [[event]]
        at_s = 1300
        action = "crash"
        nodes = ["{node}"]
        disk = "{disk}"
        duration_s = {outage_s}
        """
    )
    assert simulate_scenario(tmp_path / "chain.toml", tmp_path)["max_relock_s"] <= 30


@pytest.mark.parametrize("seed", [1, 2, 3])
def test_chain_stays_locked_with_kernel_timestamps(seed, tmp_path):
    report = simulate_scenario(
        CHAIN_SCENARIO, tmp_path, "--seed", seed, "--set", 'timestamping="kernel"'
    )
    assert report["locked_ratio"] > 0.95


@pytest.mark.parametrize("seed", [1, 2, 3])
def test_shared_margins_cover_the_same_unseen_queueing_on_every_hop(seed, tmp_path):
    # The steepest assumed tail against an idle direction, with all asymmetries at their limit.
    text = CHAIN_SCENARIO.read_text()
    for key, value in {
        "jitter_down": '{ model = "gamma", shape = 4, scale_ns = 500 }',
        "jitter_up": '{ model = "exponential", mean_ns = 1 }',
        "asymmetry_ns": "[10, 10]",
    }.items():
        text = re.sub(f"^{key} = .*", f"{key} = {value}", text, flags=re.MULTILINE)
    (tmp_path / "chain.toml").write_text(text)
    report = simulate_scenario(
        tmp_path / "chain.toml", tmp_path, "--seed", seed, "--duration-s", 1500
    )
    assert report["max_abs_error_ns"] > 500, "the links' errors must add up"
