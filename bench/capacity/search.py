"""The capacity criterion, and the search for the most clients that meet it."""

import sys
from collections.abc import Callable
from contextlib import AbstractContextManager

from testbed import Process, Result, Testbed

MAX_LATENCY_MS = 10.0
SEARCH_RESOLUTION = 0.03
# A generator that falls more than one exchange period behind has not offered the load.
MAX_SCHEDULE_LAG_S = 1 / 16

ServerFactory = Callable[[], AbstractContextManager[Process]]


def meets_criterion(result: Result, max_latency_ms: float = MAX_LATENCY_MS) -> bool:
    return bool(
        result["granted_count"] == result["client_count"]
        and result["invalid_reply_count"] == 0
        and result["exchange_ratio"] >= 0.999
        and result["min_client_ratio"] >= 0.95
        and result["latency_p99_ms"] < max_latency_ms
        and result["max_schedule_lag_s"] <= MAX_SCHEDULE_LAG_S
    )


def print_result(label: str, result: Result) -> None:
    fields = (f"{key}={value:.6g}" for key, value in result.items() if value)
    print(f"{label}:", *fields, file=sys.stderr)


def find_largest_passing(run_trial: Callable[[int], bool], initial_count: int) -> int:
    """Double the count until it fails, then bisect. Return 0 if none passes."""
    low, high = 0, initial_count
    while run_trial(high):
        low, high = high, 2 * high
    while high - low > max(10, low * SEARCH_RESOLUTION):
        middle = (low + high) // 2
        if run_trial(middle):
            low = middle
        else:
            high = middle
    return low


def measure_capacity(
    testbed: Testbed,
    label: str,
    start_server: ServerFactory,
    initial_count: int,
    *load_options: object,
    max_latency_ms: float = MAX_LATENCY_MS,
) -> int:
    """Each trial has a new server process and new client phases."""

    def run_trial(client_count: int) -> bool:
        with start_server() as server:
            result = testbed.run_load(server, client_count, *load_options)
        passed = meets_criterion(result, max_latency_ms)
        print_result(f"{label} {'pass' if passed else 'fail'}", result)
        return passed

    return find_largest_passing(run_trial, initial_count)
