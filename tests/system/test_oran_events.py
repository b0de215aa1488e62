"""synctree-events with a real daemon, and a consumer that records its notifications."""

import contextlib
import http.client
import http.server
import json
import signal
import socket
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from subprocess import PIPE

import pytest

from harness import BUILD_DIRECTORY, allocate_address, run_command, wait_until

SYNCTREE_EVENTS = BUILD_DIRECTORY / "bin/synctree-events"
PORT = 19043
NODE = "/cluster/node/du-1"
LOCK_STATE = "/sync/ptp-status/lock-state"
FOREIGN_SUBSCRIBER = """import http.client, json
connection = http.client.HTTPConnection("127.0.0.1", 9043)
body = dict(ResourceAddress="/sync", EndpointUri="http://192.0.2.1/event")
connection.request("POST", "/ocloudNotifications/v2/subscriptions", json.dumps(body))
print(connection.getresponse().read())
"""


class Consumer(http.server.HTTPServer):
    def __init__(self):
        super().__init__(("127.0.0.1", 0), self.Handler)
        self.events, self.status = [], 204
        self.uri = f"http://localhost:{self.server_port}/event"

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_POST(self):
            event = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
            if (status := self.server.status) == 204:  # type: ignore[attr-defined]
                self.server.events.append(event)  # type: ignore[attr-defined]
            self.send_response(status)
            self.end_headers()

    def list_values(self, resource=LOCK_STATE):
        events = [event for event in self.events if event["source"] == resource]
        return [event["data"]["values"][0]["value"] for event in events]

    def wait_for_value(self, value, resource=LOCK_STATE):
        wait_until(lambda: self.list_values(resource)[-1:] == [value], f"{resource} is {value}")


class Publisher:
    def __init__(self, network, daemon):
        self.network, self.daemon, self.address = network, daemon, allocate_address()

    def start_process(self, holdover_budget_ns=10**9):
        options = ["--page", self.daemon.page_path, "--listen", f"{self.address}:{PORT}"]
        options += ["--holdover-budget-ns", holdover_budget_ns]
        state_path = self.network.directory / "subscriptions.json"
        self.process = self.network.start_process(
            SYNCTREE_EVENTS, state_path, *options, stdout=PIPE
        )
        assert self.process.stdout.readline().startswith("API: ")

    def send_request(self, method, path, body=None):
        connection = http.client.HTTPConnection(self.address, PORT, timeout=30)
        connection.request(method, f"/api/ocloudNotifications/v2{path}", body and json.dumps(body))
        response = connection.getresponse()
        return response.status, json.loads(response.read() or "null")

    def add_subscription(self, resource, uri):
        body = {"ResourceAddress": NODE + resource, "EndpointUri": uri}
        return self.send_request("POST", "/subscriptions", body)


@pytest.fixture
def consumer():
    with Consumer() as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield server
        server.shutdown()


@pytest.fixture
def publisher(network, radio):
    result = Publisher(network, radio)
    result.start_process()
    return result


def test_subscriber_follows_a_lock_a_crash_and_restarts(grandmaster, radio, publisher, consumer):
    assert publisher.add_subscription("/sync", consumer.uri)[0] == 201
    assert consumer.list_values() == ["FREERUN"] and len(consumer.events) == 4
    grandmaster.start()
    radio.start()
    consumer.wait_for_value("LOCKED")
    consumer.wait_for_value("6", "/sync/ptp-status/clock-class")
    consumer.wait_for_value("LOCKED", "/sync/sync-status/os-clock-sync-state")
    status, event = publisher.send_request("GET", f"{NODE}{LOCK_STATE}/CurrentState")
    assert (status, event["type"]) == (200, "event.sync.ptp-status.ptp-state-change")
    assert event["data"]["values"][0]["ResourceAddress"] == NODE + LOCK_STATE

    consumer.status = 503
    radio.stop(signal.SIGKILL)
    path = "/././sync/sync-status/sync-state/CurrentState"
    wait_until(lambda: "HOLDOVER" in str(publisher.send_request("GET", path)), "the lease ends")
    consumer.status = 204
    consumer.wait_for_value("HOLDOVER")

    publisher.process.kill()
    publisher.process.wait()
    publisher.start_process(holdover_budget_ns=1)
    consumer.wait_for_value("FREERUN")
    consumer.wait_for_value("165", "/sync/ptp-status/clock-class")
    radio.start()
    consumer.wait_for_value("LOCKED")


def test_subscriptions_are_listed_and_deleted(publisher, consumer):
    _, first = publisher.add_subscription(LOCK_STATE, consumer.uri)
    _, second = publisher.add_subscription("/sync/sync-status", consumer.uri)
    assert publisher.add_subscription(LOCK_STATE, consumer.uri) == (409, first)
    path = f"/subscriptions/{first['SubscriptionId']}"
    assert publisher.send_request("GET", path) == (200, first)
    assert publisher.send_request("DELETE", path)[0] == 204
    assert publisher.send_request("DELETE", path)[0] == 404
    assert publisher.send_request("GET", "/subscriptions") == (200, [second])
    assert publisher.send_request("DELETE", "/subscriptions")[0] == 204
    assert publisher.send_request("GET", "/subscriptions") == (200, [])


def test_bad_subscription_is_refused(publisher, consumer):
    assert publisher.add_subscription("/sync/synce-status", consumer.uri)[0] == 404
    assert publisher.send_request("POST", "/subscriptions", ["text"])[0] == 400
    for uri in ("ftp://localhost/", consumer.uri + "\r\nX: 1", "http://localhost:99999/"):
        assert "is invalid" in publisher.add_subscription(LOCK_STATE, uri)[1]["error"]
    consumer.status = 500
    assert "status 500" in publisher.add_subscription(LOCK_STATE, consumer.uri)[1]["error"]
    assert publisher.send_request("GET", "/subscriptions") == (200, [])


def test_slow_endpoints_delay_no_other_request(publisher, consumer):
    """Each endpoint extends its reply until the other requests are complete."""
    endpoint_count, is_complete = 8, threading.Event()

    def send_slow_reply(connection):
        with connection, contextlib.suppress(OSError):
            connection.sendall(b"HTTP/1.1 500 Error")
            while not is_complete.wait(0.1):
                connection.sendall(b".")

    with socket.create_server(("127.0.0.1", 0)) as listener, ThreadPoolExecutor(16) as executor:
        listener.settimeout(30)
        try:
            for index in range(endpoint_count):
                uri = f"http://127.0.0.1:{listener.getsockname()[1]}/{index}"
                executor.submit(publisher.add_subscription, LOCK_STATE, uri)
                executor.submit(send_slow_reply, listener.accept()[0])
            assert publisher.send_request("GET", f"{LOCK_STATE}/CurrentState")[0] == 200
            assert publisher.add_subscription(LOCK_STATE, consumer.uri)[0] == 201
        finally:
            is_complete.set()


def test_endpoint_on_another_host_is_refused(network):
    """The namespace has no route, so nothing could leave it."""
    prefix, state_path = network.create_loopback_namespace(), network.directory / "state.json"
    page_option = f"--page={network.directory}/clock"
    server = network.start_process(*prefix, SYNCTREE_EVENTS, state_path, page_option, stdout=PIPE)
    assert server.stdout.readline().startswith("API: ")
    result = run_command(*prefix, sys.executable, "-c", FOREIGN_SUBSCRIBER)
    assert "must be on the subscriber" in result.stdout


def test_damaged_state_file_is_named_and_kept(tmp_path):
    path = tmp_path / "state.json"
    path.write_text("[[")
    assert str(path) in run_command(SYNCTREE_EVENTS, path, expected_status=2).stderr
    assert path.read_text() == "[["
