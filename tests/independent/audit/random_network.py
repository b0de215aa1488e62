"""Draws a small network whose oscillators, references and links are near their declared limits."""

import math
import random
from typing import Any

Table = dict[str, Any]

LINK_MODES = ("commissioned", "declared", "surveyed", "calibrated", "mixed")
# Keeps a sum of amplitudes below its limit after rounding.
LIMIT_FACTOR = 1.001


class Generator(random.Random):
    def draw_logarithmic(self, low: float, high: float) -> float:
        return math.exp(self.uniform(math.log(low), math.log(high)))

    def draw_ns(self, low: float, high: float) -> int:
        return round(self.draw_logarithmic(low, high))

    def draw_flag(self, probability: float) -> bool:
        return self.random() < probability

    def draw_sign(self) -> int:
        return self.choice((-1, 1))


def draw_reference(generator: Generator, sign: int) -> Table:
    wander_ppb = generator.choice((0, 0.02, 1, 5))
    period_s = generator.draw_logarithmic(0.2, 40)
    error_ns = generator.choice((5, 40, 100, 400))
    return {
        "phase_offset_ns": sign * error_ns,
        "square_wander_ppb": sign * wander_ppb,
        "square_wander_period_s": period_s,
        "declared": {
            "max_offset_ppb": generator.choice((0.05, 1, 10, 100)),
            "max_drift_ppb_per_s": 0,
            "max_wander_ppb": wander_ppb * LIMIT_FACTOR,
            "max_error_ns": math.ceil(error_ns + wander_ppb * period_s / 2) + 1,
        },
    }


def draw_oscillator(generator: Generator, bias_ns: int) -> Table:
    drift_ppb_per_s = generator.draw_logarithmic(0.002, 5)
    period_s = generator.draw_logarithmic(4, 20_000)
    wander_ppb = generator.draw_logarithmic(0.02, 20)
    offset_ppb = generator.draw_logarithmic(1, 40_000)
    sign = generator.draw_sign()
    return {
        "constant_offset_ppb": sign * offset_ppb,
        "square_drift_ppb_per_s": sign * drift_ppb_per_s,
        "square_drift_period_s": period_s,
        "square_wander_ppb": generator.draw_sign() * wander_ppb,
        "square_wander_period_s": generator.draw_logarithmic(0.2, 600),
        "timestamp_bias_ns": {
            key: generator.draw_sign() * bias_ns for key in ("transmit", "receive")
        },
        "declared": {
            "max_offset_ppb": (offset_ppb + drift_ppb_per_s * period_s / 2) * LIMIT_FACTOR,
            "max_drift_ppb_per_s": drift_ppb_per_s * LIMIT_FACTOR,
            "max_wander_ppb": wander_ppb * LIMIT_FACTOR,
        },
    }


def draw_jitter(generator: Generator) -> Table:
    scale_ns = generator.draw_ns(5, 12_000)
    switches = {"switches": generator.randint(1, 4), "load": generator.uniform(0.1, 0.9)}
    models: list[Table] = [
        {"model": "exponential", "mean_ns": scale_ns},
        {"model": "gamma", "shape": generator.uniform(0.5, 4), "scale_ns": scale_ns // 3},
        {"model": "uniform", "range_ns": [0, scale_ns]},
        {"model": "priority", "frame_ns": scale_ns} | switches,
        {"model": "fifo", "frame_ns": scale_ns} | switches,
        {
            "model": "slotted",
            "period_ns": generator.choice((125_000, 5_000_000, 15_625_000)),
            "open_ratio": generator.uniform(0.1, 0.8),
        },
    ]
    return generator.choice(models)


def draw_link(generator: Generator, mode: str, window_s: int, sign: int) -> Table:
    if mode == "mixed":
        mode = generator.choice(("undeclared", "declared", "surveyed", "both", "calibrated"))
    asymmetry_ns = generator.choice((0, 30, 300))
    floor_ns = generator.draw_ns(10_000, 2_000_000)
    declared: Table = {"max_asymmetry_ns": asymmetry_ns}
    if mode == "undeclared":
        declared, floor_ns = {}, generator.draw_ns(300, 2000)
    if mode == "calibrated":
        if generator.draw_flag(0.5):
            declared, asymmetry_ns = {}, generator.draw_ns(100, 9000)
        declared["max_asymmetry_change_ns"] = generator.choice((1, 20, 200))
        mode = generator.choice(("declared", "surveyed", "both"))
    if mode in ("declared", "both"):
        declared["min_round_trip_ns"] = 2 * floor_ns - generator.choice((0, 50, 1000))
    if mode in ("surveyed", "both"):
        declared["floor_window_s"] = window_s
    optional: Table = {
        "loss": generator.draw_logarithmic(0.001, 0.4),
        "duplicate": generator.draw_logarithmic(0.001, 0.5),
        "signaling_loss": generator.uniform(0, 0.4),
        "control_delay": {"probability": 0.3, "range_s": [0, generator.uniform(0.1, 20)]},
        "ns_per_byte": generator.choice((1, 8, 80)),
        "ecmp_ns": [generator.draw_ns(20, 50_000)],
        "transparent_clock": {"two_step": generator.draw_flag(0.5), "frequency_error_ppm": 199},
    }
    link = {key: value for key, value in optional.items() if generator.draw_flag(0.12)}
    for key in ("jitter_down", "jitter_up"):
        if generator.draw_flag(0.7):
            link[key] = draw_jitter(generator)
    return link | {"floor_ns": floor_ns, "asymmetry_ns": sign * asymmetry_ns, "declared": declared}


def draw_nodes(generator: Generator, gnss_probability: float) -> list[Table]:
    """Each node has an oscillator class and a link class of its own name."""
    servers = [f"gm{index}" for index in range(generator.choice((1, 1, 2, 2, 3)))]
    relays = [f"relay{index}" for index in range(generator.randint(0, 4))]
    radios = [f"radio{index}" for index in range(generator.randint(1, 2))]
    nodes: list[Table] = [{"name": name, "role": "grandmaster"} for name in servers]
    for name in relays + radios:
        parent_count = min(len(servers), generator.choice((1, 2, 2, 3)))
        parents = generator.sample(servers[-parent_count - 1 :], parent_count)
        node: Table = {"name": name, "role": "radio", "link": name, "parents": parents}
        if name in relays:
            node["role"] = "relay"
            servers.append(name)
            parents += [peer for peer in relays if peer not in servers and generator.draw_flag(0.3)]
        if generator.draw_flag(gnss_probability):
            node["gnss_error_ns"] = generator.choice((20, 100, 1000))
        nodes.append(node)
    for node in nodes:
        node["oscillator"] = node["name"]
        node["start_s"] = generator.uniform(0, 60) if generator.draw_flag(0.15) else 0
    return nodes


def draw_network(generator: Generator, mode: str, window_s: int) -> Table:
    nodes = draw_nodes(generator, 0.5 if mode == "calibrated" else generator.choice((0, 0, 0.4)))
    # With one sign for the whole network, the errors of all hops add up.
    signs = generator.choice(((1,), (-1,), (1, -1)))
    bias_ns = generator.choice((0, 0, 40))
    is_authenticated = generator.draw_flag(0.05)
    oscillators, links = {}, {}
    for node in nodes:
        name, sign = node["name"], generator.choice(signs)
        if node["role"] == "grandmaster":
            oscillators[name] = draw_reference(generator, sign)
            node["third_party"] = not is_authenticated and generator.draw_flag(0.12)
        else:
            oscillators[name] = draw_oscillator(generator, bias_ns)
            links[name] = draw_link(generator, mode, window_s, -sign)
    return {
        "commissioned": mode == "commissioned",
        "round_trip_slack_ns": generator.choice((0, 50)),
        "authentication": is_authenticated,
        "short_exchange": generator.draw_flag(0.75),
        "radio_rate_hz": generator.choice((1, 4, 16, 16, 16, 64)),
        "relay_rate_hz": generator.choice((2, 8, 32, 32, 32, 128)),
        "phase_budget_ns": generator.choice((1100, 5000, 5000, 5000, 100_000)),
        "timestamp_quantum_ns": generator.choice((1, 1, 8, 40)),
        "timestamp_noise_ns": generator.choice((0, 0, 4)),
        "transmit_timestamp_loss": generator.choice((0, 0, 0, 0.2)),
        "node": nodes,
        "oscillator": oscillators,
        "link": links,
    }
