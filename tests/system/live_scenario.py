"""A small scenario, and addresses of hosts, for live runs."""

import socket

from harness import format_toml


def make_node(name, role, parents, **keys):
    return dict(name=name, role=role, oscillator="local", link="quiet", parents=parents, **keys)


def make_event(at_s, action, node, **keys):
    return dict(at_s=at_s, action=action, nodes=[node], **keys)


def write_scenario(directory, asymmetry_ns=0, link_limits=None, **keys):
    """The links are quiet, so every node locks within seconds."""
    jitter = {"model": "exponential", "mean_ns": 300}
    link = {
        "floor_ns": [400_000, 600_000],
        "asymmetry_ns": [asymmetry_ns, asymmetry_ns],
        "jitter_down": jitter,
        "jitter_up": jitter,
        "declared": {"max_asymmetry_ns": 30, **(link_limits or {})},
    }
    limits: dict[str, float] = {
        "max_offset_ppb": 1100,
        "max_drift_ppb_per_s": 0.1,
        "max_wander_ppb": 1,
    }
    scenario = {
        "duration_s": 600,
        "commissioned": True,
        "node": [
            {"name": "gm-a", "role": "grandmaster", "oscillator": "reference"},
            {"name": "gm-b", "role": "grandmaster", "oscillator": "reference"},
            make_node("relay", "relay", ["gm-a", "gm-b"], count=2),
            make_node("radio", "radio", ["relay-0", "relay-1"], count=8, start_s=[0, 1]),
        ],
        "oscillator": {
            "reference": {"declared": limits | {"max_offset_ppb": 10, "max_error_ns": 40}},
            "local": {"offset_ppb": 1000, "declared": limits},
        },
        "link": {"quiet": link},
        **keys,
    }
    path = directory / "scenario.toml"
    path.write_text(format_toml(scenario))
    return path


def reserve_endpoints(count):
    endpoints = []
    for index in range(count):
        with socket.create_server((f"127.0.42.{index + 1}", 0)) as server:
            endpoints.append(server.getsockname())
    return endpoints
