"""Runs nodes over traces, slots, transparent clocks and the G.8261 network."""

import random

import pytest

from harness import format_toml
from lab_commands import read_report, run_lab, simulate_scenario

TRACE = {"model": "trace", "file": "delays.txt", "rate_hz": 64}
LIMITS = {"max_offset_ppb": 10, "max_drift_ppb_per_s": 0, "max_wander_ppb": 1}


def write_link(directory, link, grandmaster=None, **keys):
    """Writes a commissioned link from a grandmaster to a radio, and returns the file's path."""
    radio = {"name": "radio", "role": "radio", "link": "path", "parents": ["gm"]}
    nodes = [{"name": "gm", "role": "grandmaster"} | (grandmaster or {}), radio]
    declared = {"max_asymmetry_ns": 30, "floor_window_s": 20}
    scenario = {
        "duration_s": 60,
        "warmup_s": 30,
        "commissioned": True,
        "node": [node | {"oscillator": "ideal"} for node in nodes],
        "oscillator": {"ideal": {"declared": LIMITS}},
        "link": {"path": {"floor_ns": 20e6, "declared": declared} | link},
    }
    (directory / "link.toml").write_text(format_toml(scenario | keys))
    return directory / "link.toml"


def test_trace_reads_the_same_with_an_offset_a_bom_and_crlf(tmp_path):
    scenario_path = write_link(tmp_path, {"jitter_down": TRACE})
    (tmp_path / "other").mkdir()
    (tmp_path / "other/derived.toml").write_text(format_toml({"extends": scenario_path}))
    traces = []
    for text in ["0\n900\n70", "\ufeff1000\r\n\r\n 1.9e3 \r\n1070\r\n", "0\n9000\n7000"]:
        (tmp_path / "delays.txt").write_bytes(text.encode())
        simulate_scenario(tmp_path / "other/derived.toml", tmp_path, "--trace", "radio")
        traces.append((tmp_path / "trace.csv").read_text())
    assert traces[0] == traces[1] != traces[2]


@pytest.mark.parametrize(
    "text, expected_error",
    [
        ("\n", "delays.txt: the file contains no delay"),
        ("5\n\nnan\n", "delays.txt:3: the line must be one delay"),
        ("5,6\n", "delays.txt:1: the line must be one delay"),
    ],
)
def test_bad_trace_names_its_line(text, expected_error, tmp_path):
    (tmp_path / "delays.txt").write_text(text)
    path = write_link(tmp_path, {"jitter_up": TRACE})
    assert expected_error in run_lab("simulate", path, tmp_path, expected_status=2).stderr


@pytest.mark.parametrize(
    "queue_s, expected_keys", [(10, []), (40, ["link.path.survey.tail_exponent"])]
)
def test_queue_in_a_trace_must_be_shorter_than_the_window(queue_s, expected_keys, tmp_path):
    generator = random.Random(1)
    delays_ns = [generator.expovariate(1e-3) + 5e4 * (line < queue_s * 64) for line in range(6400)]
    (tmp_path / "delays.txt").write_text("\n".join(map(str, delays_ns)))
    path = write_link(tmp_path, {"jitter_down": TRACE}, commissioned=False)
    report = simulate_scenario(path, tmp_path, expected_status=None)
    assert [limit["key"] for limit in report["broken_limits"]] == expected_keys


@pytest.mark.parametrize("mode", ["simulate", "run"])
def test_signed_link_locks_through_a_queueing_transparent_clock(mode, tmp_path):
    # Without the corrections, no packet is within 100 us of the upstream floor.
    (tmp_path / "delays.txt").write_text("0\n" + "300000\n" * 9999)
    link = {
        "ns_per_byte": 16,
        "jitter_down": TRACE,
        "jitter_up": {"model": "uniform", "range_ns": [1e5, 2e5]},
        "transparent_clock": {"frequency_error_ppm": 100},
    }
    path = write_link(tmp_path, link, authentication=True, duration_s=12, warmup_s=10)
    run_lab(mode, path, tmp_path)
    assert read_report(tmp_path)["usable_ratio"] == 1


def test_radio_locks_to_a_third_party_grandmaster_only_in_simulate(tmp_path):
    path = write_link(tmp_path, {"ns_per_byte": 80}, {"third_party": True})
    assert simulate_scenario(path, tmp_path)["usable_ratio"] == 1
    result = run_lab("run", path, tmp_path, expected_status=2)
    assert "only simulate supports third_party" in result.stderr


@pytest.mark.parametrize("case_number", range(12, 18))
def test_start_of_g8261_case_keeps_every_promise(case_number, tmp_path):
    path = f"g8261/test-case-{case_number}.toml"
    report = simulate_scenario(path, tmp_path, "--duration-s", 3000)
    expected_keys = ["link.switches.survey.route_shortening_ns"] if case_number == 17 else []
    assert [limit["key"] for limit in report["broken_limits"]] == expected_keys
    assert report["locked_ratio"] > 0.8
