"""The parts of a daemon's configuration that concern its third-party parents and clients."""

from collections import defaultdict

from .addresses import ETHERNET_PREFIX
from .classes import Classes, Table
from .inventory import Node
from .plan import Plan

PROBE_LIMITS = ("max_asymmetry_ns", "min_round_trip_ns", "max_correction_error_ppm")


def index_third_party_radios(plan: Plan) -> dict[str, list[Node]]:
    """Returns the third-party radios by the name of each parent."""
    radios = defaultdict(list)
    for node in plan.third_party_radios.values():
        for name in node.parents:
            radios[name].append(node)
    return dict(radios)


def build_grandmaster_keys(classes: Classes, grandmaster: Node) -> Table:
    """Returns the keys of a `[[parent]]` that declare the third party `grandmaster`."""
    settings = grandmaster.settings.third_party
    declared = classes.get_oscillator_limits(grandmaster) | {
        "max_error_ns": classes.get_reference_error_ns(grandmaster),
        "max_steering_ppb": classes.get_max_steering_ppb(grandmaster),
        "no_synctree_ancestor": True,  # Its row has no parents.
    }
    declared |= {
        key: settings[key] for key in ("timescale", "holdover_budget_ns") if key in settings
    }
    table: Table = {"third_party": declared}
    if interface := grandmaster.client_interface:
        table |= {"interface": interface} | settings.get("ethernet_port", {})
    if classes.document["authentication"]:
        table["authentication"] = settings["authentication"]
    return table


def get_keys(radio: Node) -> Table | bool:
    return radio.settings.third_party.get("authentication", False)


def add_unicast_keys(config: Table, radios: list[Node]) -> None:
    tables: dict[str, Table] = {}
    for radio in radios:
        table: Table = {"clients": [], "authentication": get_keys(radio)}
        tables.setdefault(repr(get_keys(radio)), table)["clients"].append(radio.address)
    networks = [*config["authentication"].get("network", ()), *tables.values()]
    config["authentication"] = config["authentication"] | {"network": networks}


def add_ethernet_ports(config: Table, radios: list[Node]) -> None:
    """A port that the settings define stays as it is."""
    ports = list(config.get("ethernet_port", ()))
    for radio in radios:
        if not any(port.get("interface") == radio.parent_interface for port in ports):
            ports.append({"interface": radio.parent_interface, "role": "server"})
            ports[-1] |= radio.settings.third_party.get("ethernet_port", {})
            if keys := get_keys(radio):
                ports[-1]["authentication"] = keys
    config["ethernet_port"] = ports


def build_monitor_tables(classes: Classes, parent: Node, radios: list[Node]) -> list[Table]:
    tables: dict[object, Table] = {}
    for radio in radios:
        key = radio.parent_interface, radio.get_link(parent), radio.settings
        if key not in tables:
            limits, settings = classes.get_path_limits(key[1]), radio.settings.third_party
            table = tables[key] = {name: limits[name] for name in PROBE_LIMITS if name in limits}
            table |= {name: settings[name] for name in ("timescale", "probe") if name in settings}
            if radio.parent_interface:
                table["interface"] = radio.parent_interface
            elif port := radio.settings.get_value("network", "port"):
                table["port"] = port
        tables[key].setdefault("clients", []).append(radio.address)
    return list(tables.values())


def add_third_party_radios(
    config: Table, classes: Classes, parent: Node, radios: list[Node]
) -> None:
    """Replaces members of `config`, and changes none of its tables."""
    config["monitor"] = [*config.get("monitor", ()), *build_monitor_tables(classes, parent, radios)]
    unicast_radios = [radio for radio in radios if not radio.parent_interface]
    if unicast_radios and "authentication" in config:
        add_unicast_keys(config, unicast_radios)
    if len(unicast_radios) < len(radios):
        add_ethernet_ports(config, [radio for radio in radios if radio.parent_interface])


def remove_third_party_radios(config: Table) -> None:
    """Removes the keys for such clients that release 0.7.0 rejects."""
    config.pop("monitor", None)
    config.pop("ethernet_port", None)
    if "network" in config.get("authentication", ()):
        config["authentication"] = config["authentication"].copy()
        del config["authentication"]["network"]


def list_parents_requiring_upgrade(config: Table) -> list[str]:
    """Returns the names of the parents that need a key which release 0.7.0 rejects."""
    return [
        table["name"]
        for table in config.get("parent", ())
        if table["address"].startswith(ETHERNET_PREFIX)
        or "authentication" in table
        or "timescale" in table.get("third_party", ())
    ]
