"""The digests by which a daemon identifies its configuration; see config_digest.cpp."""

import functools
import hashlib
import json
import subprocess
import tempfile
from collections.abc import Iterable
from typing import NamedTuple

from .classes import Table
from .client_ports import convert_parents_to_ports
from .config_text import format_config
from .installation import SYNCTREECTL

MINIMAL_CONFIG = {"role": "radio", "parent": [{"address": "192.0.2.1"}]}
EDIT_TIME_KEY = "limits_edit_time_ms"


class ConfigDigest(NamedTuple):
    digest: str
    restart_digest: str
    clients_digest: str
    paths_digest: str
    keys: str  # "ID:FINGERPRINT" of each accepted key, by ID, separated by spaces.
    limits_edit_time_ms: int


def load_with_daemon(config: Table, key_text: str = "") -> Table:
    """Returns the output of `synctreectl config-digest`, or raises ValueError with its cause.

    `key_text` replaces the key file, in a copy that has no file name.
    """
    with tempfile.TemporaryFile() as key_file, tempfile.NamedTemporaryFile() as config_file:
        key_file.write(key_text.encode(errors="surrogateescape"))
        key_file.flush()
        key_path = f"/dev/fd/{key_file.fileno()}"
        if "authentication" in config:
            config = config | {"authentication": config["authentication"] | {"sa_file": key_path}}
        config_file.write(format_config(config).encode())
        config_file.flush()
        result = subprocess.run(
            [SYNCTREECTL, "config-digest", config_file.name],
            capture_output=True,
            text=True,
            pass_fds=[key_file.fileno()],
        )
    if result.returncode == 0:
        return json.loads(result.stdout)
    cause = result.stderr.strip().removeprefix("synctreectl: ").replace(key_path, "sa.cfg")
    raise ValueError(cause.partition(": ")[2] if cause.startswith(config_file.name) else cause)


@functools.cache
def get_restart_prefixes() -> tuple[str, ...]:
    keys = load_with_daemon(MINIMAL_CONFIG)["restart_keys"]
    return tuple(key + separator for key in keys for separator in ".=")


def flatten_members(members: Iterable[tuple[object, object]], prefix: str, entries: Table) -> Table:
    """Adds each scalar to `entries`, by its dotted path, and returns `entries`."""
    for key, value in members:
        if type(value) is dict:
            flatten_members(value.items(), f"{prefix}{key}.", entries)
        elif type(value) is list:
            flatten_members(enumerate(value), f"{prefix}{key}.", entries)
        else:
            entries[f"{prefix}{key}"] = value
    return entries


def format_lines(table: Table) -> list[str]:
    return [
        f'{path}="{value}"\n'
        if type(value) is str
        else f"{path}={str(value).lower()}\n"
        if type(value) is bool
        else f"{path}={value:.17g}\n"
        for path, value in sorted(flatten_members(table.items(), "", {}).items())
    ]


def hash_lines(lines: list[str]) -> str:
    return hashlib.sha256("".join(lines).encode()).hexdigest()[:16]


def compute_clients_digest(config: Table) -> str:
    networks = config.get("server", {}).get("allowed_networks", [])
    return hash_lines(format_lines({"server.allowed_networks": networks}))


def list_selected_associations(config: Table) -> list[int]:
    """Returns each spp that a parent, a network or an Ethernet port selects."""
    config = convert_parents_to_ports(config)
    networks = config.get("authentication", {}).get("network", ())
    tables = (*config.get("parent", ()), *networks, *config.get("ethernet_port", ()))
    return [keys["spp"] for table in tables if (keys := table.get("authentication"))]


def compute_config_digest(
    config: Table,
    keys: str,
    allows_mutable: bool,
    other_keys: Iterable[str] = (),
    link_checksum: str = "",
) -> ConfigDigest:
    """`keys` and `allows_mutable` describe the node's association, and `other_keys` the others."""
    table = convert_parents_to_ports(config).copy()
    paths, edit_time_ms = table.pop("paths", {}), table.pop(EDIT_TIME_KEY, 0)
    if "authentication" in table:
        table |= {"authentication.keys": keys, "authentication.allow_mutable": allows_mutable}
        table["authentication.other_keys"] = list(other_keys)
        if link_checksum:
            table["authentication.link_keys"] = link_checksum
    lines, prefixes = format_lines(table), get_restart_prefixes()
    return ConfigDigest(
        hash_lines(lines),
        hash_lines([line for line in lines if line.startswith(prefixes)]),
        compute_clients_digest(config),
        hash_lines(format_lines({"paths": paths})),
        table.get("authentication.keys", ""),
        edit_time_ms,
    )
