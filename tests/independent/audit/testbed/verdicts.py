"""Runs every check and its controls on a record, and gives a verdict for each promise."""

import sys
from collections import Counter
from multiprocessing import get_context
from multiprocessing.connection import wait
from multiprocessing.process import BaseProcess
from pathlib import Path
from typing import Any, Callable

from ..model import SECOND_NS
from ..network_checks import RELOCK_TIMEOUT_NS
from ..network_state import TRACEABILITY_TIMEOUT_NS
from . import page_checks, service_checks, wire_checks
from .controls import CONTROLS
from .record import Record, Results, create_results, load_record

Check = Callable[[Record, Results], None]
EXAMPLE_COUNT = 5
CONTROL_PROCESS_COUNT = 3
# A machine that starves the daemons breaks a timeout, and one that starves the recorder hides a
# chain. So a failure within this time after a stall gives no verdict.
STALL_WINDOWS_NS = {"traceability": TRACEABILITY_TIMEOUT_NS} | dict.fromkeys(
    ("availability", "relock", "recovery", "ptp4l_service", "rate_return", "apply"),
    RELOCK_TIMEOUT_NS,
)
CHECKS: dict[Check, str] = {
    page_checks.check_clocks: "monotonic slew bound frequency accuracy reading premises",
    page_checks.check_graph: "loop traceability availability relock recovery",
    page_checks.check_relative_bounds: "relative_bound",
    page_checks.check_reports: "reports",
    wire_checks.check_early_service: "early_service",
    wire_checks.check_link_only_replies: "link_only",
    wire_checks.check_served_sets: "served_set lease",
    wire_checks.check_standard_clients: "standard_time ethernet_time announced_class",
    wire_checks.check_message_format: "message_format",
    wire_checks.check_rates: "rate_limit rate_return",
    wire_checks.check_link_keys: "link_keys",
    service_checks.check_ptp4l_clients: "ptp4l_service",
    service_checks.check_fast_path: "fast_path",
    service_checks.check_events: "unexpected_exit apply",
}


def run_control(record: Record, check: Check, promise: str) -> None:
    """Changes `record`, so it runs in a forked process. Exits with 0 if the check fails."""
    results = create_results(record)
    CONTROLS[promise](record)
    check(record, results)
    sys.exit(0 if any(violation.promise == promise for violation in results.violations) else 1)


def find_caught_controls(record: Record, checks: dict[str, Check]) -> set[str]:
    processes: dict[str, BaseProcess] = {}
    for promise, check in checks.items():
        running = [process for process in processes.values() if process.is_alive()]
        if len(running) >= CONTROL_PROCESS_COUNT:
            wait([process.sentinel for process in running])
        processes[promise] = get_context("fork").Process(
            target=run_control, args=(record, check, promise)
        )
        processes[promise].start()
    for process in processes.values():
        process.join()
    return {promise for promise, process in processes.items() if process.exitcode == 0}


def judge_promise(
    record: Record, results: Results, promise: str, is_caught: bool
) -> dict[str, Any]:
    violations = sorted(v for v in results.violations if v.promise == promise)
    case_count = results.case_counts.get(promise, 0)
    if violations:
        is_void = promise in STALL_WINDOWS_NS and all(
            record.follows_stall(v.time_ns, STALL_WINDOWS_NS[promise]) for v in violations
        )
        verdict = "void" if is_void else "VIOLATED"
    elif case_count == 0:
        verdict = "not covered"
    else:
        verdict = "held" if is_caught else "CONTROL MISSED"
    start_ns = record.get_times_ns(0)[0]
    examples = [
        f"{record.hosts[node].name} at {(time_ns - start_ns) / SECOND_NS:.3f} s: {detail}"
        for time_ns, _, node, detail in violations[:EXAMPLE_COUNT]
    ]
    return {
        "verdict": verdict,
        "cases": case_count,
        "violations": len(violations),
        "first": examples,
    }


def check_record(directory: Path) -> dict[str, Any]:
    record = load_record(directory)
    results = create_results(record)
    for check in CHECKS:
        check(record, results)
    page_checks.add_error_metrics(record, results)
    kinds = [fault.kind for fault in record.manifest.faults]
    kinds += [event.kind for event in record.manifest.events]
    last_starts = {event.node: event.value for event in record.manifest.list_events("start")}
    results.add_metrics(
        duration_s=(record.end_ns - record.get_times_ns(0)[0]) / SECOND_NS,
        message_count=len(record.messages),
        daemon_count=len(record.daemons),
        first_old_daemon_count=sum(host.starts_old for host in record.daemons),
        last_old_daemon_count=sum(last_starts.values()),
    )
    checks = {promise: check for check, promises in CHECKS.items() for promise in promises.split()}
    caught = find_caught_controls(
        record, {p: checks[p] for p in checks if results.case_counts.get(p)}
    )
    return {
        "promises": {p: judge_promise(record, results, p, p in caught) for p in checks},
        "events": dict(sorted(Counter(kinds).items())),
        "metrics": dict(sorted(results.metrics.items())),
    }


def format_verdicts(report: dict[str, Any]) -> str:
    lines = []
    for promise, row in report["promises"].items():
        lines.append(f"{promise:16} {row['verdict']:14} {row['violations']} of {row['cases']}")
        lines += (f"    {example}" for example in row["first"])
    for group in ("events", "metrics"):
        lines.append(" ".join(f"{name}={value:.6g}" for name, value in report[group].items()))
    return "\n".join(lines)
