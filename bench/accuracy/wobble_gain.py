#!/usr/bin/env python3
"""Prints the gain of each hop for a 1 ppb frequency wobble of the grandmaster or of a relay."""

import argparse
import cmath
import csv
import math
import subprocess
import tempfile
from collections import Counter
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
PERIODS_S = (10, 20, 30, 50, 100, 200, 300, 500, 1000)
WARMUP_S = 1000
NODES = ("relay-1", "relay-2", "radio")
EXPONENTIAL = '{{ model = "exponential", mean_ns = {} }}'
FIFO = '{{ model = "fifo", switches = 2, frame_ns = 1200, load = {} }}'
# Downstream jitter, upstream jitter, and the largest delay in a downstream burst.
LINKS = {
    "quiet": (FIFO.format(0), FIFO.format(0), 0),
    "fibre": (FIFO.format(0.6), FIFO.format(0.3), 0),
    "microwave": (EXPONENTIAL.format(1500), EXPONENTIAL.format(1500), 0),
    "shared": (EXPONENTIAL.format(10_000), EXPONENTIAL.format(10_000), 2_000_000),
}

SCENARIO = """
duration_s = {duration_s}
warmup_s = {warmup_s}
relay_rate_hz = 16
node = [
  {{ name = "gm", role = "grandmaster", oscillator = "reference", burst_down = "cross" }},
  {{ name = "relay-1", role = "relay", oscillator = "first", link = "hop", parents = ["gm"] }},
  {{ name = "relay-2", role = "relay", oscillator = "ocxo", link = "hop", parents = ["relay-1"] }},
  {{ name = "radio", role = "radio", oscillator = "ocxo", link = "hop", parents = ["relay-2"] }},
]
[oscillator.reference]
wobble_ppb = {grandmaster_ppb}
wobble_period_s = [{period_s}, {period_s}]
[oscillator.reference.declared]
max_offset_ppb = 10
max_drift_ppb_per_s = 0
max_wander_ppb = 2.5
max_error_ns = 400
[oscillator.first]
wobble_ppb = {relay_ppb}
wobble_period_s = [{period_s}, {period_s}]
declared = {{ max_offset_ppb = 1111, max_drift_ppb_per_s = {relay_drift}, max_wander_ppb = 0.13 }}
[oscillator.ocxo]
declared = {{ max_offset_ppb = 1111, max_drift_ppb_per_s = 0.073, max_wander_ppb = 0.13 }}
[link.hop]
floor_ns = [50000, 50000]
jitter_down = {link[0]}
jitter_up = {link[1]}
declared = {{ max_asymmetry_ns = 30, min_round_trip_ns = 99950 }}
[burst.cross]
delay_ns = [0, {link[2]}]
on_s = {{ model = "exponential", mean = 5 }}
off_s = {{ model = "exponential", mean = 5 }}
"""


def format_scenario(arguments: argparse.Namespace, link: str, period_s: int) -> str:
    is_relay_wobbling = arguments.source != "gm"
    return SCENARIO.format(
        duration_s=WARMUP_S + math.ceil(arguments.measured_s / period_s) * period_s,
        warmup_s=WARMUP_S,
        period_s=period_s,
        grandmaster_ppb=int(not is_relay_wobbling),
        relay_ppb=int(is_relay_wobbling),
        relay_drift=0.073 + is_relay_wobbling * math.tau / period_s,
        link=LINKS[link],
    )


def measure_amplitudes(lab: Path, scenario_text: str, period_s: int) -> list[float]:
    """Returns the amplitude at `period_s` of the time error of each of `NODES`, in ns."""
    sums = dict.fromkeys(NODES, 0j)
    read_counts: Counter[str] = Counter()
    with tempfile.TemporaryDirectory() as directory:
        scenario = Path(directory, "wobble.toml")
        scenario.write_text(scenario_text)
        options = ["--output", directory, "--threads", "1", "--trace", "r*", "--quiet"]
        subprocess.run([lab, "simulate", scenario, *options], check=True, stdout=subprocess.DEVNULL)
        with Path(directory, "trace.csv").open() as trace:
            rows = csv.DictReader(trace)
            start_ns = int(next(rows)["true_time_ns"]) + WARMUP_S * 10**9
            for row in rows:
                true_ns = int(row["true_time_ns"])
                if true_ns >= start_ns:
                    angle = math.tau * (true_ns - start_ns) / 1e9 / period_s
                    sums[row["node"]] += cmath.rect(int(row["time_ns"]) - true_ns, angle)
                    read_counts[row["node"]] += 1
    return [2 * abs(sums[node]) / read_counts[node] for node in NODES]


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--lab", type=Path, default=ROOT / "build/bin/synctree-lab")
    parser.add_argument("--source", choices=("gm", "relay-1"), default="gm")
    parser.add_argument("--links", choices=LINKS, nargs="+", default=list(LINKS))
    parser.add_argument("--periods-s", type=int, nargs="+", default=PERIODS_S)
    parser.add_argument("--measured-s", type=int, default=6000)
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    print("link      period_s  gain in dB into", *NODES)
    for link in arguments.links:
        for period_s in arguments.periods_s:
            scenario_text = format_scenario(arguments, link, period_s)
            outputs_ns = measure_amplitudes(arguments.lab, scenario_text, period_s)
            wobble_ns = period_s / math.tau
            # Each gain is relative to the wobble. The difference of two is that of one hop.
            gains_db = (
                20 * math.log10(max(output_ns, 1e-3) / wobble_ns) for output_ns in outputs_ns
            )
            print(
                f"{link:10}{period_s:8}", *(f"{gain_db:+7.2f}" for gain_db in gains_db), flush=True
            )


if __name__ == "__main__":
    main()
