"""Formats synctreed configurations. The inventory admits no text that TOML would have to escape."""

import ipaddress
from collections.abc import Sequence
from typing import Any

import tomli_w

from .classes import DEFAULT_MAX_STEERING_PPB, Table
from .declarations import Declarations
from .files import InputError
from .inventory import Node, index_clients
from .plan import Plan

SA_FILE_NAME = "sa.cfg"
CONFIG_HEADER = "# Written by synctree-fleet, which replaces any edit.\n"
MAX_CONFIG_SIZE = 1 << 20  # The limit of synctreed.
# More addresses are merged into prefixes, to stay within MAX_CONFIG_SIZE.
MAX_LISTED_ADDRESS_COUNT = 20_000


def format_numbers(table: Table) -> str:
    return "".join([f"{key} = {value!r}\n" for key, value in table.items()])


def format_addresses(nodes: list[Node]) -> str:
    networks = list(dict.fromkeys(node.address for node in nodes))
    if len(networks) > MAX_LISTED_ADDRESS_COUNT:
        hosts: list[Any] = list(map(ipaddress.ip_address, networks))
        networks = list(map(str, ipaddress.collapse_addresses(hosts)))
    return "[" + "".join([f'\n  "{network}",' for network in networks]) + "\n]"


class ConfigFormatter:
    def __init__(self, plan: Plan) -> None:
        self.plan = plan
        self.clients = index_clients(plan.inventory)
        self.declarations = Declarations(plan)
        classes = plan.classes
        self.oscillator_texts = {
            name: format_numbers(classes.get_oscillator_limits(name))
            for name in classes.document["oscillator"]
        }

    def format_server_table(self, node: Node, clients: list[Node]) -> str:
        # The list must not be empty, so a server without clients allows only its own address.
        text = f"\n[server]\nmax_clients = {node.max_clients}\n"
        text += f"allowed_networks = {format_addresses(clients or [node])}\n"
        if relays := [client for client in clients if client.role == "relay"]:
            text += f"relay_networks = {format_addresses(relays)}\n"
        return text

    def format_config(
        self,
        node: Node,
        path_limits: dict[str, Table],
        extra_clients: Sequence[Node] = (),
        network_limits: Table | None = None,
    ) -> str:
        """`path_limits` has the table of each parent, by name.

        `network_limits` replaces the planned interface, timestamping and max_timestamp_error_ns.
        """
        classes = self.plan.classes
        network = network_limits or self.declarations.get_network_limits(node)
        text = f'{CONFIG_HEADER}role = "{node.role}"\nphase_budget_ns = {classes.phase_budget_ns}\n'
        if node.parents:
            text += f"rate_hz = {classes.get_rate_hz(node.role)}\n"
        text += f'\n[network]\naddress = "{node.address}"\n'
        if interface := network["interface"]:
            # An adopted interface is a label of the metrics, so it can have any character.
            text += tomli_w.dumps({"interface": interface})
        text += f'timestamping = "{network["timestamping"]}"\n'
        text += f"max_timestamp_error_ns = {network['max_timestamp_error_ns']}\n"
        text += f"\n[oscillator]\n{self.oscillator_texts[node.oscillator]}"
        for name in node.parents:
            parent = self.plan.inventory[name]
            text += f'\n[[parent]]\nname = "{name}"\naddress = "{parent.address}"\n'
            text += format_numbers(path_limits[name])
        if node.role == "grandmaster":
            error_ns = classes.get_reference_error_ns(node.oscillator)
            text += f'\n[reference]\nsource = "lease"\nmax_error_ns = {error_ns}\n'
            steering_ppb = classes.get_max_steering_ppb(node.oscillator)
            if steering_ppb != DEFAULT_MAX_STEERING_PPB:
                text += format_numbers({"max_steering_ppb": steering_ppb})
        elif node.gnss_error_ns:
            text += f'\n[reference]\nsource = "pulses"\nmax_error_ns = {node.gnss_error_ns}\n'
        if node.role != "radio":
            text += self.format_server_table(node, [*self.clients[node.name], *extra_clients])
        if classes.document["authentication"]:
            text += f'\n[authentication]\nsa_file = "{SA_FILE_NAME}"\nspp = 0\n'
            text += f"active_key_id = {self.plan.state.active_key_id}\n"
        text += f'\n[metrics]\naddress = "{node.address}"\nport = {self.plan.metrics_port}\n'
        if len(text) > MAX_CONFIG_SIZE:
            raise InputError(
                f"the addresses of the {len(self.clients[node.name]):,} clients of {node.name} "
                f"(line {node.line_number}) make its configuration {len(text):,} bytes long, and "
                f"synctreed reads at most {MAX_CONFIG_SIZE:,}; give some of them other parents"
            )
        return text
