"""Keeps the subscriptions in a file, and posts each change to their endpoints."""

import contextlib
import http.client
import json
import os
import threading
import time
import urllib.parse
from pathlib import Path

from .clock_state import ClockState, Values
from .events import create_event, split_address

POST_TIMEOUT_S = 2
RETRY_INTERVAL_S = 1
DELIVERY_ERRORS = (OSError, http.client.HTTPException)


class Subscription:
    """Has a thread of its own, so that a slow endpoint delays no other."""

    def __init__(self, members: dict[str, str], host_address: str, clock: ClockState) -> None:
        """`host_address` is the checked address of the endpoint's host."""
        self.members, self.host_address, self.clock = members, host_address, clock
        self.prefix, self.resources = split_address(members["ResourceAddress"])
        self.url = urllib.parse.urlsplit(members["EndpointUri"])
        self.delivered_values: Values = {}
        self.is_deleted = False

    def list_changes(self) -> list[tuple[str, str]]:
        values = self.clock.values
        changes = [(name, values[name]) for name in self.resources]
        return [
            (name, value) for name, value in changes if self.delivered_values.get(name) != value
        ]

    def post_changes(self) -> None:
        """Raises one of DELIVERY_ERRORS. A later call then posts the value of that time."""
        target = urllib.parse.urlunsplit(("", "", self.url.path or "/", self.url.query, ""))
        headers = {"Host": self.url.netloc, "Content-Type": "application/json"}
        for name, value in self.list_changes():
            # An endpoint that does not reply may still have received the event.
            self.delivered_values.pop(name, None)
            port = self.url.port or http.client.HTTP_PORT
            connection = http.client.HTTPConnection(self.host_address, port, POST_TIMEOUT_S)
            with contextlib.closing(connection):
                event = json.dumps(create_event(self.prefix, name, value))
                connection.request("POST", target, event, headers)
                if not 200 <= (status := connection.getresponse().status) < 300:
                    raise http.client.HTTPException(f"it answered with status {status}")
            self.delivered_values[name] = value

    def run_delivery(self) -> None:
        while True:
            with self.clock.condition:
                self.clock.condition.wait_for(lambda: self.is_deleted or self.list_changes())
            if self.is_deleted:
                return
            try:
                self.post_changes()
            except DELIVERY_ERRORS:
                time.sleep(RETRY_INTERVAL_S)

    def start_delivery(self) -> None:
        threading.Thread(target=self.run_delivery, daemon=True).start()

    def stop_delivery(self) -> None:
        with self.clock.condition:
            self.is_deleted = True
            self.clock.condition.notify_all()


class SubscriptionStore:
    """A caller holds `lock` from its check of `subscriptions` to its change."""

    def __init__(self, path: Path, clock: ClockState) -> None:
        self.path, self.lock = path, threading.Lock()
        self.subscriptions: dict[str, Subscription] = {}
        records = json.loads(path.read_text()) if path.exists() else []
        self.replace_subscriptions(
            [Subscription(members, host, clock) for members, host in records]
        )

    def replace_subscriptions(self, subscriptions: list[Subscription]) -> None:
        """Changes nothing if the file cannot be written."""
        staged_path = self.path.with_name(self.path.name + ".new")
        with staged_path.open("w") as file:
            json.dump([[item.members, item.host_address] for item in subscriptions], file)
            file.flush()
            os.fsync(file.fileno())
        staged_path.replace(self.path)
        previous = set(self.subscriptions.values())
        self.subscriptions = {item.members["SubscriptionId"]: item for item in subscriptions}
        for item in previous.difference(subscriptions):
            item.stop_delivery()
        for item in set(subscriptions) - previous:
            item.start_delivery()
