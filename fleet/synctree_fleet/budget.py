"""Predicts what one link adds to the published bound. It is an estimate, not a guarantee."""

import functools
import math
import operator
from pathlib import Path
from typing import NamedTuple

from .classes import Classes, Table
from .files import read_text_file
from .inventory import Node

# A typical distance of a survey's result from the true round trip; see docs/fleet.md.
SURVEY_SLACK_NS = 120
FIBRE_DELAY_PPM_PER_KELVIN = 8
# Candidate numbers of exchanges between two packets that narrow the bound.
EXCHANGE_COUNTS = sorted({round(2 ** (exponent / 2)) for exponent in range(2, 33)})
# The bound peaks in the longest gap, not in the mean one. This share of gaps exceeds the predicted.
GAP_EXCEEDANCE_PROBABILITY = 1e-5


class Budget(NamedTuple):
    reference_ns: float = 0
    asymmetry_ns: float = 0
    timestamp_ns: float = 0
    round_trip_slack_ns: float = 0
    jitter_ns: float = 0
    burst_ns: float = 0

    def add_link(self, link: "Budget") -> "Budget":
        # The longest bursts of different links seldom coincide.
        return Budget(*[*map(operator.add, self[:-1], link), max(self.burst_ns, link.burst_ns)])


@functools.cache
def read_trace(path: str) -> list[float]:
    delays_ns = list(map(float, read_text_file(Path(path)).split()))
    floor_ns = min(delays_ns)
    return [delay_ns - floor_ns for delay_ns in delays_ns]


@functools.cache
def read_sorted_trace(path: str) -> list[float]:
    return sorted(read_trace(path))


@functools.cache
def compute_window_minima_ns(path: str, lines_per_exchange: float) -> list[float]:
    """For each of EXCHANGE_COUNTS, returns the highest minimum of a window of the looped trace."""
    minima_ns, window_size, highest_minima_ns = read_trace(path), 1, []
    for exchange_count in EXCHANGE_COUNTS:
        line_count = min(int(exchange_count * lines_per_exchange), len(minima_ns))
        while window_size < line_count:
            shift = min(window_size, line_count - window_size)
            pairs = zip(minima_ns, minima_ns[shift:] + minima_ns[:shift])
            minima_ns = [first if first < second else second for first, second in pairs]
            window_size += shift
        highest_minima_ns.append(max(minima_ns))
    return highest_minima_ns


def compute_switch_quantile_ns(jitter: Table, probability: float) -> float:
    """Uses the first-order lower tail: at each switch, P(delay < x) = idle + slope x / frame."""
    frames = jitter["frame_ns"]
    frame_ns = max(frame["ns"] for frame in frames) if isinstance(frames, list) else frames
    load, switch_count = jitter["load"], jitter["switches"]
    if probability <= (1 - load) ** switch_count:
        return 0
    slope = load * (1 - load) if jitter["model"] == "fifo" else load
    # The delay of each switch at which all together have the probability; e accounts for the sum.
    share = (probability ** (1 / switch_count) - (1 - load)) / slope
    return share * frame_ns * max(1, switch_count / math.e)


def compute_jitter_quantile_ns(jitter: Table, probability: float) -> float:
    """Approximates the lower tail of a jitter model of docs/link-models.md."""
    match jitter.get("model"):
        case "exponential":
            return -jitter["mean_ns"] * math.log1p(-probability)
        case "gamma":
            shape = jitter["shape"]
            log_quantile = (math.log(probability) + math.lgamma(shape + 1)) / shape
            return jitter["scale_ns"] * math.exp(log_quantile)
        case "uniform":
            return get_upper_end(jitter["range_ns"]) * probability
        case "priority" | "fifo":
            return compute_switch_quantile_ns(jitter, probability)
        case "slotted":
            return jitter["period_ns"] * max(0, probability - jitter["open_ratio"])
        case "trace":
            delays_ns = read_sorted_trace(jitter["file"])
            return delays_ns[int(probability * len(delays_ns))]
    return 0


def compute_peak_delays_ns(jitter: Table, rate_hz: float) -> list[float]:
    """For each of EXCHANGE_COUNTS, returns the peak of the lowest delay in that many exchanges."""
    delays_ns = [
        compute_jitter_quantile_ns(jitter, 1 - GAP_EXCEEDANCE_PROBABILITY ** (1 / exchange_count))
        for exchange_count in EXCHANGE_COUNTS
    ]
    if jitter.get("model") != "trace":
        return delays_ns
    # Quantiles assume independent delays, but a recorded queue delays consecutive packets.
    minima_ns = compute_window_minima_ns(jitter["file"], jitter["rate_hz"] / rate_hz)
    # Doubled, because the clock can follow one direction's queue while the other has one too.
    return [max(delay_ns, 2 * minimum_ns) for delay_ns, minimum_ns in zip(delays_ns, minima_ns)]


def get_upper_end(value: float | list[float]) -> float:
    return value[-1] if isinstance(value, list) else value


def compute_burst_duration_s(burst: Table) -> float:
    """Returns the 99.9th percentile of the time for which the burst is on."""
    period = burst.get("on_s")
    if period is None:
        return math.inf
    if period["model"] == "pareto":
        duration_s = period["min"] * 1000 ** min(1 / period["shape"], 10)
    else:
        duration_s = period.get("min", 0) + period["mean"] * math.log(1000)
    return min(duration_s, period.get("max", math.inf))


class BudgetModel:
    def __init__(self, classes: Classes, cooling_kelvin: float) -> None:
        self.classes = classes
        self.cooling_ratio = cooling_kelvin * FIBRE_DELAY_PPM_PER_KELVIN * 1e-6
        self.link_budgets: dict[object, Budget] = {}

    def subtract_cooling(self, round_trip_ns: float) -> int:
        return math.floor(round_trip_ns * (1 - self.cooling_ratio))

    def calibrate_link(self, node: Node, link: Budget, parent_bound_ns: float) -> Budget:
        """Returns `link` once calibrated against GNSS. The parent's bound counts again."""
        change_ns = self.classes.get_path_limits(node.link).get("max_asymmetry_change_ns", math.inf)
        limit_ns = (node.gnss_error_ns or math.inf) + change_ns + parent_bound_ns
        limit_ns += link.timestamp_ns + link.round_trip_slack_ns
        return link._replace(asymmetry_ns=min(link.asymmetry_ns, limit_ns))

    def get_link_budget(self, node: Node, parent: Node) -> Budget:
        key = (node.class_key, parent.oscillator, parent.burst_down, parent.burst_up)
        if key not in self.link_budgets:
            self.link_budgets[key] = self.compute_link_budget(node, parent)
        return self.link_budgets[key]

    def compute_path_terms_ns(self, link: Table) -> tuple[float, float]:
        """Returns the asymmetry and half the slack, for the longest link of the class."""
        declared = link.get("declared", {})
        round_trip_ns = 2 * get_upper_end(link.get("floor_ns", 0))
        if "max_asymmetry_ns" not in declared:
            return max(round_trip_ns, declared.get("min_round_trip_ns", 0)) / 2, 0
        if "floor_window_s" in declared:
            slack_ns = self.classes.document.get("round_trip_slack_ns", SURVEY_SLACK_NS)
            slack_ns += self.cooling_ratio * round_trip_ns
        else:
            slack_ns = max(0, round_trip_ns - declared["min_round_trip_ns"])
        return declared["max_asymmetry_ns"], slack_ns / 2

    def compute_link_budget(self, node: Node, parent: Node) -> Budget:
        classes = self.classes
        link = classes.document["link"][node.link]
        asymmetry_ns, slack_ns = self.compute_path_terms_ns(link)
        timestamp_ns = 2 * classes.max_timestamp_error_ns
        oscillators = [classes.get_oscillator_limits(end.oscillator) for end in (node, parent)]
        drift_ppb_per_s = sum(limits["max_drift_ppb_per_s"] for limits in oscillators)
        wander_ppb = sum(limits["max_wander_ppb"] for limits in oscillators)

        def compute_growth_ns(gap_s: float) -> float:
            """The formula of docs/declared-limits.md."""
            bound_ns = asymmetry_ns + slack_ns + timestamp_ns
            rate_ppb = math.sqrt(4 * drift_ppb_per_s * bound_ns) + 2 * wander_ppb
            return rate_ppb * gap_s + drift_ppb_per_s * gap_s**2 / 2

        rate_hz = classes.get_rate_hz(node.role)
        growths_ns = [compute_growth_ns(count / rate_hz) for count in EXCHANGE_COUNTS]
        jitter_ns = peak_ns = 0.0
        for jitter in (link.get("jitter_down", {}), link.get("jitter_up", {})):
            delays_ns = [compute_jitter_quantile_ns(jitter, 1 / count) for count in EXCHANGE_COUNTS]
            jitter_ns = max(jitter_ns, min(map(operator.add, delays_ns, growths_ns)))
            peak_delays_ns = compute_peak_delays_ns(jitter, rate_hz)
            peak_ns = max(peak_ns, min(map(operator.add, peak_delays_ns, growths_ns)))
        # The longest gap acts as a burst: it counts once in a chain.
        burst_ns = peak_ns - jitter_ns
        for name in filter(None, (parent.burst_down, parent.burst_up)):
            burst = classes.document["burst"][name]
            growth_ns = compute_growth_ns(min(compute_burst_duration_s(burst), 1e9))
            burst_ns = max(burst_ns, min(growth_ns, get_upper_end(burst["delay_ns"])))
        return Budget(0, asymmetry_ns, timestamp_ns, slack_ns, jitter_ns, burst_ns)
