"""Writes a plan's directory, and summarizes it for the terminal."""

import json
import os
from collections import defaultdict

import tomli_w

from .analysis import Analysis
from .classes import Table
from .files import write_text_file
from .node_config import CONFIG_HEADER, SA_FILE_NAME, ConfigFormatter, generate_sa_file
from .plan import CLASSES_NAME, INVENTORY_NAME, Plan
from .prometheus_config import write_prometheus_config
from .scenario import format_scenario
from .text_format import format_count, format_names, truncate_lines


def remove_obsolete_configs(plan: Plan) -> None:
    """Removes the files that an earlier plan wrote for nodes that no longer exist."""
    for entry in list(os.scandir(plan.directory / "configs")):
        name, _, suffix = entry.name.rpartition(".")
        if suffix == "toml" and name not in plan.inventory and entry.is_file():
            with open(entry, "rb") as file:
                if file.readline() == CONFIG_HEADER.encode():
                    os.remove(entry)


def write_configs(plan: Plan) -> None:
    (plan.directory / "configs").mkdir(parents=True, exist_ok=True)
    remove_obsolete_configs(plan)
    sa_path = plan.directory / "configs" / SA_FILE_NAME
    if plan.classes.document["authentication"] and not sa_path.exists():
        write_text_file(sa_path, generate_sa_file(plan.classes), mode=0o600)
    formatter = ConfigFormatter(plan)
    for name, node in plan.inventory.items():
        write_text_file(plan.get_config_path(name), formatter.format_config(node))


def write_plan(plan: Plan) -> Table:
    """Returns the content of plan.json."""
    report = Analysis(plan.inventory, plan.create_budget_model()).build_report()
    write_configs(plan)
    plan.save_state()
    write_text_file(plan.directory / INVENTORY_NAME, plan.inventory_text)
    write_text_file(plan.directory / CLASSES_NAME, tomli_w.dumps(plan.classes.document))
    entries = [*report["relays"].values(), *report["radios"].values()]
    depth = max((len(entry["path"] or ()) for entry in entries), default=0)
    write_text_file(plan.directory / "scenario.toml", format_scenario(plan, depth))
    write_prometheus_config(plan)
    write_text_file(plan.directory / "plan.json", json.dumps(report, check_circular=False) + "\n")
    return report


def format_plan_summary(report: Table) -> str:
    roles = ("grandmaster", "relay", "radio")
    counts = ", ".join(format_count(len(report[role + "s"]), role) for role in roles)
    lines = [f"Planned {counts} in {format_count(len(report['rollout']), 'roll-out wave')}."]
    radios = report["radios"]
    if names := [name for name, radio in radios.items() if radio["path"]]:
        name = max(names, key=lambda name: radios[name]["bound_ns"])
        lines.append(f"Widest predicted bound: {radios[name]['bound_ns']:,} ns, on {name}.")
    groups: dict[str, dict[str, list[str]]] = defaultdict(lambda: defaultdict(list))
    for finding in report["findings"]:
        groups[finding["kind"]][finding["detail"]].append(finding["node"])
    for kind, details in groups.items():
        lines += truncate_lines(
            [f"{kind}: {format_names(names)}: {detail}" for detail, names in details.items()]
        )
    return "\n".join([*lines, f"{format_count(len(report['findings']), 'finding')} in plan.json."])
