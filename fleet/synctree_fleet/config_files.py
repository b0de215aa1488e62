"""Writes `configs/NAME.toml`, with the time of the last edit of a limit."""

import os
import time
from collections.abc import Iterable, Iterator
from pathlib import Path

from .classes import Table
from .client_ports import convert_ports_to_parents
from .config_text import CONFIG_HEADER, parse_config
from .inventory import Node
from .limit_edits import (
    extract_node_limits,
    extract_path_limits,
    withdraws_exported_limit,
    withdraws_unexported_limit,
)
from .node_config import ConfigBuilder, set_edit_time
from .transaction import Transaction


def iterate_configs(directory: Path, excluded_names: Iterable[str]) -> Iterator[tuple[str, bytes]]:
    """Yields the path and content of each configuration that an earlier plan wrote."""
    file_names = set(os.listdir(directory / "configs"))
    for file_name in file_names.difference([f"{name}.toml" for name in excluded_names]):
        path = directory / "configs" / file_name
        if path.suffix == ".toml" and path.is_file():
            if (content := path.read_bytes()).startswith(CONFIG_HEADER.encode()):
                yield os.fspath(path), content


def find_edit(old_content: bytes, config: Table) -> tuple[bool, bool]:
    """Returns whether `config` withdraws a limit that daemons export, and one that they do not."""
    try:
        old_config = convert_ports_to_parents(parse_config(old_content.decode()))
        limits = extract_node_limits(old_config), extract_path_limits(old_config)
        return withdraws_exported_limit(*limits, config), withdraws_unexported_limit(
            old_config, config
        )
    except (ValueError, LookupError, TypeError, AttributeError):
        return False, False  # No daemon accepts the old file, so no time has rested on it.


def has_changed_since(path: str, time_ns: int) -> bool:
    try:
        return os.stat(path).st_ctime_ns > time_ns
    except FileNotFoundError:
        return True


def write_outdated_configs(
    builder: ConfigBuilder, nodes: list[Node], stamp_time_ns: int | None, transaction: Transaction
) -> dict[str, tuple[int, bool]]:
    """Skips an unaffected node whose file has not changed since `stamp_time_ns`."""
    plan = builder.plan
    if plan.affected_names is not None and stamp_time_ns is not None:
        nodes = [
            node
            for node in nodes
            if node.name in plan.affected_names
            or has_changed_since(plan.get_config_path(node.name), stamp_time_ns)
        ]
    return write_configs(builder, nodes, transaction)


def write_configs(
    builder: ConfigBuilder, nodes: Iterable[Node], transaction: Transaction
) -> dict[str, tuple[int, bool]]:
    """Returns the new members of `planned_edits`."""
    state, edits, texts = builder.plan.state, {}, {}
    for node in nodes:
        if node.third_party:
            continue
        config, file_name = builder.build_config(node), f"configs/{node.name}.toml"
        planned_ms, is_unexported = state.planned_edits.get(node.name, (0, False))
        edit_time_ms = max(planned_ms, state.edit_times_ms.get(node.name, 0))
        text = builder.format_node_config(node, set_edit_time(config, edit_time_ms))
        if (old_content := transaction.read_file(file_name)) == text.encode():
            continue
        if old_content and any(edit := find_edit(old_content, config)):
            edit_time_ms = max(time.time_ns() // 10**6, edit_time_ms + 1)
            edits[node.name] = edit_time_ms, is_unexported or edit[1]
            text = builder.format_node_config(node, set_edit_time(config, edit_time_ms))
        texts[file_name] = text
    transaction.stage_texts(texts)
    return edits
