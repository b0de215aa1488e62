"""Serves the fleet page, its data, and the incident metrics on which Prometheus alerts."""

import logging
import re
import time
from collections.abc import Sequence

import flask
import waitress.server
from werkzeug.exceptions import HTTPException

from .classes import Table
from .files import InputError
from .installation import DATA_DIRECTORY
from .inventory import MAX_NODE_COUNT
from .plan import Plan
from .prometheus_api import PrometheusClient
from .status_cache import HISTORY_DURATION_S, QueryCache, StatusCache

HISTORY_STEP_S = 10
# Each point is the peak of its own step, so a step without a scrape has none.
STEP_RANGE = f"[{HISTORY_STEP_S}s]"
HISTORY_QUERIES = {
    "unlocked_radios": f"max(max_over_time(synctree_fleet_unlocked_radios{STEP_RANGE}))",
    "unmonitored_nodes": "sum(max by (role, state) (max_over_time("
    f'synctree_fleet_nodes{{state=~"stale|unmonitored"}}{STEP_RANGE})))',
    "incidents": f"max(max_over_time(synctree_fleet_incidents{STEP_RANGE}))",
}
LIST_LIMIT = 200
THREAD_COUNT = 32


def parse_integer_argument(name: str, maximum: int) -> int | None:
    text = flask.request.args.get(name)
    if text is not None and (not re.fullmatch("[0-9]{1,18}", text) or int(text) > maximum):
        flask.abort(400, f"{name} must be an integer from 0 to {maximum}, got {text!r}")
    return None if text is None else int(text)


def create_application(
    plan: Plan, client: PrometheusClient, notices: Sequence[str], contacts_nodes: bool
) -> flask.Flask:
    application = flask.Flask(__name__, static_folder=DATA_DIRECTORY / "page", static_url_path="")
    cache = StatusCache(plan, client, contacts_nodes)

    @application.get("/")
    def get_page() -> flask.Response:
        return application.send_static_file("fleet.html")

    @application.get("/api/status")
    def get_status() -> Table:
        arguments = flask.request.args
        if (time_s := parse_integer_argument("time", int(time.time()))) is None:
            status, outdated_cause = cache.get_present_status()
        else:
            status, outdated_cause = cache.get_past_status(time_s), None
        limit = parse_integer_argument("limit", MAX_NODE_COUNT) or LIST_LIMIT
        name, search_text = arguments.get("node") or None, arguments.get("search")
        if name and name not in status.snapshot:
            flask.abort(404, f"the plan has no node {name!r}")
        return status.describe_fleet(limit) | {
            "notices": notices,
            "outdated_cause": outdated_cause,
            "present_s": time.time(),
            "branch": status.describe_branch(name, limit),
            "matches": status.search_nodes(search_text, limit) if search_text else None,
        }

    def fetch_history(end_s: int) -> Table:
        start_s = end_s - HISTORY_DURATION_S
        series = {
            name: client.query_points(query, start_s, end_s, HISTORY_STEP_S)
            for name, query in HISTORY_QUERIES.items()
        }
        return {"start_s": start_s, "step_s": HISTORY_STEP_S, **series}

    histories = QueryCache(client, fetch_history, size=2)

    @application.get("/api/history")
    def get_history() -> Table:
        # With fixed steps, a past value is the same in each reply.
        return histories.get_result(int(time.time()) // HISTORY_STEP_S * HISTORY_STEP_S)

    @application.get("/metrics")
    def get_metrics() -> flask.Response:
        status, _ = cache.get_present_status()
        return flask.Response(status.format_metrics(time.time()), mimetype="text/plain")

    @application.errorhandler(InputError)
    @application.errorhandler(OSError)
    def report_error(error: Exception) -> tuple[Table, int]:
        return {"error": str(error)}, 503

    @application.errorhandler(HTTPException)
    def report_http_error(error: HTTPException) -> tuple[Table, int]:
        return {"error": error.description}, error.code or 500

    return application


def create_server(
    plan: Plan,
    client: PrometheusClient,
    listen_address: str,
    notices: Sequence[str] = (),
    contacts_nodes: bool = True,
) -> waitress.server.BaseWSGIServer | waitress.server.MultiSocketServer:
    # waitress would log each request that waits for a thread.
    logging.getLogger("waitress.queue").setLevel(logging.ERROR)
    application = create_application(plan, client, notices, contacts_nodes)
    try:
        return waitress.server.create_server(
            application, listen=listen_address, threads=THREAD_COUNT
        )
    except (OSError, ValueError) as error:
        raise InputError(f"cannot listen on {listen_address}: {error}") from None
