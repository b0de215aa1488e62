"""Times `plan` for a large inventory: at first, after one new row, and after one moved radio.

The last line is JSON. Run it through `./run bench fleet plan`.
"""

import argparse
import ipaddress
import json
import os
import random
import subprocess
import sys
import time
from pathlib import Path

from synctree_fleet.commissioning_state import make_link_key
from synctree_fleet.installation import DATA_DIRECTORY, PREFIX
from synctree_fleet.inventory import iterate_links
from synctree_fleet.plan import load_plan
from synctree_fleet.plan_output import write_plan
from synctree_fleet.premises import compute_premises

RELAY_FAN_OUT = 4
FIRST_ADDRESS = ipaddress.ip_address("127.16.0.1")


def list_rows(relay_count: int, radio_count: int) -> list[str]:
    """Relays have a pair of parents. A radio has one of a skewed distribution, and a neighbor."""
    generator, servers = random.Random(1), [
        "gm-0",
        "gm-1",
        *(f"relay-{index}" for index in range(relay_count)),
    ]
    rows = [f"{name},grandmaster,,gnss," for name in servers[:2]]
    for index in range(relay_count):
        parent_index = index // RELAY_FAN_OUT
        rows.append(
            f"relay-{index},relay,{servers[parent_index]} {servers[parent_index ^ 1]},ocxo,fibre"
        )
    for index in range(radio_count):
        first = int(relay_count * generator.random() ** 1.5)
        second = (first + generator.randint(1, 4)) % relay_count
        rows.append(f"radio-{index},radio,relay-{first} relay-{second},tcxo,access")
    return [f"{row},{FIRST_ADDRESS + index}" for index, row in enumerate(rows)]


def record_surveys(directory: Path) -> None:
    """Commissions every link, as `commission` does."""
    plan = load_plan(directory)
    plan.state.premises = compute_premises(plan)
    for index, link in enumerate(iterate_links(plan.inventory)):
        plan.state.surveyed_round_trips_ns[make_link_key(*link)] = 50_000 + index % 400_000
        plan.state.lowest_round_trips_ns[make_link_key(*link)] = 50_100 + index % 400_000
    write_plan(plan)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--relays", type=int, default=4000)
    parser.add_argument("--radios", type=int, default=300_000)
    parser.add_argument("--output", type=Path, required=True, help="a new directory")
    arguments = parser.parse_args()
    directory, rows = arguments.output, list_rows(arguments.relays, arguments.radios)
    directory.mkdir(parents=True)
    durations_s = {}

    def time_plan(name: str) -> None:
        (directory / "inventory.csv").write_text(
            "name,role,parents,oscillator,link,address\n" + "\n".join(rows)
        )
        command = [f"{PREFIX}/bin/synctree-fleet", "plan", "inventory.csv", "--output=plan"]
        command.append(f"--classes={DATA_DIRECTORY}/samples/classes.toml")
        start_s, start_cpu_s = time.monotonic(), sum(os.times()[2:4])
        if subprocess.call(command, cwd=directory, stdout=subprocess.DEVNULL) not in (0, 1):
            sys.exit(f"plan failed at the step {name}")
        durations_s[f"{name}_s"] = round(time.monotonic() - start_s, 2)
        durations_s[f"{name}_cpu_s"] = round(sum(os.times()[2:4]) - start_cpu_s, 2)
        print(json.dumps(durations_s), flush=True)

    time_plan("first")
    for index, prefix in enumerate(("", "commissioned_")):
        if prefix:
            record_surveys(directory / "plan")
        rows.append(f"new-{index},radio,relay-0 relay-1,tcxo,access,127.15.0.{index + 1}")
        time_plan(f"{prefix}new_row")
        rows[-1] = rows[-1].replace("relay-1", "relay-2")
        time_plan(f"{prefix}moved_radio")
    return 0


if __name__ == "__main__":
    sys.exit(main())
