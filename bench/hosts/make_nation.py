#!/usr/bin/python3
"""Prints scenarios/nation.toml: ten times the relays and radios of carrier.toml, in one network."""

import json
import random
import tomllib
from collections import Counter
from pathlib import Path

SCALE = 10
REGIONS = "abc"
CARRIER_PATH = Path(__file__).resolve().parents[2] / "scenarios/carrier.toml"
HEADER = """\
# 300,000 unevenly spread radios below 4,000 relays: a cold start, the death of a grandmaster, and a
# power cut of one of three regions. bench/hosts/make_nation.py prints this file.
extends = "carrier.toml"
duration_s = 360
warmup_s = 120

event = [
  { at_s = 150, action = "crash", nodes = ["gm-a"] },
  { at_s = 210, action = "crash", nodes = ["*-c-*"], duration_s = 20, power_cycle = true },
]

node = [
  { name = "gm-a", role = "grandmaster", oscillator = "reference-a" },
  { name = "gm-b", role = "grandmaster", oscillator = "reference-b" },"""


def list_level_names(depth: int, size: int) -> list[str]:
    return [f"{REGIONS[len(REGIONS) * index // size]}-{depth}-{index}" for index in range(size)]


def print_node(keys: dict[str, object]) -> None:
    print("  {", ", ".join(f"{key} = {json.dumps(value)}" for key, value in keys.items()), "},")


def main() -> None:
    nodes = tomllib.loads(CARRIER_PATH.read_text())["node"]
    relays = [node for node in nodes if node["role"] == "relay"]
    level_sizes = Counter(int(relay["name"].split("-")[1]) for relay in relays)
    levels = [list_level_names(depth, SCALE * size) for depth, size in sorted(level_sizes.items())]
    radio_counts = [node["count"] for node in nodes if node["role"] == "radio"] * SCALE
    generator = random.Random(1)
    generator.shuffle(radio_counts)

    print(HEADER)
    for depth, level in enumerate(levels, 1):
        models = [relay for relay in relays if relay["name"].startswith(f"relay-{depth}-")]
        for index, name in enumerate(level):
            parents = ["gm-a", "gm-b"]
            if depth > 1:
                # The standby is in the next region.
                upper = levels[depth - 2]
                first = index * len(upper) // len(level)
                second = (first + len(upper) // len(REGIONS)) % len(upper)
                parents = [f"relay-{upper[first]}", f"relay-{upper[second]}"]
            parents.append(f"relay-{level[index ^ 1]}")
            print_node(generator.choice(models) | {"name": f"relay-{name}", "parents": parents})
    for level in levels:
        for index, name in enumerate(level):
            offsets = (0, 2, len(level) // 2)
            parents = [f"relay-{level[(index + offset) % len(level)]}" for offset in offsets]
            keys = {"name": f"radio-{name}", "role": "radio", "oscillator": "tcxo"}
            print_node({**keys, "link": "access", "parents": parents, "count": radio_counts.pop()})
    print("]")


if __name__ == "__main__":
    main()
