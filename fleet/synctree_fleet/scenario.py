"""Formats the lab scenario of a plan: the network as it is once commissioned."""

import json

import tomli_w

from .budget import FIBRE_DELAY_PPM_PER_KELVIN, SURVEY_SLACK_NS
from .classes import CLASS_TABLE_NAMES, Table
from .inventory import Node
from .plan import Plan

MIN_WARMUP_S = 90
WARMUP_PER_HOP_S = 20
MIN_SURVEY_DURATION_S = 100
MEASURED_DURATION_S = 120
CHANGING_ROUTE_SUFFIX = " (route can change)"


def get_link_class_name(node: Node) -> str:
    return node.link + CHANGING_ROUTE_SUFFIX if node.link and node.route_can_change else node.link


def build_link_classes(plan: Plan, links: Table) -> Table:
    """Has the lab commission the links that `commission` does, and keep the same windows."""
    classes = {}
    changing_names = {node.link for node in plan.inventory.values() if node.route_can_change}
    for name, link in links.items():
        is_surveyed = "floor_window_s" in plan.classes.get_path_limits(name)
        classes[name] = link | {"commissioning": "fixed_route" if is_surveyed else "none"}
        if name in changing_names:
            commissioning = "changing_route" if is_surveyed else "none"
            classes[name + CHANGING_ROUTE_SUFFIX] = link | {"commissioning": commissioning}
    return classes


def format_node(node: Node, quoted_class_names: dict[str, str]) -> str:
    text = f'  {{ name = "{node.name}", role = "{node.role}"'
    for key in ("oscillator", "link", "burst_down", "burst_up"):
        if class_name := get_link_class_name(node) if key == "link" else getattr(node, key):
            text += f", {key} = {quoted_class_names[class_name]}"
    if node.parents:
        text += ', parents = ["' + '", "'.join(node.parents) + '"]'
    if node.gnss_error_ns:
        text += f", gnss_error_ns = {node.gnss_error_ns}"
    if node.role != "radio":
        text += f", max_clients = {node.max_clients}"
    return text + " },\n"


def format_scenario(plan: Plan, document: Table, depth: int) -> str:
    """`document` is the plan's classes, with paths that are relative to its directory."""
    link_names = {node.link for node in plan.inventory.values() if node.link}
    windows_s = [plan.classes.get_path_limits(name).get("floor_window_s", 0) for name in link_names]
    settings = {
        "commissioned": any(windows_s),
        "round_trip_slack_ns": SURVEY_SLACK_NS,
        "round_trip_slack_ppm": plan.state.cooling_kelvin * FIBRE_DELAY_PPM_PER_KELVIN,
    } | {key: value for key, value in document.items() if key not in CLASS_TABLE_NAMES}
    hop_s = WARMUP_PER_HOP_S
    if any(windows_s) and not settings["commissioned"]:
        hop_s += max(MIN_SURVEY_DURATION_S, *windows_s)
    settings["warmup_s"] = max(MIN_WARMUP_S, depth * hop_s)
    settings["duration_s"] = settings["warmup_s"] + MEASURED_DURATION_S
    document = document | {"link": build_link_classes(plan, document["link"])}
    tables = {name: document[name] for name in CLASS_TABLE_NAMES if document[name]}
    quoted_names = {
        name: json.dumps(name, ensure_ascii=False) for table in tables.values() for name in table
    }
    nodes = "".join([format_node(node, quoted_names) for node in plan.inventory.values()])
    return f"{tomli_w.dumps(settings)}\nnode = [\n{nodes}]\n\n{tomli_w.dumps(tables)}"
