"""A plan lists each G.8275.1 client port as a parent, and a daemon's file lists it as a port."""

from .addresses import ETHERNET_PREFIX
from .classes import Table


def convert_parents_to_ports(config: Table) -> Table:
    """Returns `config` as the daemon reads it."""
    parents = config.get("parent", ())
    if not (sources := [item for item in parents if item["address"].startswith(ETHERNET_PREFIX)]):
        return config
    ports = [
        {key: table[key] for key in table if key != "address"} | {"role": "client"}
        for table in sources
    ]
    result = config | {"ethernet_port": [*config.get("ethernet_port", ()), *ports]}
    result["parent"] = [table for table in parents if table not in sources]
    if not result["parent"]:
        del result["parent"]
    return result


def convert_ports_to_parents(config: Table) -> Table:
    """The inverse of `convert_parents_to_ports`, except for the order of the parents."""
    ports = config.get("ethernet_port", ())
    if not (sources := [table for table in ports if table["role"] == "client"]):
        return config
    parents = [table | {"address": ETHERNET_PREFIX + table["name"]} for table in sources]
    return config | {
        "parent": [*config.get("parent", ()), *parents],
        "ethernet_port": [table for table in ports if table not in sources],
    }
