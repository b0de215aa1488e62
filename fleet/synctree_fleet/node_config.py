"""Formats synctreed configurations. The inventory admits no text that TOML would have to escape."""

import ipaddress
import math
import secrets
from typing import Any

from .classes import Classes, Table
from .inventory import Node, can_route_change, index_clients
from .plan import Plan, make_link_key

SA_FILE_NAME = "sa.cfg"
CONFIG_HEADER = "# Written by synctree-fleet, which replaces any edit.\n"
DEFAULT_INTERFACE = "eth0"
# More addresses are merged into prefixes, because a configuration has at most 1 MiB.
MAX_LISTED_ADDRESS_COUNT = 20_000


def format_numbers(table: Table) -> str:
    return "".join([f"{key} = {value!r}\n" for key, value in table.items()])


def format_addresses(nodes: list[Node]) -> str:
    networks = [node.address for node in nodes]
    if len(networks) > MAX_LISTED_ADDRESS_COUNT:
        hosts: list[Any] = list(map(ipaddress.ip_address, networks))
        networks = list(map(str, ipaddress.collapse_addresses(hosts)))
    return "[" + "".join([f'\n  "{network}",' for network in networks]) + "\n]"


def generate_sa_file(classes: Classes) -> str:
    links = classes.document["link"].values()
    return (
        "[security_association]\nspp 0\nseqid_window 0\n"
        f"allow_mutable {any('transparent_clock' in link for link in links):d}\n"
        f"1 SHA256-128 HEX:{secrets.token_hex(32)}\n"
    )


class ConfigFormatter:
    def __init__(self, plan: Plan) -> None:
        self.plan = plan
        self.clients = index_clients(plan.inventory)
        self.model = plan.create_budget_model()
        classes = plan.classes
        self.oscillator_texts = {
            name: format_numbers(classes.get_oscillator_limits(name))
            for name in classes.document["oscillator"]
        }
        self.path_texts = {
            name: format_numbers(classes.get_path_limits(name)) for name in classes.document["link"]
        }
        is_hardware = classes.document["timestamping"] == "hardware"
        self.default_interface = DEFAULT_INTERFACE if is_hardware else ""
        self.timestamping_text = (
            f'timestamping = "{"hardware" if is_hardware else "software"}"\n'
            f"max_timestamp_error_ns = {math.ceil(classes.max_timestamp_error_ns)}\n"
        )

    def format_path_limits(self, node: Node, parent: Node) -> str:
        key = make_link_key(node, parent)
        surveyed_ns = self.plan.state.surveyed_round_trips_ns.get(key)
        is_mutual = node.name in parent.parents
        limits = self.plan.classes.get_path_limits(node.link)
        if "floor_window_s" not in limits or (surveyed_ns is None and not is_mutual):
            return self.path_texts[node.link]
        limits = limits.copy()
        if is_mutual and (window_s := self.plan.classes.document.get("peer_floor_window_s")):
            limits["floor_window_s"] = window_s
        if surveyed_ns is not None:
            limits["min_round_trip_ns"] = self.model.subtract_cooling(surveyed_ns)
            if not can_route_change(node, parent):
                del limits["floor_window_s"]
                if calibration := self.plan.state.calibrations.get(key):
                    limits["delay_asymmetry_ns"], limits["max_asymmetry_ns"] = calibration
        return format_numbers(limits)

    def format_server_table(self, node: Node) -> str:
        clients = self.clients[node.name]
        # The list must not be empty, so a server without clients allows only its own address.
        text = f"\n[server]\nmax_clients = {node.max_clients}\n"
        text += f"allowed_networks = {format_addresses(clients or [node])}\n"
        if relays := [client for client in clients if client.role == "relay"]:
            text += f"relay_networks = {format_addresses(relays)}\n"
        return text

    def format_config(self, node: Node) -> str:
        classes = self.plan.classes
        text = f'{CONFIG_HEADER}role = "{node.role}"\nphase_budget_ns = {classes.phase_budget_ns}\n'
        if node.parents:
            text += f"rate_hz = {classes.get_rate_hz(node.role)}\n"
        text += f'\n[network]\naddress = "{node.address}"\n'
        if interface := node.interface or self.default_interface:
            text += f'interface = "{interface}"\n'
        text += f"{self.timestamping_text}\n[oscillator]\n{self.oscillator_texts[node.oscillator]}"
        for name in node.parents:
            parent = self.plan.inventory[name]
            text += f'\n[[parent]]\nname = "{name}"\naddress = "{parent.address}"\n'
            text += self.format_path_limits(node, parent)
        if node.role == "grandmaster":
            error_ns = classes.get_reference_error_ns(node.oscillator)
            text += f'\n[reference]\nsource = "lease"\nmax_error_ns = {error_ns}\n'
        elif node.gnss_error_ns:
            text += f'\n[reference]\nsource = "pulses"\nmax_error_ns = {node.gnss_error_ns}\n'
        if node.role != "radio":
            text += self.format_server_table(node)
        if classes.document["authentication"]:
            text += f'\n[authentication]\nsa_file = "{SA_FILE_NAME}"\nspp = 0\nactive_key_id = 1\n'
        return f'{text}\n[metrics]\naddress = "{node.address}"\nport = {self.plan.metrics_port}\n'
