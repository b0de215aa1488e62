"""Checks the promises that concern one clock: monotonic, slew, bound and accuracy."""

import numpy as np

from .model import FREE_RUNNING, LOCKED, MAX_GAP_NS, MAX_SLEW, SECOND_NS, UNBOUNDED
from .model import History, Span, Violation

SLEW_TOLERANCE_NS = 8
# Failing reads of one node within this interval count as one violation.
EPISODE_NS = SECOND_NS // 4

# True time is within true_ns +- uncertainty_ns. The elapsed true time between two samples is the
# difference of their smooth_ns, within the sum of their jitter_ns.
SAMPLE_FIELDS = (
    "true_ns uncertainty_ns smooth_ns jitter_ns time_ns bound_ns state parent grandmaster"
)
SAMPLE = np.dtype([(name, "i8") for name in SAMPLE_FIELDS.split()])


def compute_proven_error(samples: np.ndarray) -> np.ndarray:
    """Returns a lower limit on the absolute time error."""
    error_ns = np.abs(samples["time_ns"] - samples["true_ns"]) - samples["uncertainty_ns"]
    return np.where(samples["state"] > FREE_RUNNING, np.maximum(error_ns, 0), 0)


def find_excess_slew(samples: np.ndarray) -> np.ndarray:
    """Marks each sample whose error changed too fast since any earlier sample."""
    error_ns = samples["time_ns"] - samples["smooth_ns"]
    allowance_ns = MAX_SLEW * (samples["smooth_ns"] - samples["smooth_ns"][:1])
    is_excess = np.zeros(len(samples), bool)
    for sign in (1, -1):
        excess_ns = sign * error_ns - allowance_ns
        lowest_ns = np.minimum.accumulate(excess_ns + samples["jitter_ns"])
        is_excess |= excess_ns - samples["jitter_ns"] > lowest_ns + SLEW_TOLERANCE_NS
    return is_excess


def add_violations(history: History, promise: str, node: int, samples: np.ndarray) -> None:
    _, indices = np.unique(samples["true_ns"] // EPISODE_NS, return_index=True)
    for sample in samples[indices]:
        detail = (
            f"state={sample['state']} error_ns={sample['time_ns'] - sample['true_ns']} "
            f"uncertainty_ns={sample['uncertainty_ns']} bound_ns={sample['bound_ns']}"
        )
        history.violations.append(Violation(int(sample["true_ns"]), promise, node, detail))


def add_spans(history: History, node: int, samples: np.ndarray) -> None:
    status = samples[["state", "parent", "grandmaster"]]
    is_boundary = (status[1:] != status[:-1]) | (np.diff(samples["true_ns"]) > MAX_GAP_NS)
    for group in np.split(samples, np.flatnonzero(is_boundary) + 1):
        first_ns, last_ns = group["true_ns"][[0, -1]].tolist()
        state, parent, grandmaster = group[["state", "parent", "grandmaster"]][0].tolist()
        error_ns = int(compute_proven_error(group).max())
        history.spans.append(Span(first_ns, last_ns, node, state, parent, grandmaster, error_ns))


def check_clock(history: History, node: int, samples: np.ndarray, phase_budget_ns: int) -> None:
    """Checks the `samples` of `node` between two power cycles, and adds its spans to `history`."""
    if len(samples) == 0:
        return
    add_spans(history, node, samples)
    history.add_metrics(read_count=len(samples))
    has_time = samples["state"] > FREE_RUNNING
    if not has_time.any():
        return
    has_reverted = np.logical_or.accumulate(has_time) & (samples["state"] == FREE_RUNNING)
    add_violations(history, "slew", node, samples[has_reverted])

    samples = samples[has_time]
    time_ns, bound_ns = samples["time_ns"], samples["bound_ns"]
    error_ns = compute_proven_error(samples)
    is_locked = samples["state"] == LOCKED
    # A read after an excuse is not compared with the reads before that excuse's end.
    ends_ns = [end_ns for _, end_ns in history.list_excused_times("slew", node)]
    segments = np.split(samples, np.searchsorted(samples["true_ns"], sorted(ends_ns)))
    is_excused = np.zeros(len(samples), bool)
    for start_ns, end_ns in history.list_excused_times("monotonic", node):
        is_excused |= (start_ns <= samples["true_ns"]) & (samples["true_ns"] <= end_ns)
    failures = {
        "monotonic": time_ns < np.maximum.accumulate(np.where(is_excused, 0, time_ns)),
        "slew": np.concatenate([find_excess_slew(segment) for segment in segments]),
        "bound": (error_ns > bound_ns) | (bound_ns == UNBOUNDED),
        "accuracy": is_locked & (np.maximum(error_ns, bound_ns) > phase_budget_ns),
    }
    for promise, is_failure in failures.items():
        add_violations(history, promise, node, samples[is_failure])
    history.add_metrics(
        locked_read_count=int(is_locked.sum()),
        max_proven_error_ns=int(error_ns.max()),
        max_proven_error_over_bound=float((error_ns / np.maximum(bound_ns, 1)).max()),
        max_locked_bound_ns=int(bound_ns[is_locked].max(initial=0)),
    )
