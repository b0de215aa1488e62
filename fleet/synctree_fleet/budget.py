"""Predicts what one link adds to the published bound. It is an estimate, not a guarantee."""

import functools
import math
import operator
import statistics
from pathlib import Path
from typing import NamedTuple

from .classes import Classes, Table
from .files import read_text_file
from .inventory import Node

# A typical distance of a survey's result from the true round trip; see docs/fleet.md.
SURVEY_SLACK_NS = 120
FIBRE_DELAY_PPM_PER_KELVIN = 8
MAX_COOLING_KELVIN = 200
# Candidate numbers of exchanges between two packets that narrow the bound.
EXCHANGE_COUNTS = sorted({round(2 ** (exponent / 2)) for exponent in range(2, 33)})
# The bound peaks in the longest gap, not in the mean one. This share of gaps exceeds the predicted.
GAP_EXCEEDANCE_PROBABILITY = 1e-5
# This share of bursts lasts longer than the predicted one.
BURST_EXCEEDANCE_PROBABILITY = 1e-3
# The bytes of an event message to which `ns_per_byte` applies.
EVENT_PADDING_SIZE = 368 - 44
MAX_KERNEL_LATENCY_NS = 540
# The periods until a short exchange has narrowed the bound: its timestamps arrive with the next.
EXCHANGE_LATENCY_COUNT = 2
# The periods of that latency that are in every set that a relay serves, and so count at each hop.
SERVING_LATENCY_COUNT = 1
# The age of a record of the clock page at its replacement.
MAX_RECORD_AGE_S = 0.125
# Stands for the delay of a lost packet.
MAX_DELAY_NS = 1e12

# The extra delay of each route, and the share of sent packets that arrive with at most that.
RouteMix = list[tuple[float, float]]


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
    lines = map(str.strip, read_text_file(Path(path)).split("\n"))
    delays_ns = [float(line) for line in lines if line and not line.startswith("#")]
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
            low_ns, high_ns = get_lower_end(jitter["range_ns"]), get_upper_end(jitter["range_ns"])
            return low_ns + (high_ns - low_ns) * probability
        case "priority" | "fifo":
            return compute_switch_quantile_ns(jitter, probability)
        case "slotted":
            return jitter["period_ns"] * max(0, probability - jitter["open_ratio"])
        case "trace":
            delays_ns = read_sorted_trace(jitter["file"])
            return delays_ns[int(probability * len(delays_ns))]
    return 0


def compute_delay_quantile_ns(jitter: Table, routes: RouteMix, probability: float) -> float:
    """Adds `ecmp_ns` and loss to the jitter: only the packets of the shortest routes count."""
    return min(
        (
            extra_ns + compute_jitter_quantile_ns(jitter, probability / share)
            for extra_ns, share in routes
            if probability < share
        ),
        default=MAX_DELAY_NS,
    )


def compute_peak_delays_ns(jitter: Table, routes: RouteMix, rate_hz: float) -> list[float]:
    """For each of EXCHANGE_COUNTS, returns the peak of the lowest delay in that many exchanges."""
    delays_ns = [
        compute_delay_quantile_ns(
            jitter, routes, 1 - GAP_EXCEEDANCE_PROBABILITY ** (1 / exchange_count)
        )
        for exchange_count in EXCHANGE_COUNTS
    ]
    if jitter.get("model") != "trace":
        return delays_ns
    # Quantiles assume independent delays, but a recorded queue delays consecutive packets.
    minima_ns = compute_window_minima_ns(jitter["file"], jitter["rate_hz"] / rate_hz)
    # Doubled, because the clock can follow one direction's queue while the other has one too.
    return [max(delay_ns, 2 * minimum_ns) for delay_ns, minimum_ns in zip(delays_ns, minima_ns)]


def get_lower_end(value: float | list[float]) -> float:
    return value[0] if isinstance(value, list) else value


def get_upper_end(value: float | list[float]) -> float:
    return value[-1] if isinstance(value, list) else value


def compute_period_s(period: Table, exceedance_probability: float) -> float:
    """Returns a quantile of a burst's `on_s` or `off_s`."""
    if period["model"] == "pareto":
        duration_s = period["min"] / exceedance_probability ** min(1 / period["shape"], 10)
    else:
        duration_s = period.get("min", 0) - period["mean"] * math.log(exceedance_probability)
    return min(duration_s, period.get("max", math.inf))


def compute_burst_duration_s(burst: Table, gap_s: float) -> float:
    """Returns the longest time for which the burst delays every packet that narrows the bound.

    `gap_s` is the mean time between such packets. A pause without one does not end the burst.
    """
    if "on_s" not in burst:
        return math.inf
    probabilities = [(index + 0.5) / 200 for index in range(200)]
    bursts_s = [compute_period_s(burst["on_s"], probability) for probability in probabilities]
    pauses_s = [compute_period_s(burst["off_s"], probability) for probability in probabilities]
    miss_ratios = [math.exp(-pause_s / gap_s) for pause_s in pauses_s]
    miss_ratio = statistics.fmean(miss_ratios)
    longest_s = compute_period_s(burst["on_s"], BURST_EXCEEDANCE_PROBABILITY)
    if miss_ratio <= BURST_EXCEEDANCE_PROBABILITY:
        return longest_s
    if miss_ratio == 1:
        return math.inf
    further_count = math.log(BURST_EXCEEDANCE_PROBABILITY, miss_ratio) - 1
    cycle_s = statistics.fmean(bursts_s) + statistics.fmean(pauses_s, miss_ratios)
    # The longest burst and the longest series of bursts seldom coincide.
    return math.hypot(longest_s, further_count * cycle_s)


def list_burst_names(node: Node, parent: Node) -> tuple[str, ...]:
    """The link between two nodes that list each other has the bursts of both."""
    names = parent.burst_down, parent.burst_up
    return (*names, node.burst_down, node.burst_up) if node.name in parent.parents else names


class BudgetModel:
    def __init__(self, classes: Classes, cooling_kelvin: float) -> None:
        self.classes = classes
        self.cooling_ratio = cooling_kelvin * FIBRE_DELAY_PPM_PER_KELVIN * 1e-6
        self.link_budgets: dict[object, Budget] = {}
        self.min_link_bounds_ns: dict[str, float] = {}

    def subtract_cooling(self, round_trip_ns: float) -> int:
        return math.floor(round_trip_ns * (1 - self.cooling_ratio))

    def calibrate_link(
        self, node: Node, parent: Node, link: Budget, parent_bound_ns: float
    ) -> Budget:
        """Returns `link` once calibrated against GNSS. The parent's bound counts again."""
        limits = self.classes.get_path_limits(node.get_link(parent))
        change_ns = limits.get("max_asymmetry_change_ns", math.inf)
        limit_ns = (node.gnss_error_ns or math.inf) + change_ns + parent_bound_ns
        limit_ns += link.timestamp_ns + link.round_trip_slack_ns
        return link._replace(asymmetry_ns=min(link.asymmetry_ns, limit_ns))

    def get_link_budget(self, node: Node, parent: Node) -> Budget:
        key = (
            node.class_key,
            node.get_link(parent),
            parent.class_key,
            list_burst_names(node, parent),
        )
        if key not in self.link_budgets:
            self.link_budgets[key] = self.compute_link_budget(node, parent)
        return self.link_budgets[key]

    def get_min_link_bound_ns(self, node: Node, parent: Node) -> float:
        """Returns a lower estimate of what the shortest link of the class adds, without queues."""
        link = self.classes.document["link"][name := node.get_link(parent)]
        if node.gnss_error_ns and "max_asymmetry_change_ns" in link.get("declared", {}):
            return 0
        if name not in self.min_link_bounds_ns:
            terms_ns = self.compute_path_terms_ns(link, get_lower_end(link.get("floor_ns", 0)))
            self.min_link_bounds_ns[name] = sum(terms_ns)
        return self.min_link_bounds_ns[name]

    def compute_survey_slack_ns(self, round_trip_ns: float) -> float:
        """Returns the planned difference between a round trip and its declared survey."""
        slack_ns: float = self.classes.document.get("round_trip_slack_ns", SURVEY_SLACK_NS)
        slack_ratio: float = self.classes.document.get("round_trip_slack_ppm", 0) * 1e-6
        return slack_ns + max(self.cooling_ratio, slack_ratio) * round_trip_ns

    def compute_path_terms_ns(self, link: Table, floor_ns: float) -> tuple[float, float]:
        """Returns the asymmetry and half the slack of a link of the class."""
        declared = link.get("declared", {})
        round_trip_ns = 2 * (floor_ns + EVENT_PADDING_SIZE * link.get("ns_per_byte", 0))
        if "max_asymmetry_ns" not in declared:
            return max(round_trip_ns, declared.get("min_round_trip_ns", 0)) / 2, 0
        if "floor_window_s" in declared:
            slack_ns = self.compute_survey_slack_ns(round_trip_ns)
        else:
            slack_ns = max(0, round_trip_ns - declared["min_round_trip_ns"])
        return declared["max_asymmetry_ns"], slack_ns / 2

    def compute_link_budget(self, node: Node, parent: Node) -> Budget:
        classes = self.classes
        link = classes.document["link"][node.get_link(parent)]
        floor_ns = get_upper_end(link.get("floor_ns", 0))
        if "software" in map(classes.get_timestamping, (node, parent)):
            floor_ns += MAX_KERNEL_LATENCY_NS
        asymmetry_ns, slack_ns = self.compute_path_terms_ns(link, floor_ns)
        timestamp_ns = sum(map(classes.get_timestamp_error_ns, (node, parent)))
        oscillators = [classes.get_oscillator_limits(end) for end in (node, parent)]
        drift_ppb_per_s = sum(limits["max_drift_ppb_per_s"] for limits in oscillators)
        wander_ppb = sum(limits["max_wander_ppb"] for limits in oscillators)
        rate_hz = classes.get_rate_hz(node)
        # The published rate can be at either end of its limits, so a record's age counts twice.
        latency_s = EXCHANGE_LATENCY_COUNT / rate_hz + 2 * MAX_RECORD_AGE_S

        def compute_growth_ns(gap_s: float) -> float:
            """The formula of docs/declared-limits.md."""
            bound_ns = asymmetry_ns + slack_ns + timestamp_ns + 2 * wander_ppb * latency_s
            rate_ppb = math.sqrt(4 * drift_ppb_per_s * bound_ns) + 2 * wander_ppb
            return rate_ppb * gap_s + drift_ppb_per_s * gap_s**2 / 2

        serving_latency_s = SERVING_LATENCY_COUNT / rate_hz if node.role == "relay" else 0
        growths_ns = [
            compute_growth_ns(count / rate_hz + serving_latency_s) for count in EXCHANGE_COUNTS
        ]
        peak_growths_ns = [
            compute_growth_ns(count / rate_hz + latency_s) for count in EXCHANGE_COUNTS
        ]
        extra_delays_ns = sorted([0, *link.get("ecmp_ns", [])])
        # An exchange needs a packet and its transmit timestamp in each direction.
        timestamp_loss = classes.document.get("transmit_timestamp_loss", 0)
        share = ((1 - link.get("loss", 0)) * (1 - timestamp_loss)) ** 2 / len(extra_delays_ns)
        routes = [(extra_ns, count * share) for count, extra_ns in enumerate(extra_delays_ns, 1)]
        jitter_ns = peak_ns = 0.0
        max_delays_ns = [0.0] * len(EXCHANGE_COUNTS)
        for jitter in (link.get("jitter_down", {}), link.get("jitter_up", {})):
            delays_ns = [
                compute_delay_quantile_ns(jitter, routes, 1 / count) for count in EXCHANGE_COUNTS
            ]
            max_delays_ns = [max(pair) for pair in zip(max_delays_ns, delays_ns)]
            jitter_ns = max(jitter_ns, min(map(operator.add, delays_ns, growths_ns)))
            peak_delays_ns = compute_peak_delays_ns(jitter, routes, rate_hz)
            peak_ns = max(peak_ns, min(map(operator.add, peak_delays_ns, peak_growths_ns)))
        # The longest gap acts as a burst: it counts once in a chain.
        burst_ns = peak_ns - jitter_ns
        for name in filter(None, list_burst_names(node, parent)):
            burst = classes.document["burst"][name]
            # A more delayed packet ends the burst sooner, but narrows the bound less.
            growth_ns = min(
                compute_growth_ns(min(compute_burst_duration_s(burst, count / rate_hz), 1e9))
                + max(0, delay_ns - jitter_ns)
                for count, delay_ns in zip(EXCHANGE_COUNTS, max_delays_ns)
            )
            burst_ns = max(burst_ns, min(growth_ns, get_upper_end(burst["delay_ns"])))
        return Budget(0, asymmetry_ns, timestamp_ns, slack_ns, jitter_ns, burst_ns)
