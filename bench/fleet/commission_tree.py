"""Plans, starts, surveys, commissions and reloads a live tree.

The last line is JSON. The exit status is 0 if every node without a capped survey above it ends
proven, every capped survey takes back most of its allowance, no declaration is false, no lock is
lost and the lab finds no violation.
Run it through `./run bench fleet commission`.
"""

import argparse
import contextlib
import json
import math
import re
import shlex
import shutil
import statistics
import subprocess
import sys
import time
import tomllib
from collections.abc import Iterator
from pathlib import Path

from synctree_fleet.classes import Table
from synctree_fleet.installation import PREFIX, SYNCTREE_LAB
from synctree_fleet.inventory import Node, collect_descendants, parse_inventory
from synctree_fleet.lab_fleet import LabFleet, run_lab_fleet
from synctree_fleet.node_requests import run_requests
from synctree_fleet.plan import Plan, create_plan
from synctree_fleet.plan_output import write_plan
from synctree_fleet.scrape_reader import SCRAPE_TIMEOUT_S, fetch_metrics

from survey_slack import read_assumed_round_trips

SOURCE_DIRECTORY = Path(__file__).resolve().parent
RELAY_FAN_OUT = 6
RADIOS_PER_STANDBY = 4
FLOOR_LINE = re.compile(r'\nsynctree_source_assumed_round_trip_seconds\{name="(.*?)".* (\S+)')


def format_inventory(relay_count: int, radio_count: int) -> str:
    """Servers form pairs. Each relay, and one in RADIOS_PER_STANDBY radios, lists a whole pair."""
    servers = ["gm-0", "gm-1", *(f"relay-{index}" for index in range(relay_count))]

    def format_parents(server_index: int) -> str:
        return f"{servers[server_index]} {servers[server_index ^ 1]}"

    rows = [f"{name},grandmaster,,gnss," for name in servers[:2]]
    for index in range(relay_count):
        rows.append(f"relay-{index},relay,{format_parents(index // RELAY_FAN_OUT)},ocxo,fibre")
    for index in range(radio_count):
        parents = format_parents(2 + index % (relay_count // 2 * 2))
        if index % RADIOS_PER_STANDBY:
            parents = parents.split()[0]
        rows.append(f"radio-{index},radio,{parents},tcxo,access")
    lines = [f"{row},127.200.{index // 250}.{index % 250 + 1}\n" for index, row in enumerate(rows)]
    return "name,role,parents,oscillator,link,address\n" + "".join(lines)


def adopt_lab_settings(plan: Plan, run_directory: Path) -> None:
    """Plans the lab's key, and the identity, paths and outputs that it has given each node."""
    tables = {}
    for name in plan.inventory:
        config = tomllib.loads((run_directory / name / "synctreed.toml").read_text())
        keys = config.keys() & {"clock_identity", "paths", "output", "reference"}
        tables[name] = {key: config[key] for key in keys}
        if "server" in config:
            tables[name]["server"] = {"poll_interval_ms": config["server"]["poll_interval_ms"]}
    plan.classes.document["settings"] = {"node": tables}
    plan.all_nodes = plan.inventory = parse_inventory(
        plan.inventory_text, Path("inventory"), plan.classes
    )
    key_path = run_directory / name / config["authentication"]["sa_file"]
    shutil.copyfile(key_path, plan.directory / "configs/sa.cfg")
    write_plan(plan)


def scrape_nodes(plan: Plan) -> dict[str, str]:
    """Scrapes every node, so that the result does not depend on the reports."""
    texts = {}

    async def scrape_node(node: Node) -> None:
        with contextlib.suppress(OSError):
            endpoint = plan.get_metrics_endpoint(node)
            texts[node.name] = await fetch_metrics(*endpoint, SCRAPE_TIMEOUT_S)

    run_requests(scrape_node, plan.inventory.values())
    return texts


def count_series(plan: Plan, line_prefix: str) -> int:
    return sum(text.count(f"\n{line_prefix}") for text in scrape_nodes(plan).values())


def count_floors(plan: Plan, ranges_ns: dict[tuple[str, str], tuple[float, float]]) -> int:
    """Returns how many links, by their node and parent, have a floor within their range."""
    return sum(
        low_ns <= 1e9 * float(value_s) <= high_ns + 1
        for name, text in scrape_nodes(plan).items()
        for parent_name, value_s in FLOOR_LINE.findall(text)
        for low_ns, high_ns in [ranges_ns.get((name, parent_name), (math.inf, 0))]
    )


def wait_for_count(plan: Plan, fleet: LabFleet, line_prefix: str, expected_count: int) -> int:
    """Returns the highest count, once that is `expected_count` or the run has ended."""
    count = 0
    while count < expected_count and fleet.lab.poll() is None:
        time.sleep(2 + expected_count / 200)
        count = max(count, count_series(plan, line_prefix))
    return count


def iterate_parent_tables(plan: Plan) -> Iterator[tuple[str, Table]]:
    for name in plan.inventory:
        for parent in tomllib.loads(Path(plan.get_config_path(name)).read_text()).get("parent", []):
            yield name, parent


def list_capped_floors_ns(plan: Plan) -> dict[tuple[str, str], tuple[float, float]]:
    """Returns the upper half of the range of each capped survey, by its node and parent."""
    return {
        (name, parent["name"]): (minimum_ns + allowance_ns / 2, minimum_ns + allowance_ns)
        for name, parent in iterate_parent_tables(plan)
        if (allowance_ns := parent.get("cooling_allowance_ns"))
        for minimum_ns in [parent["min_round_trip_ns"]]
    }


def compute_slacks_ns(plan: Plan) -> list[float]:
    """Returns true round trips less the caps or declarations.

    `simulate` draws the same links as `run`.
    """
    directory = plan.directory / "exact"
    command = [str(SYNCTREE_LAB), "simulate", f"{plan.directory}/scenario.toml", "--quiet"]
    command += ["--set=commissioned=true", "--set=round_trip_slack_ns=0", "--duration-s=90"]
    command += ["--set=round_trip_slack_ppm=0", "--log=*", "--log-interval-s=80", "--threads=2"]
    subprocess.run([*command, f"--output={directory}"], stdout=subprocess.DEVNULL, check=True)
    links = read_assumed_round_trips(directory / "nodes.log")
    true_round_trips_ns = {(node, parent): value_ns for _, node, parent, value_ns in links}
    return [
        true_round_trips_ns[name, parent["name"]]
        - parent.get("min_round_trip_ns", 0)
        - parent.get("cooling_allowance_ns", 0)
        for name, parent in iterate_parent_tables(plan)
    ]


def count_lock_losses(plan: Plan) -> int:
    event = '"event":"state_changed","state":"holdover"'
    return sum(path.read_text().count(event) for path in (plan.directory / "lab/logs").iterdir())


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--relays", type=int, default=400)
    parser.add_argument("--radios", type=int, default=3000)
    parser.add_argument("--duration-s", type=int, default=960)
    parser.add_argument("--scrape-interval-s", type=int, default=30)
    parser.add_argument("--floor-window-s", type=int, help="replaces the windows of classes.toml")
    parser.add_argument("--cooling-kelvin", type=float, default=20, help="as for plan")
    parser.add_argument("--max-radio-processes", type=int, default=0, help="the scenario key")
    parser.add_argument("--output", type=Path, required=True, help="a new directory")
    arguments = parser.parse_args()
    directory = arguments.output
    directory.mkdir(parents=True)
    (directory / "inventory.csv").write_text(format_inventory(arguments.relays, arguments.radios))
    plan = create_plan(directory / "inventory.csv", SOURCE_DIRECTORY / "classes.toml", directory)
    plan.state.cooling_kelvin = arguments.cooling_kelvin
    if arguments.floor_window_s:
        for link in plan.classes.document["link"].values():
            link["declared"]["floor_window_s"] = arguments.floor_window_s
    node_count = len(plan.inventory)
    link_count = sum(len(node.parents) for node in plan.inventory.values())

    result: dict[str, float] = {"node_count": node_count, "link_count": link_count}
    lab_options = [f"--duration-s={arguments.duration_s}"]
    lab_options.append(f"--set=warmup_s={arguments.duration_s * 2 // 3}")
    lab_options.append(f"--set=max_radio_processes={arguments.max_radio_processes}")
    with run_lab_fleet(plan, lab_options, None, arguments.scrape_interval_s) as fleet:
        start_s = time.monotonic()
        adopt_lab_settings(plan, fleet.run_directory)
        wait_for_count(plan, fleet, "synctree_source_round_trip_to_declare_seconds", link_count)
        wait_for_count(plan, fleet, "synctree_state 1", node_count)
        time.sleep(2 * arguments.scrape_interval_s)
        result["surveyed_s"] = round(time.monotonic() - start_s)
        result["earlier_lock_loss_count"] = count_lock_losses(plan)
        apply_command = shlex.join(
            [f"{SOURCE_DIRECTORY}/apply_to_lab.sh", str(fleet.run_directory)]
        )
        command = [f"{PREFIX}/bin/synctree-fleet", "commission", str(directory)]
        command += ["--prometheus", fleet.client.url, "--apply", apply_command]
        result["commission_status"] = subprocess.call(command)
        result["applied_s"] = round(time.monotonic() - start_s)
        query = 'synctree_assurance_info{assurance="proven"}'
        capped_floors_ns = list_capped_floors_ns(plan)
        capped_names = {name for name, _ in capped_floors_ns}
        proven_count = node_count - len(collect_descendants(plan.inventory, capped_names))
        result["unproven_count"] = max(
            0, proven_count - wait_for_count(plan, fleet, query, proven_count)
        )
        result["proven_s"] = round(time.monotonic() - start_s)
        print(json.dumps(result), flush=True)
        while fleet.lab.poll() is None and time.monotonic() < start_s + arguments.duration_s - 10:
            time.sleep(1)
        result["capped_link_count"] = len(capped_floors_ns)
        result["outside_cap_count"] = len(capped_floors_ns) - count_floors(plan, capped_floors_ns)
        # The lab's shutdown would add losses.
        result["lock_loss_count"] = count_lock_losses(plan) - result["earlier_lock_loss_count"]
        result["lab_status"] = fleet.lab.wait()
    slacks_ns = compute_slacks_ns(plan)
    result["false_declaration_count"] = sum(slack_ns < 0 for slack_ns in slacks_ns)
    result["median_slack_ns"] = round(statistics.median(slacks_ns))
    result["max_slack_ns"] = round(max(slacks_ns))
    print(json.dumps(result))
    names = ("unproven", "outside_cap", "lock_loss", "false_declaration")
    counts = [result[f"{name}_count"] for name in names]
    return 1 if any(counts) or result["commission_status"] else int(result["lab_status"])


if __name__ == "__main__":
    sys.exit(main())
