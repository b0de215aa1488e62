"""Generates a lab scenario of eight hops with the default budget of 5 µs, SyncE and random faults.

The testbed has software timestamps, so only the lab's device can show that budget and SyncE.
"""

import json
import random
from pathlib import Path
from typing import Any

DEPTH = 8
FIRST_FAULT_S, LAST_FAULT_S, DURATION_S = 70, 280, 340
DEMO_PATH = Path(__file__).resolve().parents[3] / "scenarios/demo.toml"
SYNCE_CLASS = """[oscillator.synce]
constant_offset_ppb = 0.01
[oscillator.synce.declared]
max_offset_ppb = 0.01
max_drift_ppb_per_s = 0
max_wander_ppb = 0.04
max_detection_s = 5
"""

Table = dict[str, Any]


def generate_nodes(generator: random.Random) -> list[Table]:
    nodes: list[Table] = [
        {"name": f"gm-{side}", "role": "grandmaster", "oscillator": f"reference-{side}"}
        for side in "ab"
    ]
    for depth in range(1, DEPTH + 1):
        above = [f"relay-{depth - 1}-{side}" if depth > 1 else f"gm-{side}" for side in "ab"]
        level = [f"relay-{depth}-{side}" for side in "ab"]
        for name, sibling in zip(level, level[::-1]):
            burst = {generator.choice(("burst_down", "burst_up")): "cross"}
            relay = {"name": name, "role": "relay", "oscillator": "ocxo", "link": "fibre"}
            nodes.append(relay | burst | {"parents": [*generator.sample(above, 2), sibling]})
            radio = {"name": name.replace("relay", "radio"), "role": "radio", "oscillator": "tcxo"}
            nodes.append(radio | {"link": "access", "parents": [name, sibling]})
    for node in generator.sample(nodes[2:], len(nodes) // 3):
        node["frequency_reference"] = "synce"
    return nodes


def generate_events(generator: random.Random, nodes: list[Table]) -> list[Table]:
    events: list[Table] = []
    at_s: float = FIRST_FAULT_S
    while at_s < LAST_FAULT_S:
        action = generator.choice(("crash", "pause", "partition", "frequency_reference_loss"))
        if action == "frequency_reference_loss":
            candidates = [node for node in nodes if "frequency_reference" in node]
        else:
            candidates = generator.choice((nodes[:2], nodes, nodes))
        names = [node["name"] for node in generator.choices(candidates, k=3)]
        event = {"at_s": round(at_s, 3), "action": action, "nodes": sorted(set(names))}
        event["duration_s"] = round(generator.uniform(0.2, 15), 3)
        if action == "crash":
            event["power_cycle"] = generator.random() < 0.4
            event["disk"] = generator.choice(("kept", "empty", "stale"))
        events.append(event)
        at_s += generator.uniform(1, 14)
    return events


def format_scenario(seed: int) -> str:
    generator = random.Random(seed)
    nodes = generate_nodes(generator)
    lines = [f"extends = {json.dumps(str(DEMO_PATH))}", f"duration_s = {DURATION_S}", f"{seed = }"]
    for name, tables in (("node", nodes), ("event", generate_events(generator, nodes))):
        for table in tables:
            lines += [f"[[{name}]]", *(f"{key} = {json.dumps(v)}" for key, v in table.items())]
    return "\n".join([*lines, SYNCE_CLASS])
