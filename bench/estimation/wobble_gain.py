#!/usr/bin/env python3
"""Prints the gain of each hop for a 1 ppb frequency wobble of the grandmaster or of a relay."""

import argparse
import cmath
import csv
import math
import subprocess
import tempfile
from collections import defaultdict
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
PERIODS_S = (10, 30, 100, 300, 1000)
WARMUP_S = 1000
MEASURED_S = 6000  # A whole number of each period.
NODES = ("relay-1", "relay-2", "radio")

SCENARIO = """
duration_s = {duration_s}
warmup_s = {warmup_s}
node = [
  {{ name = "gm", role = "grandmaster", oscillator = "reference" }},
  {{ name = "relay-1", role = "relay", oscillator = "first", link = "fibre", parents = ["gm"] }},
  {{ name = "relay-2", role = "relay", oscillator = "ocxo", link = "fibre", parents = ["relay-1"]}},
  {{ name = "radio", role = "radio", oscillator = "ocxo", link = "fibre", parents = ["relay-2"] }},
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
[link.fibre]
floor_ns = [50000, 50000]
jitter_down = {{ model = "fifo", switches = 2, frame_ns = 1200, load = 0.6 }}
jitter_up = {{ model = "fifo", switches = 2, frame_ns = 1200, load = 0.3 }}
declared = {{ max_asymmetry_ns = 30 }}
"""


def measure_amplitudes(lab: Path, period_s: int, is_relay_wobbling: bool) -> list[float]:
    """Returns the amplitude at `period_s` of the time error of each of `NODES`, in ns."""
    scenario_text = SCENARIO.format(
        duration_s=WARMUP_S + MEASURED_S,
        warmup_s=WARMUP_S,
        period_s=period_s,
        grandmaster_ppb=int(not is_relay_wobbling),
        relay_ppb=int(is_relay_wobbling),
        relay_drift=0.073 + is_relay_wobbling * math.tau / period_s,
    )
    terms: dict[str, list[complex]] = defaultdict(list)
    with tempfile.TemporaryDirectory() as directory:
        scenario = Path(directory, "wobble.toml")
        scenario.write_text(scenario_text)
        options = ["--output", directory, "--threads", "1", "--trace", "*"]
        subprocess.run([lab, "simulate", scenario, *options], check=True, capture_output=True)
        with Path(directory, "trace.csv").open() as trace:
            rows = list(csv.DictReader(trace))
    end_ns = int(rows[-1]["true_time_ns"])
    for row in rows:
        true_ns = int(row["true_time_ns"])
        age_s = (end_ns - true_ns) / 1e9
        if age_s < MEASURED_S:
            error_ns = int(row["time_ns"]) - true_ns
            terms[row["node"]].append(cmath.rect(error_ns, math.tau * age_s / period_s))
    return [2 * abs(sum(terms[node])) / len(terms[node]) for node in NODES]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--lab", type=Path, default=ROOT / "build/bin/synctree-lab")
    lab = parser.parse_args().lab
    print("source  period_s  gain in dB into", *NODES)
    for source in ("gm", "relay-1"):
        for period_s in PERIODS_S:
            outputs_ns = measure_amplitudes(lab, period_s, source != "gm")
            wobble_ns = period_s / math.tau
            # A relay's wobble is not meant to pass, so its remains are relative to the wobble.
            inputs_ns = [wobble_ns, *outputs_ns] if source == "gm" else [wobble_ns] * len(NODES)
            gains_db = (20 * math.log10(out / into) for out, into in zip(outputs_ns, inputs_ns))
            print(f"{source:8}{period_s:8}", *(f"{gain_db:+7.2f}" for gain_db in gains_db))


if __name__ == "__main__":
    main()
