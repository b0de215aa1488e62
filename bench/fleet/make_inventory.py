"""Prints the inventory of a scenario.

Usage: make_inventory.py SCENARIO [RADIO_SCALE]
"""

import ipaddress
import math
import sys
import tomllib
from pathlib import Path

FIRST_ADDRESS = ipaddress.ip_address("127.200.0.1")


def format_inventory(scenario_path: Path, radio_scale: float = 1) -> str:
    keys = ["role", "oscillator", "link", "burst_down", "burst_up"]
    lines = [",".join(["name", "address", "parents", *keys])]
    for node in tomllib.loads(scenario_path.read_text())["node"]:
        names = [node["name"]]
        if "count" in node:
            count = math.ceil(node["count"] * radio_scale)
            names = [f"{node['name']}-{index}" for index in range(count)]
        cells = [" ".join(node.get("parents", [])), *(node.get(key, "") for key in keys)]
        for name in names:
            lines.append(",".join([name, str(FIRST_ADDRESS + len(lines)), *cells]))
    return "\n".join(lines) + "\n"


if __name__ == "__main__":
    print(format_inventory(Path(sys.argv[1]), *map(float, sys.argv[2:])), end="")
