"""Plants one violation of each promise in a copy of a record. The checks must report it."""

from typing import Callable

import numpy as np

from ..deployment import FIRST_IDENTITY
from ..model import HOLDOVER, LOCKED, SECOND_NS, Fault
from .capture import ANNOUNCE, DELAY_REQ, FOLLOW_UP, LINK_ITEM, STATUS_ITEM, has_item
from .manifest import Event
from .record import Record
from .topology import PHASE_BUDGET_NS

# The relays of the first level, which list each other.
RELAY, SIBLING = 2, 3


def select_final_reads(record: Record, node: int, duration_s: float) -> np.ndarray:
    """Returns a view. No fault is injected in the last 40 s."""
    times_ns = record.get_times_ns(node)
    return record.readings[node][times_ns.searchsorted(times_ns[-1] - duration_s * SECOND_NS) :]


def find_last(is_selected: np.ndarray) -> int:
    return int(np.flatnonzero(is_selected)[-1])


def set_final_reads(name: str, value: int, duration_s: float) -> Callable[[Record], None]:
    return lambda record: select_final_reads(record, RELAY, duration_s)[name].fill(value)


def plant_backward_step(record: Record) -> None:
    record.readings[RELAY]["time_ns"][-1] = record.readings[RELAY]["time_ns"][-2] - 1


def plant_fast_slew(record: Record) -> None:
    readings = select_final_reads(record, RELAY, 1)
    elapsed_ns = readings["oscillator_ns"] - readings["oscillator_ns"][0]
    readings["time_ns"] += elapsed_ns * 103 // 10**6


def set_error(record: Record, node: int, index: int, error_ns: int) -> None:
    readings = record.readings[node]
    true_ns = record.convert_raw_times(node, readings["oscillator_ns"][index])
    readings["time_ns"][index] = true_ns + error_ns


def plant_false_bound(record: Record) -> None:
    set_error(record, RELAY, -1, record.readings[RELAY]["bound_ns"][-1] + 2)


def plant_false_frequency(record: Record) -> None:
    reading = record.readings[RELAY][-1]
    reading["frequency_ppb"] += 2.01 * reading["frequency_bound_ppb"]


def plant_missed_edit(record: Record) -> None:
    set_error(record, len(record.daemons) - 1, -1, PHASE_BUDGET_NS)


def plant_loop(record: Record) -> None:
    for node, parent in ((RELAY, SIBLING), (SIBLING, RELAY)):
        select_final_reads(record, node, 0.2)["parent"] = FIRST_IDENTITY + parent


def plant_dead_grandmasters(record: Record) -> None:
    start_ns = record.end_ns - 5 * SECOND_NS // 2
    record.manifest.faults.append(
        Fault(start_ns, record.end_ns, "pause", [0, 1, len(record.daemons)])
    )


def plant_no_first_lock(record: Record) -> None:
    record.manifest.faults.clear()
    states = record.readings[RELAY]["state"]
    states[states == LOCKED] = HOLDOVER


def plant_false_relation(record: Record) -> None:
    neighbor = record.relations["neighbor"][-1]
    width_ns = neighbor["max_offset_ns"] - neighbor["min_offset_ns"]
    record.relations["peer"]["time_ns"][-1] += 2 * width_ns


def plant_early_service(record: Record) -> None:
    messages = record.messages
    messages["type"][np.argmax(messages["sender"] == RELAY)] = ANNOUNCE


def plant_link_only_time(record: Record) -> None:
    record.messages["timestamp_ns"][find_last(has_item(record.messages, LINK_ITEM))] = 1


def get_last_status(record: Record) -> np.ndarray:
    messages = record.messages
    return messages[find_last(has_item(messages, STATUS_ITEM) & (messages["sender"] >= RELAY))]


def plant_false_set(record: Record) -> None:
    status = get_last_status(record)
    status["estimate_ns"] += int(status["high_ns"] - status["low_ns"]) + 4


def plant_long_lease(record: Record) -> None:
    get_last_status(record)["expiry_ns"] += 2 * SECOND_NS


def plant_false_follow_ups(record: Record) -> None:
    messages = record.messages
    is_final = messages["time_ns"] > record.end_ns - SECOND_NS
    messages["timestamp_ns"][is_final & (messages["type"] == FOLLOW_UP)] += 3 * PHASE_BUDGET_NS


def plant_false_class(record: Record) -> None:
    select_final_reads(record, record.hosts[-1].parents[0], 1)["state"] = HOLDOVER


def plant_short_request(record: Record) -> None:
    messages = record.messages
    messages["size"][find_last((messages["type"] == DELAY_REQ) & (messages["receiver"] == 0))] = 44


def plant_low_limits(record: Record) -> None:
    record.messages["rate_limit_hz"][record.messages["time_ns"] > record.end_ns - 5 * SECOND_NS] = 4


def plant_shared_secret(record: Record) -> None:
    record.key_files[RELAY] = record.key_files[SIBLING]


def plant_holdover_in_rotation(record: Record) -> None:
    start_ns = record.manifest.list_events("rotation_start")[0].time_ns
    record.readings[RELAY]["state"][record.get_times_ns(RELAY).searchsorted(start_ns)] = HOLDOVER


def plant_silent_ptp4l(record: Record) -> None:
    node, offsets = record.ptp4l_offsets.popitem()
    select_final_reads(record, record.hosts[node].parents[0], 32)["state"] = LOCKED
    record.ptp4l_offsets[node] = offsets[offsets["time_ns"] < record.end_ns - 31 * SECOND_NS]


def plant_udp_path(record: Record) -> None:
    for counters in record.manifest.packet_counters:
        counters["received_ip_count"] = counters["received_frame_count"]


def add_event(kind: str, value: int) -> Callable[[Record], None]:
    return lambda record: record.manifest.events.append(Event(record.end_ns, kind, RELAY, value))


CONTROLS: dict[str, Callable[[Record], None]] = {
    "monotonic": plant_backward_step,
    "slew": plant_fast_slew,
    "bound": plant_false_bound,
    "frequency": plant_false_frequency,
    "accuracy": lambda record: set_error(record, RELAY, -1, PHASE_BUDGET_NS + 2),
    "reading": set_final_reads("epoch", 1, 1),
    "premises": plant_missed_edit,
    "loop": plant_loop,
    "traceability": plant_dead_grandmasters,
    "availability": plant_no_first_lock,
    "relock": set_final_reads("state", HOLDOVER, 31),
    "recovery": set_final_reads("state", HOLDOVER, 1),
    "relative_bound": plant_false_relation,
    "reports": add_event("report", HOLDOVER),
    "early_service": plant_early_service,
    "link_only": plant_link_only_time,
    "served_set": plant_false_set,
    "lease": plant_long_lease,
    "standard_time": plant_false_follow_ups,
    "ethernet_time": plant_false_follow_ups,
    "announced_class": plant_false_class,
    "message_format": plant_short_request,
    "rate_limit": plant_low_limits,
    "rate_return": plant_low_limits,
    "link_keys": plant_shared_secret,
    "ptp4l_service": plant_silent_ptp4l,
    "fast_path": plant_udp_path,
    "unexpected_exit": add_event("exit", 1),
    "apply": plant_holdover_in_rotation,
}
