"""Writes a plan's directory, and summarizes it for the terminal."""

import copy
import hashlib
import json
import os
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path

import tomli_w

from .analysis import Analysis
from .classes import Table, list_trace_tables
from .declarations import disable_calibration
from .files import read_text_file
from .key_file import SA_FILE_PATH, check_key_file, generate_key_file, read_key_file
from .node_config import CONFIG_HEADER, ConfigFormatter
from .plan import CLASSES_NAME, INVENTORY_NAME, Plan
from .prometheus_config import write_prometheus_files
from .scenario import format_scenario
from .text_format import format_count, format_names, truncate_lines
from .transaction import Transaction

TRACE_NAME_PREFIX = "plan-trace-"


def iterate_configs(directory: Path, excluded_names: set[str]) -> Iterator[tuple[str, bytes]]:
    """Yields the path and content of each configuration that an earlier plan wrote."""
    for entry in list(os.scandir(directory / "configs")):
        name, _, suffix = entry.name.rpartition(".")
        if suffix == "toml" and name not in excluded_names and entry.is_file():
            if (content := Path(entry).read_bytes()).startswith(CONFIG_HEADER.encode()):
                yield entry.path, content


def prepare_key_file(plan: Plan, transaction: Transaction, report: Table) -> None:
    """Generates a key only if no configuration has used one."""
    if os.path.lexists(plan.directory / SA_FILE_PATH) or any(
        b"\n[authentication]\n" in content for _, content in iterate_configs(plan.directory, set())
    ):
        text = read_key_file(plan.directory / SA_FILE_PATH)
    else:
        text = generate_key_file(plan)
        transaction.write_file(SA_FILE_PATH, text, mode=0o600)
    check_key_file(plan, text, report)


def copy_traces(plan: Plan) -> Table:
    """Returns the classes with the names of the copies, which exist before any file names them."""
    document, texts = copy.deepcopy(plan.classes.document), {}
    for jitter in list_trace_tables(document):
        text = read_text_file(Path(jitter["file"]))
        jitter["file"] = f"{TRACE_NAME_PREFIX}{hashlib.sha256(text.encode()).hexdigest()[:16]}.txt"
        texts[jitter["file"]] = text
    with Transaction(plan.directory) as transaction:
        for name, text in texts.items():
            transaction.write_file(name, text)
    return document


def remove_obsolete_files(plan: Plan, document: Table) -> None:
    for path, _ in iterate_configs(plan.directory, set(plan.inventory)):
        os.remove(path)
    trace_names = {jitter["file"] for jitter in list_trace_tables(document)}
    for trace_path in plan.directory.glob(f"{TRACE_NAME_PREFIX}{'[0-9a-f]' * 16}.txt"):
        if trace_path.name not in trace_names:
            trace_path.unlink()


def write_plan(plan: Plan, calibration_resets: dict[str, list[str]] | None = None) -> Table:
    """Returns the content of plan.json.

    `calibration_resets` has, by node name, the parents whose links must discard their calibration.
    """
    report = Analysis(plan.inventory, plan.create_budget_model()).build_report()
    entries = [*report["relays"].values(), *report["radios"].values()]
    depth = max((len(entry["path"] or ()) for entry in entries), default=0)
    document, formatter = copy_traces(plan), ConfigFormatter(plan)
    with Transaction(plan.directory) as transaction:
        if document["authentication"]:
            prepare_key_file(plan, transaction, report)
        for name, node in plan.inventory.items():
            path_limits = formatter.declarations.get_parent_limits(node)
            for parent_name in (calibration_resets or {}).get(name, ()):
                path_limits[parent_name] = disable_calibration(path_limits[parent_name])
            text = formatter.format_config(node, path_limits)
            transaction.write_file(f"configs/{name}.toml", text)
        plan.state.write_file(transaction)
        transaction.write_file(INVENTORY_NAME, plan.inventory_text)
        transaction.write_file(CLASSES_NAME, tomli_w.dumps(document))
        transaction.write_file("scenario.toml", format_scenario(plan, document, depth))
        write_prometheus_files(plan, transaction)
        transaction.write_file("plan.json", json.dumps(report, check_circular=False) + "\n")
    remove_obsolete_files(plan, document)
    return report


def format_plan_summary(report: Table) -> str:
    roles = ("grandmaster", "relay", "radio")
    counts = ", ".join(format_count(len(report[role + "s"]), role) for role in roles)
    lines = [f"Planned {counts} in {format_count(len(report['rollout']), 'roll-out wave')}."]
    lines += report["notices"]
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
