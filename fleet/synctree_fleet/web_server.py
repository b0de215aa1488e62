"""Serves the fleet page, its data, and the incident metrics on which Prometheus alerts."""

import functools
import logging
import math
import re
import threading
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor

import flask
import waitress.server
from werkzeug.exceptions import HTTPException

from .alarm_cache import AlarmCache
from .classes import Table
from .files import InputError
from .incidents import IncidentFinder
from .installation import DATA_DIRECTORY
from .inventory import MAX_NODE_COUNT
from .plan import Plan, load_plan, read_plan_version
from .prometheus_api import PrometheusClient
from .snapshot import fetch_snapshot
from .snapshot_cache import SnapshotCache
from .status import FleetStatus

HISTORY_DURATION_S = 3600
HISTORY_STEP_S = 10
# Each point is the peak of its own step, so a step without a scrape has none.
STEP_RANGE = f"[{HISTORY_STEP_S}s]"
HISTORY_QUERIES = {
    "unlocked_radios": f"max(max_over_time(synctree_fleet_unlocked_radios{STEP_RANGE}))",
    "unmonitored_nodes": "sum(max by (role) (max_over_time("
    f'synctree_fleet_nodes{{state="unmonitored"}}{STEP_RANGE})))',
    "incidents": f"max(max_over_time(synctree_fleet_incidents{STEP_RANGE}))",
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
        self.plan_version = read_plan_version(plan.directory)
        self.lock = threading.Lock()
        self.snapshots = SnapshotCache(list(plan.inventory), HISTORY_DURATION_S + MAX_AGE_S)
        self.get_past_status = functools.lru_cache(maxsize=4)(self.load_past_status)
        self.alarms = AlarmCache(client)
        self.executor = ThreadPoolExecutor(1)
        self.latest_status: FleetStatus | None = None
        self.refresh = self.executor.submit(self.refresh_status)

    def load_current_plan(self) -> tuple[Plan, IncidentFinder, SnapshotCache]:
        with self.lock:
            if (version := read_plan_version(self.plan.directory)) != self.plan_version:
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
        alarms, time_s = self.alarms.get_vector(), time.time()
        snapshot = fetch_snapshot(self.client, plan.inventory, time_s, alarms)
        snapshots.add_snapshot(snapshot, time_s)
        self.latest_status = FleetStatus(plan, finder, snapshot, time_s)
        return self.latest_status

    def get_status(self, time_s: int | None = None) -> FleetStatus:
        if time_s is not None:
            return self.get_past_status(time_s)
        with self.lock:
            status = self.latest_status
            age_s = abs(time.time() - status.time_s) if status else math.inf
            if age_s > REFRESH_AGE_S and self.refresh.done():
                self.refresh = self.executor.submit(self.refresh_status)
        return status if status and age_s <= MAX_AGE_S else self.refresh.result()


def parse_integer_argument(name: str, maximum: int) -> int | None:
    text = flask.request.args.get(name)
    if text is not None and (not re.fullmatch("[0-9]{1,18}", text) or int(text) > maximum):
        flask.abort(400, f"{name} must be an integer from 0 to {maximum}, got {text!r}")
    return None if text is None else int(text)


def create_application(plan: Plan, client: PrometheusClient, notices: Sequence[str]) -> flask.Flask:
    application = flask.Flask(__name__, static_folder=DATA_DIRECTORY / "page", static_url_path="")
    cache = StatusCache(plan, client)

    @application.get("/")
    def get_page() -> flask.Response:
        return application.send_static_file("fleet.html")

    @application.get("/api/status")
    def get_status() -> Table:
        arguments = flask.request.args
        status = cache.get_status(parse_integer_argument("time", int(time.time())))
        limit = parse_integer_argument("limit", MAX_NODE_COUNT) or LIST_LIMIT
        name, search_text = arguments.get("node") or None, arguments.get("search")
        if name and name not in status.snapshot:
            flask.abort(404, f"the plan has no node {name!r}")
        return status.describe_fleet(limit) | {
            "notices": notices,
            "present_s": time.time(),
            "branch": status.describe_branch(name, limit),
            "matches": status.search_nodes(search_text, limit) if search_text else None,
        }

    @application.get("/api/history")
    def get_history() -> Table:
        # With fixed steps, a past value is the same in each reply.
        end_s = int(time.time()) // HISTORY_STEP_S * HISTORY_STEP_S
        start_s = end_s - HISTORY_DURATION_S
        series = {
            name: client.query_points(query, start_s, end_s, HISTORY_STEP_S)
            for name, query in HISTORY_QUERIES.items()
        }
        return {"start_s": start_s, "step_s": HISTORY_STEP_S, **series}

    @application.get("/metrics")
    def get_metrics() -> flask.Response:
        return flask.Response(cache.get_status().format_metrics(), mimetype="text/plain")

    @application.errorhandler(InputError)
    @application.errorhandler(OSError)
    def report_error(error: Exception) -> tuple[Table, int]:
        return {"error": str(error)}, 503

    @application.errorhandler(HTTPException)
    def report_http_error(error: HTTPException) -> tuple[Table, int]:
        return {"error": error.description}, error.code or 500

    return application


def create_server(
    plan: Plan, client: PrometheusClient, listen_address: str, notices: Sequence[str] = ()
) -> waitress.server.BaseWSGIServer | waitress.server.MultiSocketServer:
    # A page load has more requests than there are threads, which waitress would log each time.
    logging.getLogger("waitress.queue").setLevel(logging.ERROR)
    application = create_application(plan, client, notices)
    try:
        return waitress.server.create_server(application, listen=listen_address)
    except (OSError, ValueError) as error:
        raise InputError(f"cannot listen on {listen_address}: {error}") from None
