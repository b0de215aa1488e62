"""Draws a scenario whose faults come in groups, such as a queue that spans a restart."""

import json
from dataclasses import dataclass, field
from typing import Any

from .random_network import LINK_MODES, Generator, Table, draw_network

# Near the lease, the pulse timeout, the horizon and two horizons.
BOUNDARY_DURATIONS_S = (0.05, 0.5, 1.7, 2.5, 4, 10, 15, 30)
LONG_RUN_PROBABILITY = 0.01


@dataclass
class Schedule:
    generator: Generator
    network: Table
    max_queue_s: float
    events: list[Table] = field(default_factory=list)
    bursts: Table = field(default_factory=dict)

    def list_names(self, *roles: str) -> list[str]:
        return [node["name"] for node in self.network["node"] if node["role"] in roles]

    def draw_subset(self, names: list[str]) -> list[str]:
        count = self.generator.choice((1, 1, 2, len(names)))
        return self.generator.sample(names, min(count, len(names)))

    def draw_duration_s(self) -> float:
        if self.generator.draw_flag(0.6):
            return self.generator.choice(BOUNDARY_DURATIONS_S) * self.generator.uniform(0.9, 1.1)
        return self.generator.draw_logarithmic(1, 200)

    def add_event(self, at_s: float, action: str, nodes: list[str], **keys: Any) -> None:
        event = {"at_s": at_s, "action": action, "nodes": nodes}
        self.events.append(event | {"duration_s": self.draw_duration_s()} | keys)

    def add_burst_class(self) -> str:
        delay_ns = self.generator.draw_ns(30, self.generator.choice((4000, 30_000, 20_000_000)))
        period_s = self.generator.draw_logarithmic(0.1, 60)
        growth_ns_per_s = self.generator.draw_logarithmic(0.2, 2000)
        shapes: list[Table] = [
            {"delay_ns": delay_ns},
            {"delay_ns": [delay_ns, delay_ns + self.generator.draw_ns(10, 10_000)]},
            {"delay_ns": [0, delay_ns], "shape": "growing", "growth_ns_per_s": growth_ns_per_s},
            {"delay_ns": [0, delay_ns], "shape": "sawtooth", "period_s": period_s},
            {"delay_ns": [0, delay_ns], "shape": "steps", "period_s": period_s, "level_count": 3},
        ]
        name = f"queue{len(self.bursts)}"
        self.bursts[name] = self.generator.choice(shapes)
        return name

    def add_queue(self, at_s: float, duration_s: float) -> None:
        keys = self.generator.choice((["burst_down"], ["burst_up"], ["burst_down", "burst_up"]))
        classes = {key: self.add_burst_class() for key in keys}
        servers = self.draw_subset(self.list_names("grandmaster", "relay"))
        self.add_event(at_s, "set_burst", servers, duration_s=duration_s, **classes)

    def add_reference_loss(self, at_s: float) -> None:
        receivers = [node["name"] for node in self.network["node"] if "gnss_error_ns" in node]
        for name in self.draw_subset(self.list_names("grandmaster") + receivers):
            keys = {"duration_s": self.draw_duration_s() * self.generator.choice((1, 3))}
            if name not in receivers:
                limit_ppb = self.network["oscillator"][name]["declared"]["max_offset_ppb"]
                keys["step_ppb"] = self.generator.draw_sign() * limit_ppb * 0.999
            self.add_event(at_s, "reference_loss", [name], **keys)

    def add_fault(self, at_s: float) -> None:
        generator = self.generator
        names = self.list_names("grandmaster", "relay", "radio")
        nodes = self.draw_subset(names)
        clients = self.draw_subset(self.list_names("relay", "radio"))
        actions = ("crash", "reference_loss", "pause", "partition", "link_flap", "shift_delay")
        (action,) = generator.choices(actions, (8, 5, 2, 3, 1, 1))
        if action == "crash":
            disk = generator.choice(("kept", "kept", "stale", "corrupt", "empty"))
            self.add_event(at_s, action, nodes, disk=disk, power_cycle=generator.draw_flag(0.4))
        elif action == "reference_loss":
            self.add_reference_loss(at_s)
        elif action == "pause":
            self.add_event(at_s, action, nodes)
        elif action == "partition":
            direction = generator.choice(("both", "in", "out"))
            self.add_event(at_s, action, nodes, peers=self.draw_subset(names), direction=direction)
        elif action == "link_flap":
            step_ns = generator.choice((0, 1, -1, -37)) * 1_000_000_000
            self.add_event(at_s, action, clients, step_ns=step_ns)
        else:
            # No undo: a shorter route breaks a surveyed link's limit.
            shift_ns = generator.draw_ns(20, 20_000)
            shift = {"down_ns": shift_ns, "up_ns": shift_ns, "ramp_s": generator.choice((0, 100))}
            self.events.append({"at_s": at_s, "action": action, "nodes": clients, **shift})

    def add_reset_under_stopped_daemon(self, at_s: float) -> None:
        generator = self.generator
        nodes = self.draw_subset(self.list_names("relay", "radio"))
        self.add_event(at_s, generator.choice(("crash", "pause")), nodes)
        reset_s = at_s + self.events[-1]["duration_s"] * generator.random()
        step_ns = generator.draw_sign() * generator.draw_ns(10_000, 40_000_000_000)
        self.add_event(reset_s, "link_flap", nodes, step_ns=step_ns)

    def add_group(self, at_s: float) -> float:
        """Adds a queue, and faults near its start, its end and each other. Returns its end."""
        queue_s = self.max_queue_s * self.generator.uniform(0.2, 1)
        if self.generator.draw_flag(0.75):
            self.add_queue(at_s, queue_s)
        times_s = [at_s, at_s + queue_s * self.generator.random(), at_s + queue_s]
        for _ in range(self.generator.randint(0, 4)):
            offset_s = self.generator.draw_sign() * self.generator.draw_logarithmic(0.005, 16)
            start_s = max(0.001, self.generator.choice(times_s[-3:]) + offset_s)
            self.add_fault(start_s)
            times_s += [start_s, start_s + self.events[-1].get("duration_s", 0)]
        return at_s + queue_s


def get_link_mode(seed: int) -> str:
    return LINK_MODES[seed % len(LINK_MODES)]


def draw_scenario(seed: int) -> Table:
    generator = Generator(seed)
    mode = get_link_mode(seed)
    window_s = generator.choice((5, 20, 60, 120))
    network = draw_network(generator, mode, window_s)
    is_long = generator.draw_flag(LONG_RUN_PROBABILITY)
    time_scale = 25 if is_long else 1
    is_proven = mode in ("commissioned", "declared")
    schedule = Schedule(generator, network, 120 * time_scale if is_proven else 0.94 * window_s)
    time_s = generator.choice((0, generator.uniform(0, 40), window_s + 65))
    for _ in range(generator.randint(1, 4)):
        time_s = schedule.add_group(time_s) + generator.uniform(0.06 * window_s, 60 * time_scale)
    if generator.draw_flag(0.3):
        schedule.add_reset_under_stopped_daemon(generator.uniform(0.001, time_s))
    end_s = max(
        [time_s] + [event["at_s"] + event.get("duration_s", 0) for event in schedule.events]
    )
    timing = {"seed": seed, "duration_s": round(end_s + 45)}
    return timing | network | {"event": schedule.events, "burst": schedule.bursts}


def format_value(value: Any) -> str:
    if isinstance(value, dict):
        members = (f"{key} = {format_value(member)}" for key, member in value.items())
        return "{ " + ", ".join(members) + " }"
    return json.dumps(value)


def format_scenario(scenario: Table) -> str:
    """Returns TOML with one line for each node, event and class."""
    lines = []
    for key, value in scenario.items():
        if isinstance(value, list):
            lines += [f"{key} = [", *(f"  {format_value(item)}," for item in value), "]"]
        elif isinstance(value, dict):
            lines += [f"{key}.{name} = {format_value(table)}" for name, table in value.items()]
        else:
            lines.append(f"{key} = {format_value(value)}")
    return "\n".join(lines) + "\n"
