"""Serves the fleet page, its data, and the incident metrics on which Prometheus alerts."""

import functools
import logging
import math
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import flask
import waitress.server

from .classes import Table
from .files import InputError
from .incidents import IncidentFinder
from .installation import DATA_DIRECTORY
from .plan import CLASSES_NAME, INVENTORY_NAME, Plan, load_plan
from .prometheus_api import PrometheusClient
from .snapshot import fetch_snapshot
from .snapshot_cache import SnapshotCache
from .status import FleetStatus

HISTORY_DURATION_S = 3600
HISTORY_STEP_S = 10
HISTORY_QUERIES = {
    "unlocked_radios": 'sum(synctree_fleet_nodes{role="radio", state!~"locked|unmonitored"})',
    "incidents": "count(synctree_fleet_incident_radios) or 0 * count(synctree_fleet_nodes)",
}
# A request for the present starts a new snapshot once the last is older than the first age, and
# waits for it only beyond the second.
REFRESH_AGE_S = 2
MAX_AGE_S = 8
LIST_LIMIT = 200


class StatusCache:
    """Follows a new plan in the same directory."""

    def __init__(self, plan: Plan, client: PrometheusClient) -> None:
        self.client = client
        self.plan, self.finder = plan, IncidentFinder(plan)
        self.plan_version = self.read_plan_version()
        self.lock = threading.Lock()
        self.snapshots = SnapshotCache(list(plan.inventory), HISTORY_DURATION_S + MAX_AGE_S)
        self.get_past_status = functools.lru_cache(maxsize=4)(self.load_past_status)
        self.executor = ThreadPoolExecutor(1)
        self.latest_status: FleetStatus | None = None
        self.refresh = self.executor.submit(self.refresh_status)

    def read_plan_version(self) -> list[int]:
        paths = [self.plan.directory / name for name in (INVENTORY_NAME, CLASSES_NAME)]
        return [path.stat().st_mtime_ns for path in paths]

    def load_current_plan(self) -> tuple[Plan, IncidentFinder, SnapshotCache]:
        with self.lock:
            if (version := self.read_plan_version()) != self.plan_version:
                self.plan = load_plan(self.plan.directory)
                self.finder, self.plan_version = IncidentFinder(self.plan), version
                if (names := list(self.plan.inventory)) != self.snapshots.node_names:
                    self.snapshots = SnapshotCache(names, self.snapshots.retention_s)
            return self.plan, self.finder, self.snapshots

    def load_past_status(self, time_s: float) -> FleetStatus:
        plan, finder, snapshots = self.load_current_plan()
        if cached := snapshots.find_snapshot(time_s):
            return FleetStatus(plan, finder, *cached)
        snapshot = fetch_snapshot(self.client, plan.inventory, time_s)
        return FleetStatus(plan, finder, snapshot, time_s)

    def refresh_status(self) -> FleetStatus:
        plan, finder, snapshots = self.load_current_plan()
        time_s = time.time()
        snapshot = fetch_snapshot(self.client, plan.inventory, time_s)
        snapshots.add_snapshot(snapshot, time_s)
        self.latest_status = FleetStatus(plan, finder, snapshot, time_s)
        return self.latest_status

    def get_status(self, time_s: int | None = None) -> FleetStatus:
        if time_s is not None and time_s < time.time():
            return self.get_past_status(max(time_s, 0))
        with self.lock:
            status = self.latest_status
            age_s = abs(time.time() - status.time_s) if status else math.inf
            if age_s > REFRESH_AGE_S and self.refresh.done():
                self.refresh = self.executor.submit(self.refresh_status)
        return status if status and age_s <= MAX_AGE_S else self.refresh.result()


def create_application(plan: Plan, client: PrometheusClient) -> flask.Flask:
    application = flask.Flask(__name__, static_folder=DATA_DIRECTORY / "page", static_url_path="")
    cache = StatusCache(plan, client)

    @application.get("/")
    def get_page() -> flask.Response:
        return application.send_static_file("fleet.html")

    @application.get("/api/status")
    def get_status() -> Table:
        arguments = flask.request.args
        status = cache.get_status(arguments.get("time", type=int))
        name, search_text = arguments.get("node"), arguments.get("search")
        return status.describe_fleet(LIST_LIMIT) | {
            "present_s": time.time(),
            "branch": status.describe_branch(name if name in status.snapshot else None, LIST_LIMIT),
            "matches": status.search_nodes(search_text, LIST_LIMIT) if search_text else None,
        }

    @application.get("/api/history")
    def get_history() -> Table:
        end_s = int(time.time())
        start_s = end_s - HISTORY_DURATION_S
        series = {
            name: client.query_points(query, start_s, end_s, HISTORY_STEP_S)
            for name, query in HISTORY_QUERIES.items()
        }
        return {"start_s": start_s, **series}

    @application.get("/metrics")
    def get_metrics() -> flask.Response:
        return flask.Response(cache.get_status().format_metrics(), mimetype="text/plain")

    @application.errorhandler(InputError)
    def report_error(error: InputError) -> tuple[Table, int]:
        return {"error": str(error)}, 503

    return application


def create_server(
    plan: Plan, client: PrometheusClient, listen_address: str
) -> waitress.server.BaseWSGIServer | waitress.server.MultiSocketServer:
    # A page load has more requests than there are threads, which waitress would log each time.
    logging.getLogger("waitress.queue").setLevel(logging.ERROR)
    application = create_application(plan, client)
    try:
        return waitress.server.create_server(application, listen=listen_address)
    except (OSError, ValueError) as error:
        raise InputError(f"cannot listen on {listen_address}: {error}") from None
