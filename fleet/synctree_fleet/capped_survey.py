"""Selects the nodes whose links keep a capped survey once they are commissioned."""

from typing import NamedTuple

from .analysis import group_radios
from .budget import BudgetModel, get_upper_end
from .inventory import Inventory, Node
from .routing import Route, Router
from .text_format import format_count, format_names

# A radio with a wider bound must not transmit.
MAX_TRANSMIT_BOUND_NS = 1500


class CappedSurveys(NamedTuple):
    node_names: set[str]
    radio_count: int  # The radios for which they were selected.

    def format_notice(self) -> str:
        return (
            f"The links of {format_count(len(self.node_names), 'node')} keep a capped survey: "
            f"{format_names(sorted(self.node_names))}. With the allowance for cooling, "
            f"{format_count(self.radio_count, 'radio')} would be over budget. Bounds at and below "
            "those nodes are surveyed, not proven."
        )


def compute_gain_ns(model: BudgetModel, node: Node, parent: Node) -> float:
    """Returns what a capped survey takes from the predicted bound; 0 if the link gets none."""
    link = model.classes.document["link"][node.get_link(parent)]
    if not can_cap_surveys(node) or "floor_window_s" not in link.get("declared", {}):
        return 0
    return model.cooling_ratio * get_upper_end(link.get("floor_ns", 0))


def can_cap_surveys(node: Node) -> bool:
    """A route that can change has a whole survey, and a declared calibration needs none."""
    return not (node.route_can_change or node.gnss_error_ns or node.max_round_trip_change_ns)


def select_route_nodes(router: Router, radio: Node, route: Route) -> list[Node]:
    """Returns the nodes that bring `route` within its budget, or as near as they can.

    They start at the radio, so that the fewest other radios lose their proof.
    """
    nodes = [radio, *map(router.servers.__getitem__, route.path)]
    gains_ns = [compute_gain_ns(router.model, *link) for link in zip(nodes, nodes[1:])]
    # Jitter and bursts widen the bound only for a part of the time.
    least_bound_ns = route.bound_ns - route.budget.jitter_ns - route.budget.burst_ns - sum(gains_ns)
    phase_budget_ns = router.model.classes.phase_budget_ns
    budgets_ns = [min(MAX_TRANSMIT_BOUND_NS, phase_budget_ns), phase_budget_ns, route.bound_ns]
    excess_ns = route.bound_ns - next(value for value in budgets_ns if value >= least_bound_ns)
    selected = []
    for node, gain_ns in zip(nodes, gains_ns):
        if excess_ns > 0 and gain_ns > 0:
            selected.append(node)
            excess_ns -= gain_ns
    return selected


def select_capped_surveys(inventory: Inventory, router: Router) -> CappedSurveys:
    names: set[str] = set()
    radio_count = 0
    for group in group_radios(inventory, router):
        if not group.route or group.route.bound_ns <= min(
            MAX_TRANSMIT_BOUND_NS, router.model.classes.phase_budget_ns
        ):
            continue
        # Whether a radio can have a capped survey is no part of its class.
        for has_cap in (True, False):
            radios = [radio for radio in group.radios if can_cap_surveys(radio) == has_cap]
            if radios and (nodes := select_route_nodes(router, radios[0], group.route)):
                names.update(node.name for node in nodes + radios * (nodes[0] is radios[0]))
                radio_count += len(radios)
    return CappedSurveys(names, radio_count)
