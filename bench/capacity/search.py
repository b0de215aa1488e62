"""The capacity criterion, and the search for the most clients that meet it."""

import sys
from collections.abc import Sequence
from dataclasses import dataclass

from testbed import Result, ServerFactory, Testbed

MAX_LATENCY_MS = 10.0
SEARCH_RESOLUTION = 0.03
# A generator that falls more than one exchange period behind has not offered the load.
MAX_SCHEDULE_LAG_S = 1 / 16


def meets_criterion(result: Result, max_latency_ms: float) -> bool:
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


@dataclass
class CapacitySearch:
    """Doubles the client count until it fails, then bisects."""

    name: str
    start_server: ServerFactory
    next_count: int
    load_options: Sequence[str] = ()
    max_latency_ms: float = MAX_LATENCY_MS
    passed_count: int = 0
    failed_count: int | None = None

    def is_complete(self) -> bool:
        tolerance = max(10, self.passed_count * SEARCH_RESOLUTION)
        return self.failed_count is not None and self.failed_count - self.passed_count <= tolerance

    def run_trial(self, testbed: Testbed) -> None:
        """Each trial has a new server process and new client phases."""
        with self.start_server() as server:
            result = testbed.run_load(server, self.next_count, *self.load_options)
        passed = meets_criterion(result, self.max_latency_ms)
        print_result(f"{self.name} {'pass' if passed else 'fail'}", result)
        if passed:
            self.passed_count = self.next_count
        else:
            self.failed_count = self.next_count
        if self.failed_count is None:
            self.next_count *= 2
        else:
            self.next_count = (self.passed_count + self.failed_count) // 2


def run_searches(testbed: Testbed, searches: Sequence[CapacitySearch]) -> Result:
    """Interleave the trials, so that a drift of the machine's speed affects all servers alike."""
    while incomplete_searches := [search for search in searches if not search.is_complete()]:
        for search in incomplete_searches:
            search.run_trial(testbed)
    return {search.name: search.passed_count for search in searches}
