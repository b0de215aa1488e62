"""Formats the lab scenario of a plan: the network as it is once commissioned."""

import json

import tomli_w

from .budget import FIBRE_DELAY_PPM_PER_KELVIN
from .classes import CLASS_TABLE_NAMES, FLEET_SWITCH_NAMES, Table
from .inventory import Node
from .plan import Plan
from .third_party_config import index_third_party_radios

# Measured by `./run bench fleet slack`. The prediction assumes more.
MEDIAN_SURVEY_SLACK_NS = 81
MIN_WARMUP_S = 90
WARMUP_PER_HOP_S = 20
MIN_SURVEY_DURATION_S = 100
MEASURED_DURATION_S = 120
CHANGING_ROUTE_SUFFIX = " (route can change)"
CAPPED_SURVEY_SUFFIX = " (capped survey)"


def get_link_class_name(node: Node, link: str, is_capped: bool = False) -> str:
    if is_capped:
        return link + CAPPED_SURVEY_SUFFIX
    if node.max_round_trip_change_ns:
        return f"{link} (stable within {node.max_round_trip_change_ns} ns)"
    return link + CHANGING_ROUTE_SUFFIX if node.route_can_change else link


def build_link_classes(plan: Plan, links: Table, capped_names: set[str]) -> Table:
    """Has the lab commission the links that `commission` does, and keep the same windows."""
    classes = {}
    for name, link in links.items():
        is_surveyed = "floor_window_s" in plan.classes.get_path_limits(name)
        classes[name] = link | {"commissioning": "fixed_route" if is_surveyed else "none"}
    for name in sorted({link for name in capped_names for link in plan.inventory[name].links}):
        mode = "none" if classes[name]["commissioning"] == "none" else "capped_survey"
        classes[name + CAPPED_SURVEY_SUFFIX] = classes[name] | {"commissioning": mode}
    for node in plan.inventory.values():
        for name in node.links if node.route_can_change or node.max_round_trip_change_ns else ():
            link, declared = classes[name].copy(), plan.classes.get_path_limits(name).copy()
            declared.pop("max_round_trip_change_ns", None)
            if node.max_round_trip_change_ns:
                declared["max_round_trip_change_ns"] = node.max_round_trip_change_ns
            elif link["commissioning"] != "none":
                link["commissioning"] = "changing_route"
            classes[get_link_class_name(node, name)] = link | {"declared": declared}
    return classes


def format_third_party_keys(
    plan: Plan, node: Node, radios: list[Node], quoted_class_names: dict[str, str]
) -> str:
    """The lab has one radio on each port, none on unicast, and no keys for a third party."""
    if node.third_party:
        return "" if plan.classes.document["authentication"] else ", third_party = true"
    if not (ports := {radio.parent_interface: radio for radio in radios if radio.parent_interface}):
        return ""
    radio = next(iter(ports.values()))
    oscillator, link = map(
        quoted_class_names.get, (radio.oscillator or node.oscillator, radio.links[0])
    )
    return f", vendor_radios = {{ count = {len(ports)}, oscillator = {oscillator}, link = {link} }}"


def format_node(
    node: Node, quoted_class_names: dict[str, str], is_capped: bool, further_keys: str
) -> str:
    text = f'  {{ name = "{node.name}", role = "{node.role}"'
    text += f", oscillator = {quoted_class_names[node.oscillator]}"
    if names := [
        quoted_class_names[get_link_class_name(node, link, is_capped)] for link in node.links
    ]:
        text += f", link = {names[0]}" if len(set(names)) == 1 else f", link = [{', '.join(names)}]"
    for key, class_name in (("burst_down", node.burst_down), ("burst_up", node.burst_up)):
        if class_name:
            text += f", {key} = {quoted_class_names[class_name]}"
    if node.parents:
        text += ', parents = ["' + '", "'.join(node.parents) + '"]'
    if node.gnss_error_ns:
        text += f", gnss_error_ns = {node.gnss_error_ns}"
    if node.role != "radio":
        text += f", max_clients = {node.max_clients}"
    return text + further_keys + " },\n"


def format_scenario(plan: Plan, document: Table, depth: int, capped_names: set[str]) -> str:
    """`document` is the plan's classes, with paths that are relative to its directory."""
    link_names = {link for node in plan.inventory.values() for link in node.links}
    windows_s = [plan.classes.get_path_limits(name).get("floor_window_s", 0) for name in link_names]
    settings = {
        "commissioned": any(windows_s),
        "round_trip_slack_ns": MEDIAN_SURVEY_SLACK_NS,
        "round_trip_slack_ppm": plan.state.cooling_kelvin * FIBRE_DELAY_PPM_PER_KELVIN,
    } | {
        key: value
        for key, value in document.items()
        if key not in (*CLASS_TABLE_NAMES, "settings", *FLEET_SWITCH_NAMES)
    }
    hop_s = WARMUP_PER_HOP_S
    if any(windows_s) and not settings["commissioned"]:
        hop_s += max(MIN_SURVEY_DURATION_S, *windows_s)
    settings["warmup_s"] = max(MIN_WARMUP_S, depth * hop_s)
    settings["duration_s"] = settings["warmup_s"] + MEASURED_DURATION_S
    document = document | {"link": build_link_classes(plan, document["link"], capped_names)}
    tables = {name: document[name] for name in CLASS_TABLE_NAMES if document[name]}
    quoted_names = {
        name: json.dumps(name, ensure_ascii=False) for table in tables.values() for name in table
    }
    radios = index_third_party_radios(plan)
    further_keys = {
        name: format_third_party_keys(plan, node, radios.get(name, []), quoted_names)
        for name, node in plan.inventory.items()
        if node.third_party or name in radios
    }
    nodes = "".join(
        [
            format_node(
                node, quoted_names, node.name in capped_names, further_keys.get(node.name, "")
            )
            for node in plan.inventory.values()
        ]
    )
    return f"{tomli_w.dumps(settings)}\nnode = [\n{nodes}]\n\n{tomli_w.dumps(tables)}"
