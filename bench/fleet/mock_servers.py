"""The metrics endpoints of a plan's relays and grandmasters, without daemons.

Each serves every series of a real relay, and the reports of its planned clients. The fleet is
healthy and surveyed until the caller changes it.
"""

import asyncio
import functools
import math
import random
import re
import threading
from collections.abc import Coroutine, Iterable
from typing import Any

from synctree_fleet.classes import Table
from synctree_fleet.inventory import Node
from synctree_fleet.limit_edits import extract_node_limits, extract_path_limits
from synctree_fleet.network_view import NetworkView
from synctree_fleet.plan import Plan
from synctree_fleet.processes import run_forked
from synctree_fleet.report_table import TABLE_HEADER
from synctree_fleet.step import StepSelector

from mock_reports import (
    MockLink,
    encode_clients,
    encode_details,
    encode_row,
    encode_state,
    find_active_index,
)

PROCESS_COUNT = 4
LINE_PATTERN = re.compile(r"^(synctree_\w+)(?:{(.*)})? (\S+)$", re.MULTILINE)
# The mock derives these from the plan. It copies every other series from a real relay.
MODELLED_PATTERN = re.compile(
    "synctree_(state|info|bound_seconds|limits_info|config_info|radio_info|source_(info|limits_info"
    "|round_trip_(to_declare|floor)_seconds|floor_window_seconds))"
)


def format_line(name: str, value: float, /, **labels: object) -> str:
    text = ",".join(f'{key}="{label}"' for key, label in labels.items() if label is not None)
    return f"synctree_{name}{{{text}}} {value}\n"


def draw_survey(node: Node, parent_index: int) -> Table:
    round_trip_ns = 50_000 + (node.line_number * 7919 + parent_index * 104_729) % 400_000
    return {
        "surveyed_ns": round_trip_ns,
        "lowest_ns": round_trip_ns + 81.5,
        "assumed_ns": round_trip_ns,
    }


class MockFleet:
    def __init__(self, plan: Plan, relay_metrics: str = "") -> None:
        """`relay_metrics` is a scrape of a real relay that is locked."""
        self.plan, self.inventory = plan, plan.inventory
        self.selector = StepSelector(NetworkView(plan), starts_migration=True)
        self.clients = self.selector.view.planned_clients
        lines = [
            item
            for item in LINE_PATTERN.findall(relay_metrics)
            if not MODELLED_PATTERN.fullmatch(item[0])
        ]
        self.node_lines = [line for line in lines if not line[0].startswith("synctree_source_")]
        source_lines = [line for line in lines if line[0].startswith("synctree_source_")]
        self.source_lines = list(
            {
                name: (name, re.sub('name="[^"]*"', 'name="%s"', labels), value)
                for name, labels, value in source_lines
            }.values()
        )
        self.failed_names: set[str] = set()
        self.hung_names: set[str] = set()  # Failed servers that accept connections.
        self.shifts_ns: dict[str, float] = {}  # The time error that a server adds.
        self.link_shifts_ns: dict[tuple[str, str], float] = {}  # By client and parent.
        self.report_ages_ms: dict[str, int] = {}
        self.alarm_masks: dict[str, int] = {}
        self.links: dict[str, list[MockLink]] = {}
        self.errors_ns: dict[str, float | None] = {}  # None for a server without time.
        self.states: dict[str, bytes] = {}
        self.details: dict[str, bytes] = {}
        self.client_rows: dict[str, bytes] = {}  # About a site node's third-party radios.
        self.replies: dict[str, dict[bytes, bytes]] = {name: {} for name in self.clients}
        self.listeners: dict[str, asyncio.Server] = {}
        self.loop = asyncio.new_event_loop()

    def encode_detail_rows(self, nodes: list[Node]) -> dict[str, bytes]:
        rows = {}
        for node in nodes:
            config = self.selector.builder.build_config(node)
            surveys = [draw_survey(node, index) for index in range(len(node.parents))]
            sections = encode_details(
                config, self.selector.compute_planned_digest(node, config), surveys
            )
            rows[node.name] = b"".join(encode_row(node.address, 5000, item) for item in sections)
        return rows

    def prepare_details(self) -> None:
        """Call it before `start_servers` if the tables are to have more than the states."""
        nodes = [node for node in self.inventory.values() if node.parents]
        shares = [nodes[index::PROCESS_COUNT] for index in range(PROCESS_COUNT)]
        for rows in run_forked(
            [functools.partial(self.encode_detail_rows, item) for item in shares]
        ):
            self.details |= rows

    def update_node(self, node: Node) -> None:
        """A node's error is the mean of its usable sources', as with equal weights."""
        generator, errors_ns = random.Random(node.line_number), {}
        for name in node.parents:
            if (error_ns := self.errors_ns.get(name)) is not None:
                error_ns += self.link_shifts_ns.get((node.name, name), 0)
                errors_ns[name] = error_ns + generator.uniform(-80, 80)
        mean_ns = sum(errors_ns.values()) / max(1, len(errors_ns))
        has_time = (errors_ns or not node.parents) and node.name not in self.failed_names
        self.errors_ns[node.name] = mean_ns + self.shifts_ns.get(node.name, 0) if has_time else None
        links = self.links[node.name] = []
        for name in node.parents:
            failure = "no_response" if name in self.failed_names else "stale_chain"
            condition = "usable" if name in errors_ns else failure
            offset_ns = errors_ns.get(name, math.nan) - mean_ns
            links.append(MockLink(self.inventory[name].address, condition, offset_ns, 900))
        if links:
            alarm_mask = self.alarm_masks.get(node.name, 0)
            section = encode_state(node.role, self.compute_bound_ns(node), links, alarm_mask)
            age_ms = self.report_ages_ms.get(node.name, generator.randrange(1000))
            self.states[node.name] = encode_row(node.address, age_ms, section)
        if radios := self.selector.builder.third_party_radios.get(node.name):
            sections = encode_clients(
                [(item, self.shifts_ns.get(item.name, random.gauss(0, 50))) for item in radios]
            )
            rows = [encode_row(node.address, 1000, section) for section in sections]
            self.client_rows[node.name] = b"".join(rows)

    def compute_bound_ns(self, node: Node) -> int:
        return round(300 + abs(self.errors_ns[node.name] or 0) + random.uniform(0, 600))

    def format_metrics(self, node: Node) -> str:
        config, links = self.selector.builder.build_config(node), self.links[node.name]
        index = find_active_index(links)
        reason = links[0].condition if links and index is None else None
        parent = None if index is None else node.parents[index]
        limits = {"domain": 44, "port": 319} | config["network"] | extract_node_limits(config)
        text = format_line("state", 2 if reason else 1)
        text += format_line("info", 1, role=node.role, parent=parent, reason=reason)
        text += format_line("bound_seconds", self.compute_bound_ns(node) * 1e-9)
        text += format_line("limits_info", 1, **limits)
        text += format_line(
            "config_info", 1, **self.selector.compute_planned_digest(node, config)._asdict()
        )
        text += "".join(f"{name}{{{labels}}} {value}\n" for name, labels, value in self.node_lines)
        path_limits = extract_path_limits(config)
        for index, (name, link) in enumerate(zip(node.parents, links)):
            survey, limits = draw_survey(node, index), path_limits[link.address]
            endpoint = f"{link.address}:319"
            text += format_line(
                "source_info", 1, name=name, address=endpoint, condition=link.condition
            )
            text += format_line("source_limits_info", 1, name=name, **limits)
            text += format_line(
                "source_round_trip_floor_seconds", survey["lowest_ns"] * 1e-9, name=name
            )
            if window_s := limits.get("floor_window_s"):
                text += format_line("source_floor_window_seconds", window_s, name=name)
                text += format_line(
                    "source_round_trip_to_declare_seconds", survey["surveyed_ns"] * 1e-9, name=name
                )
            text += "".join(
                f"{item[0]}{{{item[1] % name}}} {item[2]}\n" for item in self.source_lines
            )
        return text

    def build_body(self, name: str, path: bytes) -> bytes:
        if path == b"/metrics":
            return self.format_metrics(self.inventory[name]).encode()
        details = self.details if path.endswith(b"?details") else self.client_rows
        names = [node.name for node in self.clients[name] if node.name not in self.failed_names]
        return TABLE_HEADER + b"".join(
            [self.states[item] + details.get(item, b"") for item in names]
        )

    def build_reply(self, name: str, request: bytes) -> bytes | None:
        if name in self.hung_names:
            return None
        if (path := request.split()[1]) not in self.replies[name]:
            body = self.build_body(name, path)
            header = b"HTTP/1.1 200 OK\r\nContent-Length: %d\r\nConnection: close\r\n\r\n"
            self.replies[name][path] = header % len(body) + body
        return self.replies[name][path]

    async def apply_changes(self, names: Iterable[str]) -> None:
        fleet = self

        class Responder(asyncio.Protocol):
            def __init__(self, name: str) -> None:
                self.name = name

            def connection_made(self, transport: Any) -> None:
                self.transport = transport

            def data_received(self, data: bytes) -> None:
                if reply := fleet.build_reply(self.name, data):
                    self.transport.write(reply)
                    self.transport.close()

        # The inventory must list each node after its parents.
        pending_names = set(names)
        for node in self.inventory.values():
            if node.name in pending_names:
                old_error_ns = self.errors_ns.get(node.name)
                self.update_node(node)
                for name in self.replies.keys() & {node.name, *node.parents}:
                    self.replies[name].clear()
                error_ns = self.errors_ns[node.name]
                if error_ns is None or old_error_ns is None or abs(error_ns - old_error_ns) > 200:
                    pending_names.update(client.name for client in self.clients.get(node.name, ()))
        for name in self.clients:
            if name in self.failed_names - self.hung_names:
                if listener := self.listeners.pop(name, None):
                    listener.close()
            elif name not in self.listeners:
                endpoint = self.plan.get_metrics_endpoint(self.inventory[name])
                factory = functools.partial(Responder, name)
                self.listeners[name] = await self.loop.create_server(factory, *endpoint)

    def run_coroutine(self, coroutine: Coroutine[Any, Any, None]) -> None:
        asyncio.run_coroutine_threadsafe(coroutine, self.loop).result()

    def start_servers(self) -> None:
        threading.Thread(target=self.loop.run_forever, daemon=True).start()
        self.update_nodes(self.inventory)

    def update_nodes(self, names: Iterable[str]) -> None:
        """Call it after a change of the members that concerns the nodes `names`."""
        self.run_coroutine(self.apply_changes(names))

    def stop_servers(self) -> None:
        self.failed_names, self.hung_names = set(self.clients), set()
        self.update_nodes(())
        self.loop.call_soon_threadsafe(self.loop.stop)
