"""The REST interface."""

import ipaddress
import re
import socket
import urllib.parse
import uuid
from typing import Any

import flask
from werkzeug.exceptions import HTTPException

from .clock_state import ClockState
from .events import create_event, split_address
from .subscriptions import DELIVERY_ERRORS, Subscription, SubscriptionStore

MAX_SUBSCRIPTION_COUNT = 64
MAX_REQUEST_SIZE = 4096
REQUIRED_MEMBERS = ("ResourceAddress", "EndpointUri")


def check_resource_address(address: str) -> tuple[str, list[str]]:
    prefix, resources = split_address(address)
    if not resources:
        flask.abort(404, f"the node has no resource {address!r}")
    return prefix, resources


def resolve_endpoint(uri: str) -> str:
    """Allows only this host and the subscriber's, so that no request can be aimed at a third."""
    try:
        url = urllib.parse.urlsplit(uri)
        if url.scheme != "http" or not url.hostname or not re.fullmatch("[!-~]+", uri):
            raise ValueError("expected http://HOST[:PORT]/PATH")
        results = socket.getaddrinfo(url.hostname, url.port, type=socket.SOCK_STREAM)
    except (ValueError, OSError) as error:
        flask.abort(400, f"EndpointUri {uri!r} is invalid: {error}")
    subscriber = ipaddress.ip_address(flask.request.remote_addr or "")
    # IPv4 is first, because a consumer at "localhost" seldom listens on both.
    for address in (ipaddress.ip_address(result[4][0]) for result in sorted(results)):
        if address == subscriber or (address.is_loopback and subscriber.is_loopback):
            return str(address)
    flask.abort(400, f"EndpointUri must be on the subscriber's host {subscriber}, got {uri!r}")


def read_subscription(clock: ClockState) -> Subscription:
    body = flask.request.get_json(force=True)
    if not isinstance(body, dict) or {type(body.get(key)) for key in REQUIRED_MEMBERS} != {str}:
        flask.abort(400, f"the body must have the strings {' and '.join(REQUIRED_MEMBERS)}")
    members, identifier = {key: body[key] for key in REQUIRED_MEMBERS}, str(uuid.uuid4())
    check_resource_address(members["ResourceAddress"])
    members |= {
        "SubscriptionId": identifier,
        "UriLocation": f"{flask.request.base_url}/{identifier}",
    }
    return Subscription(members, resolve_endpoint(members["EndpointUri"]), clock)


def create_application(clock: ClockState, store: SubscriptionStore) -> flask.Flask:
    api = flask.Blueprint("api", __name__)

    def find_subscription(identifier: str) -> Subscription:
        subscription = store.subscriptions.get(identifier)
        return subscription or flask.abort(404, f"there is no subscription {identifier!r}")

    def check_admission(subscription: Subscription) -> None:
        others = store.subscriptions.values()
        for other in others:
            if all(other.members[key] == subscription.members[key] for key in REQUIRED_MEMBERS):
                flask.abort(flask.make_response(other.members, 409))
        if len(others) >= MAX_SUBSCRIPTION_COUNT:
            flask.abort(400, f"the limit is {MAX_SUBSCRIPTION_COUNT} subscriptions")

    @api.post("/subscriptions")
    def add_subscription() -> tuple[Any, int]:
        subscription = read_subscription(clock)
        check_admission(subscription)
        # Without the lock, so that a slow endpoint delays no other request.
        try:
            subscription.post_changes()
        except DELIVERY_ERRORS as error:
            flask.abort(400, f"EndpointUri did not take the initial notification: {error}")
        with store.lock:
            check_admission(subscription)
            store.replace_subscriptions([*store.subscriptions.values(), subscription])
        return subscription.members, 201

    @api.get("/subscriptions")
    def list_subscriptions() -> Any:
        return [item.members for item in store.subscriptions.values()]

    @api.get("/subscriptions/<identifier>")
    def get_subscription(identifier: str) -> Any:
        return find_subscription(identifier).members

    @api.delete("/subscriptions", defaults={"identifier": None})
    @api.delete("/subscriptions/<identifier>")
    def delete_subscriptions(identifier: str | None) -> tuple[str, int]:
        with store.lock:
            deleted = identifier and find_subscription(identifier)
            others = [item for item in store.subscriptions.values() if item is not deleted]
            store.replace_subscriptions(others if deleted else [])
        return "", 204

    @api.get("/<path:address>/CurrentState")
    def get_current_state(address: str) -> Any:
        (prefix, resources), values = check_resource_address(f"/{address}"), clock.values
        events = [create_event(prefix, name, values[name]) for name in resources]
        return events if len(events) > 1 else events[0]

    @api.get("/health")
    def get_health() -> str:
        return "OK"

    application = flask.Flask(__name__)
    # O-RAN's path, and OpenShift's.
    application.register_blueprint(api, url_prefix="/ocloudNotifications/v2")
    application.register_blueprint(api, url_prefix="/api/ocloudNotifications/v2", name="openshift")

    @application.errorhandler(HTTPException)
    def report_http_error(error: HTTPException) -> tuple[Any, int]:
        return {"error": error.description}, error.code or 500

    return application
