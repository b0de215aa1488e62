"""The limits that a plan declares to each node, by the names of the configuration keys."""

import math

from .capped_survey import can_cap_surveys
from .classes import Table
from .commissioning_state import make_address_key, make_link_key
from .inventory import Node, can_route_change
from .plan import Plan

DEFAULT_INTERFACE = "eth0"
# The values of synctreed for a `[[parent]]` without these keys.
DEFAULT_PATH_LIMITS = {"max_correction_error_ppm": 200, "delay_asymmetry_ns": 0}
PATH_LIMIT_KEYS = (
    *DEFAULT_PATH_LIMITS,
    *("max_asymmetry_ns", "max_asymmetry_change_ns", "min_round_trip_ns", "floor_window_s"),
    *("max_round_trip_change_ns", "cooling_allowance_ns"),
)


def get_default_interface(timestamping: str) -> str:
    return DEFAULT_INTERFACE if timestamping == "hardware" else ""


def list_withdrawn_keys(old_limits: Table, new_limits: Table) -> list[str]:
    """Returns the keys of `old_limits` whose values do not follow from `new_limits`."""

    def is_withdrawn(key: str) -> bool:
        if key == "cooling_allowance_ns":  # It only restricts a survey.
            return False
        if key.startswith("min_"):
            return new_limits.get(key, 0) < old_limits[key]
        if key.startswith("max_") or key.endswith("window_s"):
            return new_limits.get(key, math.inf) > old_limits[key]
        return new_limits.get(key) != old_limits[key]

    if old_limits == new_limits:
        return []
    get_new_value = new_limits.get
    return [
        key
        for key, value in old_limits.items()
        if value != get_new_value(key) and is_withdrawn(key)
    ]


class Declarations:
    """Follows changes of the plan's commissioning records."""

    def __init__(self, plan: Plan) -> None:
        self.inventory, self.classes, self.state = plan.inventory, plan.classes, plan.state
        self.model = plan.create_budget_model()

    def get_interface(self, node: Node) -> str:
        default_interface = get_default_interface(self.classes.get_timestamping(node))
        return node.interface or self.state.adopted_interfaces.get(node.address, default_interface)

    def has_changed_interface(self, node: Node, parent: Node) -> bool:
        """Returns whether the link's suspended survey had another interface at either end."""
        premises = self.state.suspended_links.get(make_link_key(node, parent), [])
        return any(
            table.get("interface") not in (None, self.get_interface(end))
            for table, end in zip(premises, (node, parent))
        )

    def get_network_limits(self, node: Node) -> Table:
        return {
            "interface": self.get_interface(node),
            "timestamping": self.classes.get_timestamping(node),
            "max_timestamp_error_ns": self.classes.get_timestamp_error_ns(node),
        }

    def get_node_limits(self, node: Node) -> Table:
        limits = self.classes.get_oscillator_limits(node) | self.get_network_limits(node)
        if node.third_party:  # Its event messages are shorter, and so are their round trips.
            limits["timestamping"] = "third_party"
        if node.client_interface:
            port = node.settings.third_party.get("ethernet_port", {})
            latencies_ns = [port.get(f"{side}_latency_ns", 0) for side in ("ingress", "egress")]
            limits[
                "ethernet_link"
            ] = f"{node.management_address} {node.client_interface} {latencies_ns}"
        if node.role == "grandmaster":
            limits["max_error_ns"] = self.classes.get_reference_error_ns(node)
            limits["max_steering_ppb"] = self.classes.get_max_steering_ppb(node)
        elif node.gnss_error_ns:
            limits["max_error_ns"] = node.gnss_error_ns
        return limits

    def get_class_limits(self, node: Node, parent: Node) -> Table:
        """Returns the path limits of a link that is not commissioned."""
        limits = self.classes.get_path_limits(node.get_link(parent)).copy()
        if can_route_change(node, parent):
            limits.pop("max_round_trip_change_ns", None)
        elif node.max_round_trip_change_ns:
            limits["max_round_trip_change_ns"] = node.max_round_trip_change_ns
        window_s = self.classes.document.get("peer_floor_window_s")
        if window_s and "floor_window_s" in limits and node.name in parent.parents:
            limits["floor_window_s"] = window_s
        return limits

    def get_surveyed_limits(self, node: Node, parent: Node) -> Table:
        """Returns the path limits with the link's survey, but without its calibration."""
        limits = self.get_class_limits(node, parent)
        if "floor_window_s" not in limits:
            return limits
        key = make_link_key(node, parent)
        if (surveyed_ns := self.state.get_round_trip_ns(key)) is None:
            return limits
        class_minimum_ns = limits.get("min_round_trip_ns", 0)
        limits["min_round_trip_ns"] = self.model.subtract_cooling(surveyed_ns)
        # A node's survey is below its declared minimum only if round trips have refuted that.
        if math.floor(class_minimum_ns) <= surveyed_ns:
            limits["min_round_trip_ns"] = max(limits["min_round_trip_ns"], class_minimum_ns)
        # Only a survey shows whether a calibration is of the recorded route or of a longer one.
        if can_route_change(node, parent) or key in self.state.lengthened_links:
            return limits
        allowance_ns = surveyed_ns - limits["min_round_trip_ns"]
        if node.address in self.state.capped_nodes and can_cap_surveys(node) and allowance_ns > 0:
            limits["cooling_allowance_ns"] = allowance_ns
        else:
            del limits["floor_window_s"]
        return limits

    def get_path_limits(self, node: Node, parent: Node) -> Table:
        limits = self.get_surveyed_limits(node, parent)
        if not self.state.calibrations and not self.state.disabled_calibrations:
            return limits
        if make_address_key(node, parent) in self.state.disabled_calibrations:
            limits.pop("max_asymmetry_change_ns", None)
        key = make_link_key(node, parent)
        calibration = self.state.calibrations.get(key)
        if calibration and self.state.get_round_trip_ns(key) and "floor_window_s" not in limits:
            limits["delay_asymmetry_ns"], limits["max_asymmetry_ns"] = calibration
            limits["min_round_trip_ns"] = min(
                limits["min_round_trip_ns"], self.state.calibrated_round_trips_ns.get(key, 0)
            )
        return limits
