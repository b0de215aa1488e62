"""Checks the ptp4l clients' logs, the kernel's packet counters and the launcher's events."""

import numpy as np

from ..model import SECOND_NS
from ..network_checks import RELOCK_TIMEOUT_NS
from .record import Record, Results
from .topology import PHASE_BUDGET_NS
from .wire_checks import is_old_release

# Only replies and requests of clients skip IP. A relay's own exchanges never do.
MIN_FAST_PATH_PACKET_COUNT = 1000


def check_ptp4l_clients(record: Record, results: Results) -> None:
    """ptp4l measures within 30 s of a parent's lock. Its clock is true time, so it reads 0."""
    for node, offsets in record.ptp4l_offsets.items():
        host = record.hosts[node]
        starts_ns = [fault.end_ns for fault in record.manifest.faults if node in fault.nodes]
        starts_ns.append(record.get_times_ns(0)[0])
        times_ns = np.sort(np.concatenate([starts_ns, offsets["time_ns"], [record.end_ns]]))
        results.count_cases("ptp4l_service", len(offsets))
        for index in np.flatnonzero(np.diff(times_ns) > RELOCK_TIMEOUT_NS):
            start_ns, end_ns = times_ns[index : index + 2].tolist()
            for parent in host.parents:
                unlocked_ns = record.get_times_ns(parent)[record.find_unlocked_reads(parent)]
                ends_ns = [start_ns, *unlocked_ns.clip(start_ns, end_ns), end_ns]
                holds = np.diff(ends_ns).max() <= RELOCK_TIMEOUT_NS
                detail = f"{host.name} measured nothing for {(end_ns - start_ns) / SECOND_NS} s"
                results.add_case("ptp4l_service", parent, start_ns, holds, detail)
        median_ns = int(np.median(np.abs(offsets["offset_ns"]))) if len(offsets) > 0 else 0
        detail = f"{host.name}: median_offset_ns={median_ns} count={len(offsets)}"
        holds = len(offsets) > 0 and median_ns <= PHASE_BUDGET_NS
        results.add_case("ptp4l_service", host.parents[0], record.end_ns, holds, detail)
        results.add_metrics(max_median_ptp4l_offset_ns=median_ns)


def check_fast_path(record: Record, results: Results) -> None:
    """A server of this release receives and sends frames that the kernel's IP never counts."""
    for host in record.daemons:
        counters = record.manifest.packet_counters[host.index]
        received, sent = (
            counters[f"{name}_frame_count"] - counters[f"{name}_ip_count"]
            for name in ("received", "sent")
        )
        if host.role == "radio" or is_old_release(record, host.index, np.array(record.end_ns)):
            results.add_metrics(max_frames_without_ip_on_udp_host=max(received, sent))
        elif not host.starts_old:
            holds = min(received, sent) >= MIN_FAST_PATH_PACKET_COUNT
            results.add_case("fast_path", host.index, record.end_ns, holds, str(counters))
            results.add_metrics(fast_path_request_count=received, fast_path_reply_count=sent)


def check_events(record: Record, results: Results) -> None:
    manifest = record.manifest
    results.count_cases("unexpected_exit", len(manifest.list_events("start")))
    for time_ns, _, node, status in manifest.list_events("exit"):
        results.add_case("unexpected_exit", node, time_ns, False, f"exit_status={status}")
    for time_ns, _, node, status in manifest.list_events("final_apply"):
        results.add_case("apply", node, time_ns, status == 0, f"exit_status={status}")
    for start, end in zip(*map(manifest.list_events, ("rotation_start", "rotation_end"))):
        for host in record.daemons:
            times_ns = record.get_times_ns(host.index)
            is_during = (start.time_ns < times_ns) & (times_ns < end.time_ns + 2 * SECOND_NS)
            is_unlocked = record.find_unlocked_reads(host.index)[is_during]
            results.add_cases("apply", host.index, times_ns[is_during], is_unlocked)
