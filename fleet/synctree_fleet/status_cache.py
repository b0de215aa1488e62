"""Queries Prometheus in the background, so that a slow or hung one cannot block a request."""

import functools
import gc
import math
import threading
import time
from collections.abc import Callable
from concurrent.futures import Future, wait
from typing import Any, NamedTuple

from .alarm_cache import AlarmCache
from .commissioning_state import CommissioningState
from .files import InputError
from .incidents import IncidentFinder
from .plan import Plan, load_plan, read_plan_version
from .prometheus_api import PrometheusClient
from .snapshot_cache import SnapshotCache
from .snapshot_source import SnapshotSource
from .status import FleetStatus

HISTORY_DURATION_S = 3600
# A request for the present starts a new snapshot once the last is older than the first age. Beyond
# the second, or beyond four times the duration of its refresh, the last one is outdated.
REFRESH_AGE_S = 2
MAX_AGE_S = 8
# Requests wait for a query only during this time after its start, however many of them there are.
MAX_WAIT_S = 1.5
STARTUP_WAIT_S = 5
# Each refresh starts scrapes of the radios that have no report for this long.
SCRAPE_DURATION_S = 1


class Query:
    """One call of a function, on a thread that does not delay the exit of the process."""

    def __init__(self, client: PrometheusClient, function: Callable[[], Any]) -> None:
        self.url, self.start_s = client.url, time.monotonic()
        self.future: Future[Any] = Future()
        threading.Thread(target=self.run_function, args=[function], daemon=True).start()

    def run_function(self, function: Callable[[], Any]) -> None:
        try:
            self.future.set_result(function())
        except Exception as error:
            self.future.set_exception(error)

    def get_result(self) -> Any:
        """Raises the function's exception, or InputError if the function is still running."""
        wait([self.future], max(0, self.start_s + MAX_WAIT_S - time.monotonic()))
        if not self.future.done():
            age_s = time.monotonic() - self.start_s
            raise InputError(f"Prometheus at {self.url} has not answered a query for {age_s:.0f} s")
        return self.future.result()


class QueryCache:
    """Runs one query at a time, and keeps the last results by key."""

    def __init__(self, client: PrometheusClient, function: Callable[[int], Any], size: int) -> None:
        self.client, self.function, self.size = client, function, size
        self.queries: dict[int, Query] = {}
        self.lock = threading.Lock()

    def get_result(self, key: int) -> Any:
        while True:
            with self.lock:
                running = [query for query in self.queries.values() if not query.future.done()]
                if key not in self.queries and not running:
                    self.queries = dict(list(self.queries.items())[1 - self.size :])
                    self.queries[key] = Query(self.client, functools.partial(self.function, key))
                query = self.queries.get(key)
            if query:
                break
            running[0].get_result()
        try:
            return query.get_result()
        finally:
            if query.future.done() and query.future.exception():
                with self.lock:
                    self.queries.pop(key, None)


class PlanState(NamedTuple):
    plan: Plan
    finder: IncidentFinder
    snapshots: SnapshotCache
    source: SnapshotSource


class StatusCache:
    """Follows a new plan in the same directory."""

    def __init__(self, plan: Plan, client: PrometheusClient, contacts_nodes: bool) -> None:
        self.client, self.plan_version = client, read_plan_version(plan.directory)
        self.scrape_duration_s = SCRAPE_DURATION_S if contacts_nodes else None
        snapshots = SnapshotCache(list(plan.snapshot_nodes), HISTORY_DURATION_S + MAX_AGE_S)
        self.plan_state = self.create_plan_state(plan, snapshots)
        self.max_age_s: float = MAX_AGE_S
        self.find_cached_status = functools.lru_cache(maxsize=4)(self.load_cached_status)
        self.past_statuses = QueryCache(client, self.fetch_past_status, size=4)
        self.alarms = AlarmCache(client)
        self.lock = threading.Lock()
        self.latest_status: FleetStatus | None = None
        self.refresh = Query(client, self.refresh_status)
        wait([self.refresh.future], STARTUP_WAIT_S)

    def create_plan_state(self, plan: Plan, snapshots: SnapshotCache) -> PlanState:
        plan.state = CommissioningState(cooling_kelvin=plan.state.cooling_kelvin)  # Saves memory.
        source = SnapshotSource(plan, self.client, self.scrape_duration_s)
        state = PlanState(plan, IncidentFinder(plan), snapshots, source)
        gc.freeze()  # A collection that visits a large plan would stop every request for seconds.
        return state

    def reload_plan(self) -> None:
        plan, _, snapshots, _ = self.plan_state
        if (version := read_plan_version(plan.directory)) != self.plan_version:
            plan = load_plan(plan.directory)
            if (names := list(plan.snapshot_nodes)) != snapshots.node_names:
                snapshots = SnapshotCache(names, snapshots.retention_s)
            self.plan_state = self.create_plan_state(plan, snapshots)
            self.plan_version = version

    def refresh_status(self) -> FleetStatus:
        self.reload_plan()
        plan, finder, snapshots, source = self.plan_state
        snapshot, time_s = source.fetch_present_snapshot(self.alarms.get_vector())
        status = FleetStatus(plan, finder, snapshot, time_s)
        status.describe_fleet(1)  # Fills its caches, so that no request waits for that.
        self.max_age_s = min(max(MAX_AGE_S, 4 * (time.time() - time_s)), 4 * MAX_AGE_S)
        self.latest_status = status
        snapshots.add_snapshot(snapshot, time_s)
        return status

    def load_cached_status(self, time_s: int) -> FleetStatus | None:
        plan, finder, snapshots, _ = self.plan_state
        cached = snapshots.find_snapshot(time_s)
        return FleetStatus(plan, finder, *cached) if cached else None

    def fetch_past_status(self, time_s: int) -> FleetStatus:
        plan, finder, _, source = self.plan_state
        return FleetStatus(plan, finder, source.fetch_recorded_snapshot(time_s), time_s)

    def get_past_status(self, time_s: int) -> FleetStatus:
        return self.find_cached_status(time_s) or self.past_statuses.get_result(time_s)

    def get_present_status(self) -> tuple[FleetStatus, str | None]:
        """Returns the newest status, and the cause if that is outdated."""
        with self.lock:
            status = self.latest_status
            age_s = abs(time.time() - status.time_s) if status else math.inf
            if age_s > REFRESH_AGE_S and self.refresh.future.done():
                self.refresh = Query(self.client, self.refresh_status)
        if status and age_s <= self.max_age_s:
            return status, None
        try:
            return self.refresh.get_result(), None
        except (InputError, OSError) as error:
            if not status:
                raise
            return status, str(error)
