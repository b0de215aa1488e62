"""Checks what the manual says about the members of a reading, and about the daemon's log."""

import json
from pathlib import Path

import numpy as np

from .model import FREE_RUNNING, LOCKED, READ_FAILED, SECOND_NS, UNBOUNDED, History, Violation
from .true_time import UTC_OFFSET_NS


def find_invalid_readings(readings: np.ndarray, role: str) -> np.ndarray:
    """`readings` are those of one node and boot, with no reset of its clock or oscillator."""
    state, epoch = readings["state"], readings["epoch"]
    has_succeeded = state != READ_FAILED
    oscillator_ns = readings["oscillator_ns"]
    is_outside_call = oscillator_ns != oscillator_ns.clip(
        readings["before_ns"], readings["after_ns"]
    )
    return has_succeeded & (
        # A grandmaster's oscillator is its reference, not the raw clock that the reader records.
        (is_outside_call & (role != "grandmaster"))
        | (epoch != epoch[has_succeeded.argmax()])
        | ((state == FREE_RUNNING) & (readings["bound_ns"] != UNBOUNDED))
        | ((state == LOCKED) & (readings["utc_offset_s"] != UTC_OFFSET_NS // SECOND_NS))
    )


def check_log(history: History, node: int, log_path: Path, boot_ns: int) -> None:
    """Counts disputes too: every host keeps its declared limits, so each is a false alarm."""
    events = []
    for line in log_path.read_text(errors="replace").splitlines():
        try:
            events.append(json.loads(line)["event"])
        except (ValueError, TypeError, KeyError):
            detail = f"expected a JSON object with an event, got {line!r}"
            history.violations.append(Violation(boot_ns, "log", node, detail))
    history.add_metrics(
        log_line_count=len(events),
        dispute_count=events.count("dispute_started"),
        ignored_state_file_count=events.count("state_file_ignored"),
    )
