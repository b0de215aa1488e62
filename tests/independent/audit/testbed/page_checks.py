"""Checks what applications read from the clock pages."""

import numpy as np

from ..clock_checks import SAMPLE, add_spans, check_clock
from ..deployment import FIRST_IDENTITY
from ..interface_checks import find_invalid_readings
from ..model import FREE_RUNNING, HOLDOVER, LOCKED, MAX_SLEW, NO_NODE, READ_FAILED, SECOND_NS
from ..model import UNBOUNDED
from ..network_checks import Replay
from .record import RESULT_UNAVAILABLE, Record, Results
from .topology import PHASE_BUDGET_NS, Host

ROUNDING_NS = 2
COMMON_RELAY_FLAG = 0x40
# A report is built before the request leaves, and can wait in the server's socket.
REPORT_DELAY_NS = SECOND_NS // 2


def convert_readings(record: Record, host: Host, readings: np.ndarray) -> np.ndarray:
    """The oscillator's reading gives the true time of a read. A grandmaster's has the call's."""
    samples = np.zeros(len(readings), SAMPLE)
    has_oscillator = (readings["state"] != READ_FAILED) & (host.role != "grandmaster")
    radius_ns = (readings["after_ns"] - readings["before_ns"] + 1) // 2
    midpoint_ns = readings["before_ns"] + radius_ns + record.manifest.clock_offset_ns
    exact_ns = record.convert_raw_times(host.index, readings["oscillator_ns"])
    samples["true_ns"] = samples["smooth_ns"] = np.where(has_oscillator, exact_ns, midpoint_ns)
    samples["uncertainty_ns"] = samples["jitter_ns"] = np.where(has_oscillator, 1, radius_ns)
    for name in ("time_ns", "bound_ns", "state"):
        samples[name] = readings[name]
    for name in ("parent", "grandmaster"):
        samples[name] = np.where(readings[name] == 0, NO_NODE, readings[name] - FIRST_IDENTITY)
    return samples


def check_boot(record: Record, results: Results, host: Host, readings: np.ndarray) -> None:
    samples = convert_readings(record, host, readings)
    check_clock(results, host.index, samples, PHASE_BUDGET_NS)
    is_locked, has_time = samples["state"] == LOCKED, samples["state"] > FREE_RUNNING
    for promise in ("monotonic", "slew", "bound"):
        results.count_cases(promise, has_time.sum())
    results.count_cases("accuracy", is_locked.sum())

    converted = readings.copy()
    converted["oscillator_ns"] = samples["true_ns"] - record.manifest.clock_offset_ns
    has_succeeded = np.logical_or.accumulate(readings["state"] != READ_FAILED)
    # A power cycle deletes the page, so the failures at the end of a boot are expected.
    will_succeed = np.logical_or.accumulate(readings["state"][::-1] != READ_FAILED)[::-1]
    has_failed = (
        has_succeeded & will_succeed & ~np.isin(readings["result"], (0, RESULT_UNAVAILABLE))
    )
    is_invalid = find_invalid_readings(converted, host.role) | has_failed
    results.add_cases("reading", host.index, samples["true_ns"], is_invalid, reading=readings)
    if host.role == "grandmaster":
        return
    timed, true_ns = readings[has_time], samples["true_ns"][has_time]
    rate_ppb = host.oscillator.compute_rate_ppb(true_ns - record.manifest.clock_offset_ns)
    error_ppb = timed["frequency_ppb"] * (1 + rate_ppb * 1e-9) + rate_ppb
    bound_ppb = timed["frequency_bound_ppb"]
    is_false = np.abs(error_ppb) > bound_ppb
    results.add_cases("frequency", host.index, true_ns, is_false, error=error_ppb, bound=bound_ppb)


def check_clocks(record: Record, results: Results) -> None:
    for host in record.daemons:
        for readings in np.split(record.readings[host.index], record.list_boot_indices(host.index)):
            if len(readings) > 0:
                check_boot(record, results, host, readings)
    # The false declaration must break the bound, which shows that the check can fail on a run.
    corrected_ns = [record.find_corrected_time(host.index) for host in record.daemons]
    expected = {
        violation
        for violation in results.violations
        if violation.promise == "bound" and violation.time_ns <= corrected_ns[violation.node]
    }
    results.violations = [v for v in results.violations if v not in expected]
    for node in {violation.node for violation in expected}:
        holds = corrected_ns[node] < record.end_ns
        holds &= not any((v.promise, v.node) == ("bound", node) for v in results.violations)
        results.add_case("premises", node, record.end_ns, holds, "no true lock after the edit")


def add_error_metrics(record: Record, results: Results) -> None:
    """Replaces those of check_clock, which include the false declaration."""
    groups = [convert_readings(record, h, record.readings[h.index]) for h in record.daemons]
    samples = np.concatenate(
        [
            group[group["true_ns"] > record.find_corrected_time(host.index)]
            for host, group in zip(record.daemons, groups)
            if host.role != "grandmaster"
        ]
    )
    samples = samples[samples["state"] > FREE_RUNNING]
    error_ns, is_locked = (
        np.abs(samples["time_ns"] - samples["true_ns"]),
        samples["state"] == LOCKED,
    )
    results.metrics |= {
        "holdover_read_count": int((samples["state"] == HOLDOVER).sum()),
        "max_proven_error_ns": int(error_ns.max()),
        "max_proven_error_over_bound": float((error_ns / samples["bound_ns"]).max()),
        "max_locked_error_ns": int(error_ns[is_locked].max()),
        "median_locked_error_ns": int(np.median(error_ns[is_locked])),
        "median_locked_bound_ns": int(np.median(samples["bound_ns"][is_locked])),
    }


def check_graph(record: Record, results: Results) -> None:
    results.spans, results.faults = [], record.list_faults()
    for host in record.daemons:
        add_spans(results, host.index, convert_readings(record, host, record.readings[host.index]))
    Replay(results).replay_history()
    for promise in ("loop", "traceability"):
        results.count_cases(promise, len(results.spans))
    vendor_spans = [s for s in results.spans if s.grandmaster == len(record.daemons)]
    results.add_metrics(ptp4l_grandmaster_lock_count=sum(s.state == LOCKED for s in vendor_spans))
    results.add_metrics(max_read_gap_s=np.diff(record.get_times_ns(0)).max() / SECOND_NS)
    results.count_cases("relock", int(results.metrics.get("relock_count", 0)))
    results.count_cases("availability", sum(fault.kind == "power_off" for fault in results.faults))
    for host in record.daemons:
        is_locked = not record.find_unlocked_reads(host.index)[-1]
        results.add_case("recovery", host.index, record.end_ns, is_locked, "no lock at the end")


def check_relative_bounds(record: Record, results: Results) -> None:
    relations = record.relations
    relations = relations[
        (relations["neighbor"]["bound_ns"] != UNBOUNDED)
        & (relations["neighbor"]["epoch"] == relations["peer"]["epoch"])
        & (np.minimum(relations["own"]["state"], relations["peer"]["state"]) > FREE_RUNNING)
    ]
    for host in record.daemons:
        for index in host.neighbors:
            is_pair = (relations["own"]["node"] == host.index) & (
                relations["peer"]["node"] == index
            )
            pair = relations[is_pair]
            own = convert_readings(record, host, pair["own"])
            peer = convert_readings(record, record.hosts[index], pair["peer"])
            offset_ns = (peer["time_ns"] - peer["true_ns"]) - (own["time_ns"] - own["true_ns"])
            # Both errors may change between the read of the bound and those of the clocks.
            slack_ns = 2 * MAX_SLEW * (pair["peer"]["after_ns"] - pair["before_ns"]) + ROUNDING_NS
            low_ns, high_ns = pair["neighbor"]["min_offset_ns"], pair["neighbor"]["max_offset_ns"]
            is_false = (offset_ns < low_ns - slack_ns) | (offset_ns > high_ns + slack_ns)
            details = {"offset_ns": offset_ns, "neighbor": pair["neighbor"]}
            results.add_cases("relative_bound", host.index, own["true_ns"], is_false, **details)
    has_common_relay = relations["neighbor"]["flags"] & COMMON_RELAY_FLAG != 0
    results.add_metrics(common_relay_read_count=int(has_common_relay.sum()))


def was_in_state(
    record: Record, node: int, state: int, times_ns: np.ndarray, margin_ns: int
) -> np.ndarray:
    """Marks each time at which `node` may have had `state`, give or take `margin_ns`."""
    read_ns = record.get_times_ns(node)
    # The state is unknown while the recorder gets no CPU time.
    is_possible = (record.readings[node]["state"] == state) | (
        np.diff(read_ns, append=0) > margin_ns
    )
    counts = np.append(0, np.cumsum(is_possible))
    first, last = np.searchsorted(read_ns, times_ns + [[-margin_ns], [margin_ns]])
    return counts[np.minimum(last + 1, len(counts) - 1)] > counts[np.maximum(first - 1, 0)]


def check_reports(record: Record, results: Results) -> None:
    """A server's table has the state that the client published when the report arrived."""
    reports = np.array(
        [(e.time_ns, e.node, e.value) for e in record.manifest.list_events("report")]
    )
    for node, state in np.unique(reports.reshape(-1, 3)[:, 1:], axis=0).tolist():
        times_ns = reports[(reports[:, 1] == node) & (reports[:, 2] == state), 0]
        is_false = ~was_in_state(record, node, state, times_ns, REPORT_DELAY_NS)
        results.add_cases("reports", node, times_ns, is_false, state=np.full(len(times_ns), state))
