"""Rates that follow the need, in virtual time and on real daemons."""

import json
import re

import pytest

from harness import SYNCTREECTL, run_command, wait_until
from lab_commands import simulate_scenario
from live_scenario import make_event, make_node
from test_live_run import LiveRun


def read_rates(output_directory, time_s):
    """Returns each node's rate with its only parent, from the first status after `time_s`."""
    pattern = r"^([\d.]+) (\S+) parent .* rate_hz=(\S+)"
    rows = re.findall(pattern, (output_directory / "nodes.log").read_text(), re.MULTILINE)
    return {node: float(rate) for time, node, rate in reversed(rows) if float(time) >= time_s}


@pytest.mark.parametrize("short_exchange", ["true", "false"])
def test_rates_rise_under_load_and_return(tmp_path, short_exchange):
    options = ("--log", "r*", "--set", f"short_exchange={short_exchange}")
    report = simulate_scenario("hard-links.toml", tmp_path, *options)
    assert report["broken_limits"] == []
    assert report["transmit_ratio"] >= 0.8
    base_rates = {f"relay-{depth}": 32 for depth in (1, 2, 3)} | {"radio-0": 16, "radio-1": 16}
    assert read_rates(tmp_path, 115) == base_rates
    assert read_rates(tmp_path, 400) == dict.fromkeys(base_rates, 128)
    assert read_rates(tmp_path, 540) == base_rates
    assert report["max_radio_rate_share"] <= 1.25
    assert report["max_relay_rate_share"] <= 2


def test_daemons_keep_raised_rates_through_faults(network, tmp_path):
    """The relay's own bound has a wide margin, so only its radio's need raises its rate."""
    jitter = {"model": "exponential", "mean_ns": 8000}
    link = {"floor_ns": [400_000, 600_000], "jitter_down": jitter, "jitter_up": jitter}
    run = LiveRun(
        network,
        tmp_path,
        duration_s=70,
        warmup_s=20,
        node=[
            {"name": "gm", "role": "grandmaster", "oscillator": "reference"},
            make_node("relay", "relay", ["gm"]),
            make_node("radio", "radio", ["relay"]) | {"link": "access"},
        ],
        link={
            "quiet": link | {"declared": {"max_asymmetry_ns": 30}},
            "access": link | {"declared": {"max_asymmetry_ns": 1100}},
        },
        event=[
            make_event(47, "pause", "gm", duration_s=1),
            make_event(49, "reconfigure", "r*", add={"local_priority": 1}),
            make_event(51, "crash", "gm", duration_s=3),
        ],
    )

    def has_full_rate(node):
        socket = run.run_directory / node / "control"
        status = json.loads(run_command(SYNCTREECTL, "--socket", socket, "status", "--json").stdout)
        return (
            status["state"] == "locked"
            and status["rate_need"] == 3
            and status["sources"][0]["rate_hz"] == status["sources"][0]["requested_rate_hz"] == 128
        )

    def has_full_rates():
        return has_full_rate("relay") and has_full_rate("radio")

    run.wait_for_lock("radio")
    wait_until(has_full_rates, "both rates are 128 Hz", timeout_s=45)
    while "51 s: crash gm" not in (line := run.process.stderr.readline()):
        assert line, "the run ended before the crash"
    wait_until(lambda: not has_full_rate("radio"), "the radio loses its lock")
    wait_until(has_full_rates, "both nodes lock again at 128 Hz")
    run.wait_for_exit(0)
    assert run.read_report()["exchange_ratio"] > 3
