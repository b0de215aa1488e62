"""Finds the edits of a configuration that withdraw a limit on which the node's time has rested."""

import math

from .classes import DEFAULT_MAX_STEERING_PPB, Table
from .config_digest import flatten_members
from .declarations import DEFAULT_PATH_LIMITS, PATH_LIMIT_KEYS, list_withdrawn_keys

NODE_LIMIT_KEYS = {
    "network": ("max_timestamp_error_ns",),
    "oscillator": ("max_offset_ppb", "max_drift_ppb_per_s", "max_wander_ppb"),
    "reference": ("max_error_ns", "max_steering_ppb"),
}


def list_withdrawn_path_keys(old_limits: Table, new_limits: Table) -> list[str]:
    """`old_limits` must include DEFAULT_PATH_LIMITS."""
    # Commissioning removes the window.
    new_limits = DEFAULT_PATH_LIMITS | {"floor_window_s": 0} | new_limits
    # The old interval holds if it contains the new one, as after a calibration.
    old_ns, new_ns = (table.get("max_asymmetry_ns", math.inf) for table in (old_limits, new_limits))
    shift_ns = abs(new_limits["delay_asymmetry_ns"] - old_limits["delay_asymmetry_ns"])
    if new_ns < old_ns and shift_ns + new_ns <= old_ns:
        new_limits["delay_asymmetry_ns"] = old_limits["delay_asymmetry_ns"]
    return list_withdrawn_keys(old_limits, new_limits)


def extract_node_limits(config: Table) -> Table:
    limits = {"max_steering_ppb": DEFAULT_MAX_STEERING_PPB} if "parent" not in config else {}
    for name, keys in NODE_LIMIT_KEYS.items():
        limits |= {key: value for key, value in config.get(name, {}).items() if key in keys}
    return limits


def extract_path_limits(config: Table) -> dict[str, Table]:
    """Returns the limits of each link, by the parent's address."""
    return {
        table["address"]: DEFAULT_PATH_LIMITS
        | {key: value for key, value in table.items() if key in PATH_LIMIT_KEYS}
        for table in config.get("parent", ())
    }


def withdraws_exported_limit(
    node_limits: Table, path_limits: dict[str, Table], config: Table
) -> bool:
    """Returns whether `config` withdraws one of the limits, or a link of `path_limits`."""
    old_limits = {key: value for key, value in node_limits.items() if key.startswith("max_")}
    new_path_limits = extract_path_limits(config)
    return bool(list_withdrawn_keys(old_limits, extract_node_limits(config))) or any(
        address not in new_path_limits or list_withdrawn_path_keys(limits, new_path_limits[address])
        for address, limits in path_limits.items()
    )


def extract_unexported_limits(config: Table) -> dict[str, Table]:
    """Returns, by table, the limits that only settings give and that no daemon's metrics show."""
    tables = {table["address"]: table.get("third_party", {}) for table in config.get("parent", ())}
    output, reference = config.get("output", {}), config.get("reference", {})
    tables["output"] = {}
    if output.get("steer_phc"):
        # Without a key, the driver's value holds, which the plan does not know.
        tables["output"] = {
            "min_kept_adjustment": {False: 0, None: 1, True: 2}[output.get("phc_keeps_adjustment")],
            "max_resolution_ppb": output.get("phc_resolution_ppb", 0),
        }
    # Either key declares that `[oscillator]` holds without the reference.
    has_holdover = "holdover_budget_ns" in reference or reference.get("healthy_holdover_ns")
    tables["reference"] = {"has_holdover": True} if has_holdover else {}
    for name in config.keys() - {*NODE_LIMIT_KEYS, "parent", "output", "server"}:
        if isinstance(config[name], dict):
            entries = flatten_members(config[name].items(), "", {})
            tables[name] = {key: value for key, value in entries.items() if key.startswith("max_")}
    return tables


def withdraws_unexported_limit(old_config: Table, config: Table) -> bool:
    parent_tables = (*old_config.get("parent", ()), *config.get("parent", ()))
    has_equal_tables = old_config | {"parent": None} == config | {"parent": None}
    if has_equal_tables and not any("third_party" in table for table in parent_tables):
        return False
    new_tables = extract_unexported_limits(config)
    return any(
        list_withdrawn_keys(table, new_tables.get(name, {}))
        for name, table in extract_unexported_limits(old_config).items()
    )
