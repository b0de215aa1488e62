"""Writes a plan's directory, and summarizes it for the terminal."""

import copy
import functools
import hashlib
import itertools
import json
import os
from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import Any, NamedTuple

import tomli_w

from .analysis import Analysis
from .capped_survey import select_capped_surveys
from .classes import Table, list_trace_tables
from .config_files import has_changed_since, iterate_configs, write_outdated_configs
from .declarations import Declarations
from .files import InputError, read_text_file
from .inventory import Node
from .key_file import (
    SA_FILE_PATH,
    KeyRing,
    generate_key_file,
    load_key_ring,
    parse_key_file,
    report_transparent_clocks,
    revoke_link_keys,
    rotate_key,
    select_active_key,
)
from .node_config import ConfigBuilder
from .plan import CLASSES_NAME, INVENTORY_NAME, Plan
from .plan_stamp import find_stamp_time_ns, write_stamp
from .processes import MIN_NODES_PER_PROCESS, count_processes, run_forked
from .prometheus_config import write_prometheus_files
from .routing import Router
from .scenario import format_scenario
from .text_format import format_count, format_names, truncate_lines
from .transaction import Transaction

TRACE_NAME_PREFIX = "plan-trace-"

# Completes `plan.state`, and returns the notices for the operator.
RecordLoader = Callable[[Plan], list[str]]


class PlanSummary(NamedTuple):
    text: str
    finding_count: int


def prepare_key_file(plan: Plan, transaction: Transaction) -> KeyRing:
    """Generates a first key only if no configuration has used one."""
    if os.path.lexists(plan.directory / SA_FILE_PATH) or any(
        b"\n[authentication]\n" in content for _, content in iterate_configs(plan.directory, ())
    ):
        ring = load_key_ring(plan.directory)
        if plan.rotates_key:
            ring = rotate_key(plan.directory, ring)
            transaction.write_file(SA_FILE_PATH, ring.text, mode=0o600)
    else:
        ring = parse_key_file(plan.directory, generate_key_file(plan), {})
        transaction.write_file(SA_FILE_PATH, ring.text, mode=0o600)
    select_active_key(plan, ring)
    return ring


def copy_traces(plan: Plan) -> Table:
    """Returns the classes with the names of the copies, which exist before any file names them."""
    document, texts = copy.deepcopy(plan.classes.document), {}
    for jitter in list_trace_tables(document):
        text = read_text_file(Path(jitter["file"]))
        jitter["file"] = f"{TRACE_NAME_PREFIX}{hashlib.sha256(text.encode()).hexdigest()[:16]}.txt"
        texts[jitter["file"]] = text
    if texts:
        with Transaction(plan.directory) as transaction:
            for name, text in texts.items():
                transaction.write_file(name, text)
    return document


def remove_obsolete_files(plan: Plan, document: Table, config_paths: list[str]) -> None:
    for path in config_paths:
        os.remove(path)
    trace_names = {jitter["file"] for jitter in list_trace_tables(document)}
    for trace_path in plan.directory.glob(f"{TRACE_NAME_PREFIX}{'[0-9a-f]' * 16}.txt"):
        if trace_path.name not in trace_names:
            trace_path.unlink()


def report_unstable_calibrations(plan: Plan, report: Table) -> None:
    """Lists the links that calibrate without a declared stable route."""
    declarations, inventory = Declarations(plan), plan.inventory
    links = report["calibrated_links_without_stable_route"] = [
        {"node": node.name, "parent": parent.name}
        for node in inventory.values()
        if node.gnss_error_ns
        for parent in map(inventory.__getitem__, node.parents)
        for limits in [declarations.get_class_limits(node, parent)]
        if "max_asymmetry_change_ns" in limits
        if "max_round_trip_change_ns" not in limits
    ]
    if links:
        names = format_names([f"{link['node']} to {link['parent']}" for link in links])
        report["notices"].append(
            f"Without max_round_trip_change_ns: {format_count(len(links), 'calibrated link')}, "
            f"{names}. Declare it for each link that keeps its route; plan.json lists them all."
        )


def format_report(report: Table) -> Iterator[bytes]:
    """Encodes a description once for the consecutive radios that share it."""
    encoder, separator = json.JSONEncoder(check_circular=False), ""
    others = encoder.encode({key: value for key, value in report.items() if key != "radios"})
    yield f'{others[:-1]}, "radios": {{'.encode()
    for _, group in itertools.groupby(report["radios"].items(), lambda item: id(item[1])):
        items = list(group)
        text = encoder.encode(items[0][1])
        yield (separator + ", ".join([f'"{name}": {text}' for name, _ in items])).encode()
        separator = ", "
    yield b"}}\n"


def write_report(plan: Plan, ring: KeyRing | None, transaction: Transaction) -> PlanSummary:
    report = Analysis(plan.all_nodes, plan.create_budget_model()).build_report()
    if ring:
        report_transparent_clocks(plan, ring, report)
    report_unstable_calibrations(plan, report)
    transaction.stage_file("plan.json", format_report(report))
    return PlanSummary(format_plan_summary(report), len(report["findings"]))


def write_scenario(plan: Plan, document: Table, transaction: Transaction) -> None:
    router = Router(plan.inventory, plan.create_budget_model())
    depth = 1 + max((len(route.path) for route in router.routes.values()), default=0)
    capped_names = select_capped_surveys(plan.inventory, router).node_names
    transaction.write_file("scenario.toml", format_scenario(plan, document, depth, capped_names))


def run_writers(
    writers: Sequence[Callable[[Transaction], Any]], transaction: Transaction, is_parallel: bool
) -> list[Any]:
    if not is_parallel:
        return [write(transaction) for write in writers]

    def run_writer(write: Callable[[Transaction], Any]) -> tuple[Any, list[str]]:
        transaction.staged_paths = []
        return write(transaction), transaction.staged_paths

    replies = run_forked([functools.partial(run_writer, write) for write in writers])
    transaction.staged_paths += [path for _, paths in replies for path in paths]
    return [result for result, _ in replies]


def list_unvalidated_nodes(plan: Plan, ring: KeyRing | None) -> list[Node]:
    """The stored plan has validated the unaffected nodes, unless the keys have changed since."""
    time_ns, key_path = find_stamp_time_ns(plan), f"{plan.directory}/{SA_FILE_PATH}"
    if time_ns is None or plan.rotates_key or (ring and has_changed_since(key_path, time_ns)):
        return list(plan.inventory.values())
    return plan.list_affected_nodes()


def write_configs_and_state(
    plan: Plan, ring: KeyRing | None, load_records: RecordLoader | None, transaction: Transaction
) -> tuple[dict[str, tuple[int, bool]], list[str]]:
    """Returns `planned_edits`, which the state of a parent process lacks, and the notices."""
    notices = load_records(plan) if load_records else []
    builder = ConfigBuilder(plan)
    builder.validate_settings(list_unvalidated_nodes(plan, ring), ring.text if ring else "")
    if ring:
        notices += revoke_link_keys(plan, ring)
        ring.write_known_keys(transaction)
    process_count = count_processes(len(plan.inventory))
    nodes = list(builder.plan.inventory.values())
    if plan.affected_names is not None and len(plan.affected_names) < MIN_NODES_PER_PROCESS:
        process_count = min(process_count, 4)
    share_size, time_ns = -(-len(nodes) // process_count), find_stamp_time_ns(plan)
    writers = [
        functools.partial(
            write_outdated_configs, builder, nodes[index : index + share_size], time_ns
        )
        for index in range(0, len(nodes), share_size)
    ]
    for edits in run_writers(writers, transaction, process_count > 1):
        plan.state.planned_edits |= edits
    plan.state.write_file(transaction)
    return plan.state.planned_edits, notices


def write_inputs(plan: Plan, document: Table, transaction: Transaction) -> list[str]:
    """Returns the paths of the configurations that the plan no longer has."""
    transaction.write_file(INVENTORY_NAME, plan.inventory_text)
    transaction.write_file(CLASSES_NAME, tomli_w.dumps(document))
    return [path for path, _ in iterate_configs(plan.directory, plan.list_daemon_names())]


def write_plan(plan: Plan, load_records: RecordLoader | None = None) -> PlanSummary:
    """`load_records` runs in parallel with the analysis, which needs only the state's options."""
    document = copy_traces(plan)
    if plan.rotates_key and not document["authentication"]:
        raise InputError("--rotate-key requires authentication = true")
    if plan.revoked_names and not (document["authentication"] and plan.classes.uses_derived_keys):
        raise InputError("--revoke-keys requires authentication = true and derived_keys = true")
    process_count = count_processes(len(plan.inventory))
    with Transaction(plan.directory) as transaction:
        ring = prepare_key_file(plan, transaction) if document["authentication"] else None
        writers: list[Callable[[Transaction], Any]] = [
            functools.partial(write_configs_and_state, plan, ring, load_records),
            functools.partial(write_report, plan, ring),
            functools.partial(write_inputs, plan, document),
            functools.partial(write_scenario, plan, document),
            functools.partial(write_prometheus_files, plan),
        ]
        (edits, notices), summary, obsolete_paths, _, target_notices = run_writers(
            writers, transaction, process_count > 1
        )
    plan.state.planned_edits = edits
    remove_obsolete_files(plan, document, obsolete_paths)
    write_stamp(plan)
    return summary._replace(text="\n".join([*notices, *target_notices, summary.text]))


def format_plan_summary(report: Table) -> str:
    roles = ("grandmaster", "relay", "radio")
    counts = ", ".join(format_count(len(report[role + "s"]), role) for role in roles)
    lines = [f"Planned {counts} in {format_count(len(report['rollout']), 'roll-out wave')}."]
    lines += report["notices"]
    radios = report["radios"].items()
    if widest := max(radios, key=lambda item: item[1]["bound_ns"] or 0, default=None):
        if bound_ns := widest[1]["bound_ns"]:
            lines.append(f"Widest predicted bound: {bound_ns:,} ns, on {widest[0]}.")
    groups: dict[str, dict[str, list[str]]] = defaultdict(lambda: defaultdict(list))
    for finding in report["findings"]:
        groups[finding["kind"]][finding["detail"]].append(finding["node"])
    for kind, details in groups.items():
        lines += truncate_lines(
            [f"{kind}: {format_names(names)}: {detail}" for detail, names in details.items()]
        )
    return "\n".join([*lines, f"{format_count(len(report['findings']), 'finding')} in plan.json."])
