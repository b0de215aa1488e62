"""Builds synctreed configurations from the plan and its settings."""

import functools
import ipaddress
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from .classes import DEFAULT_MAX_STEERING_PPB, Table
from .config_digest import EDIT_TIME_KEY, load_with_daemon
from .config_text import format_config
from .declarations import Declarations
from .files import InputError
from .inventory import Node, index_clients
from .plan import Plan
from .settings import merge_tables
from .third_party_config import (
    add_third_party_radios,
    build_grandmaster_keys,
    index_third_party_radios,
)

SA_FILE_NAME = "sa.cfg"
MAX_CONFIG_SIZE = 1 << 20  # The limit of synctreed.
# More addresses are merged into prefixes, to stay within MAX_CONFIG_SIZE.
MAX_LISTED_ADDRESS_COUNT = 20_000
MAX_NEIGHBOR_NAME_SIZE = 63
DEFAULT_LOCAL_PRIORITY = 128


def list_networks(addresses: list[str]) -> list[str]:
    networks = list(dict.fromkeys(addresses))
    if len(networks) > MAX_LISTED_ADDRESS_COUNT:
        hosts: list[Any] = list(map(ipaddress.ip_address, networks))
        networks = list(map(str, ipaddress.collapse_addresses(hosts)))
    return networks


def set_edit_time(config: Table, edit_time_ms: int) -> Table:
    return config | {EDIT_TIME_KEY: edit_time_ms} if edit_time_ms else config


class ConfigBuilder:
    def __init__(self, plan: Plan) -> None:
        self.plan = plan
        self.declarations = Declarations(plan)

    @functools.cached_property
    def clients(self) -> dict[str, list[Node]]:
        return index_clients(self.plan.all_nodes)

    @functools.cached_property
    def third_party_radios(self) -> dict[str, list[Node]]:
        return index_third_party_radios(self.plan)

    @functools.cached_property
    def ethernet_grandmaster_names(self) -> set[str]:
        return {name for name, node in self.plan.inventory.items() if node.client_interface}

    def build_parent_table(self, node: Node, parent: Node, path_limits: Table) -> Table:
        table: Table = {"name": parent.name, "address": parent.address, **path_limits}
        if not parent.client_interface and (port := parent.settings.get_value("network", "port")):
            table["port"] = port
        # A daemon lists its ports after its other parents, so their order cannot rank them.
        if not self.ethernet_grandmaster_names.isdisjoint(node.parents):
            table["local_priority"] = DEFAULT_LOCAL_PRIORITY + node.parents.index(parent.name)
        if not node.settings.is_empty:
            table |= node.settings.get_parent_table(node.get_link(parent), parent.name)
        if parent.third_party:
            table = merge_tables(build_grandmaster_keys(self.plan.classes, parent), table)
        return table

    def build_neighbor_table(self, name: str) -> Table:
        neighbor = self.plan.inventory[name]
        table: Table = {"name": name} if len(name) <= MAX_NEIGHBOR_NAME_SIZE else {}
        table["address"] = neighbor.address
        if port := neighbor.settings.get_value("network", "port"):
            table["port"] = port
        return table

    def build_server_table(self, node: Node, extra_clients: dict[str, str]) -> Table:
        """`extra_clients` has the role of each further address to allow."""
        clients = [client for client in self.clients[node.name] if not client.parent_interface]
        roles = {client.address: client.role for client in clients} | extra_clients
        settings = node.settings.table.get("server", {})
        # The list must not be empty, so a server without clients allows only its own address.
        networks = list_networks(list(roles)) + settings.get("allowed_networks", [])
        table = settings | {"max_clients": node.max_clients}
        table["allowed_networks"] = networks or [node.address]
        networks = list_networks([address for address, role in roles.items() if role == "relay"])
        if networks := networks + settings.get("relay_networks", []):
            table["relay_networks"] = networks
        return table

    def build_config(
        self,
        node: Node,
        parent_tables: Sequence[Table] | None = None,
        extra_clients: dict[str, str] | None = None,
    ) -> Table:
        """Returns the planned configuration, without its edit time, unless an argument differs."""
        classes, declarations = self.plan.classes, self.declarations
        if parent_tables is None:
            parent_tables = [
                self.build_parent_table(node, parent, declarations.get_path_limits(node, parent))
                for parent in map(self.plan.inventory.__getitem__, node.parents)
            ]
        config: Table = {"role": node.role, "phase_budget_ns": classes.phase_budget_ns}
        if node.parents:
            config["rate_hz"] = classes.get_rate_hz(node)
        config["network"] = {"address": node.address, **declarations.get_network_limits(node)}
        config["oscillator"] = classes.get_oscillator_limits(node)
        if node.parents:
            config["parent"] = list(parent_tables)
        if names := self.plan.neighbor_names.get(node.name):
            config["neighbor"] = list(map(self.build_neighbor_table, names))
        if node.role == "grandmaster":
            error_ns = classes.get_reference_error_ns(node)
            config["reference"] = {"source": "lease", "max_error_ns": error_ns}
            if (steering_ppb := classes.get_max_steering_ppb(node)) != DEFAULT_MAX_STEERING_PPB:
                config["reference"]["max_steering_ppb"] = steering_ppb
            if holdover_ns := classes.get_declared_limit(
                node, "reference", "healthy_holdover_ns", 0
            ):
                config["reference"]["healthy_holdover_ns"] = holdover_ns
        elif node.gnss_error_ns:
            config["reference"] = {"source": "pulses", "max_error_ns": node.gnss_error_ns}
        if node.role != "radio":
            config["server"] = self.build_server_table(node, extra_clients or {})
        if classes.document["authentication"]:
            key_id = self.plan.state.active_key_id
            config["authentication"] = {"sa_file": SA_FILE_NAME, "spp": 0, "active_key_id": key_id}
        config["metrics"] = {"address": node.management_address, "port": self.plan.metrics_port}
        if node.settings.table:
            # `config` already has the settings that a column overrides or that the plan extends.
            kept = {key: config[key] for key in ("network", "server") if key in config}
            if node.gnss_error_ns:
                kept["reference"] = {"max_error_ns": node.gnss_error_ns}
            config = merge_tables(merge_tables(config, node.settings.table), kept)
        if radios := self.third_party_radios.get(node.name):
            add_third_party_radios(config, classes, node, radios)
        if not config["network"]["interface"]:
            del config["network"]["interface"]
        return config

    def format_node_config(self, node: Node, config: Table) -> str:
        if len(text := format_config(config)) > MAX_CONFIG_SIZE:
            raise InputError(
                f"the addresses of the {len(self.clients.get(node.name, ())):,} clients of "
                f"{node.name} (line {node.line_number}) make its configuration {len(text):,} bytes "
                f"long, and synctreed reads at most {MAX_CONFIG_SIZE:,}; give some of them other "
                "parents"
            )
        return text

    def select_third_party_peers(self) -> dict[object, Node]:
        """Returns a daemon for each combination of third parties' settings."""
        peers: dict[object, Node] = {}
        for name, node in self.plan.inventory.items():
            others = self.clients[name] if node.third_party else ()
            peers |= {(node.settings, other.settings): other for other in others}
            if radios := self.third_party_radios.get(name):
                key = node.settings, frozenset(radio.settings for radio in radios)
                # The one with the most radios is the first to exceed a limit.
                if key not in peers or len(radios) > len(self.third_party_radios[peers[key].name]):
                    peers[key] = node
        return peers

    def validate_settings(self, candidates: list[Node], key_text: str) -> None:
        """Has synctreed's parser load one configuration for each combination of settings."""

        def validate_node(node: Node) -> None:
            try:
                load_with_daemon(self.build_config(node), key_text)
            except ValueError as error:
                raise InputError(
                    f"the settings of {node.name} (line {node.line_number}) are invalid: {error}"
                ) from None

        nodes: dict[object, Node] = {
            (node.settings, node.interface, bool(node.gnss_error_ns), ":" in node.address): node
            for node in reversed(candidates)
            if not node.settings.is_empty and not node.third_party
        }
        nodes |= self.select_third_party_peers()
        with ThreadPoolExecutor() as executor:
            list(executor.map(validate_node, reversed(nodes.values())))
