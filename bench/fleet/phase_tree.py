"""Monitors a live tree through its reports, with one relay that is out of phase within its limits.

The last line is JSON. The exit status is 0 if that relay is the only incident, or if there is none
with `--shift-ns 0`. Run it through `./run bench fleet phase`.
"""

import argparse
import json
import random
import sys
import time
from collections import Counter
from pathlib import Path

from synctree_fleet.incidents import IncidentFinder
from synctree_fleet.installation import DATA_DIRECTORY
from synctree_fleet.lab_fleet import run_lab_fleet
from synctree_fleet.plan import create_plan
from synctree_fleet.report_reader import ReportReader
from synctree_fleet.snapshot_source import SnapshotSource
from synctree_fleet.status import FleetStatus

RELAY_FAN_OUT = 6
POLL_INTERVAL_S = 3


def format_inventory(relay_count: int, radio_count: int) -> str:
    """The last relay has the shifted links. Each radio lists a relay and one of its next two."""
    generator = random.Random(1)
    servers = ["gm-0", "gm-1", *(f"relay-{index}" for index in range(relay_count))]
    rows = [f"{name},grandmaster,,gnss,," for name in servers[:2]]
    for index in range(relay_count):
        parent_index, link = (
            index // RELAY_FAN_OUT,
            "shifted" if index == relay_count - 1 else "fibre",
        )
        parents = f"{servers[parent_index]} {servers[parent_index ^ 1]}"
        rows.append(f"relay-{index},relay,{parents},ocxo,{link},{'cross' if index % 2 else ''}")
    for index in range(radio_count):
        first, second = index % relay_count, (index + generator.randint(1, 2)) % relay_count
        rows.append(f"radio-{index},radio,relay-{first} relay-{second},tcxo,access,")
    lines = [f"{row},127.200.{index // 250}.{index % 250 + 1}\n" for index, row in enumerate(rows)]
    return "name,role,parents,oscillator,link,burst_down,address\n" + "".join(lines)


def format_classes(shift_ns: int) -> str:
    return f"""extends = "{DATA_DIRECTORY}/samples/classes.toml"
[link.shifted]
floor_ns = [25000, 500000]
asymmetry_ns = {shift_ns}
declared = {{ max_asymmetry_ns = {shift_ns + 30}, floor_window_s = 60 }}
"""


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--relays", type=int, default=8)
    parser.add_argument("--radios", type=int, default=190)
    parser.add_argument("--shift-ns", type=int, default=3800)
    parser.add_argument("--duration-s", type=int, default=120)
    parser.add_argument("--output", type=Path, required=True, help="a new directory")
    arguments = parser.parse_args()
    directory = arguments.output
    directory.mkdir(parents=True)
    (directory / "inventory.csv").write_text(format_inventory(arguments.relays, arguments.radios))
    (directory / "classes.toml").write_text(format_classes(arguments.shift_ns))
    plan = create_plan(directory / "inventory.csv", directory / "classes.toml", directory)
    lab_options = [f"--duration-s={arguments.duration_s + 60}", "--set=warmup_s=0"]
    with run_lab_fleet(plan, lab_options, None, 10) as fleet:
        source, finder = SnapshotSource(plan, fleet.client, 1), IncidentFinder(plan)
        end_s, phase_counts, durations_s = (
            time.monotonic() + arguments.duration_s,
            Counter[str](),
            [],
        )
        while time.monotonic() < end_s:
            time.sleep(POLL_INTERVAL_S)
            status = FleetStatus(plan, finder, *source.fetch_present_snapshot())
            durations_s.append(time.time() - status.time_s)
            phase_counts.update(
                item.node for item in status.incidents if item.cause == "out_of_phase"
            )
        start_s = time.monotonic()
        reported_count = len(ReportReader(plan).fetch_nodes(plan.inventory))
        detail_duration_s = time.monotonic() - start_s
    print(status.format_text())
    result = {
        "state_counts": status.state_counts,
        "complete_report_count": reported_count,
        "detail_read_s": round(detail_duration_s, 2),
        "last_snapshot_s": round(durations_s[-1], 2),
        "snapshot_count": len(durations_s),
        "phase_incident_counts": phase_counts,
        "last_incidents": [
            [item.node, item.cause, len(item.shifted_radios)] for item in status.incidents[:10]
        ],
    }
    print(json.dumps(result))
    expected_names = [f"relay-{arguments.relays - 1}"] if arguments.shift_ns else []
    return int(not list(phase_counts) == [item.node for item in status.incidents] == expected_names)


if __name__ == "__main__":
    sys.exit(main())
