"""Selects between the shared key and link keys, and formats each node's key file."""

import functools
import os
from collections.abc import Iterable

from .classes import Table
from .config_digest import (
    ConfigDigest,
    compute_config_digest,
    hash_lines,
    list_selected_associations,
)
from .files import InputError
from .inventory import Node
from .key_file import (
    SA_FILE_PATH,
    KeyRing,
    describe_association,
    extract_association,
    format_keys,
    load_key_ring,
    select_active_key,
)
from .key_step import KeyState
from .link_keys import LINK_KEYS_NAME, compute_revocation_id, get_key_id
from .network_view import NetworkView
from .text_format import format_names
from .transaction import Transaction


class KeyPlan:
    def __init__(self, view: NetworkView, starts_migration: bool) -> None:
        """Without `starts_migration`, a fleet that runs with the shared key keeps it."""
        self.view, self.plan, self.starts_migration = view, view.plan, starts_migration
        self.ring = KeyRing("", frozenset(), False, {})
        self.shared_keys = KeyState()
        is_authenticated = self.plan.classes.document["authentication"]
        if is_authenticated or os.path.exists(self.plan.directory / SA_FILE_PATH):
            self.ring = load_key_ring(self.plan.directory)
        if is_authenticated:
            select_active_key(self.plan, self.ring)
            active_key = self.ring.find_key(self.plan.state.active_key_id)
            self.shared_keys = KeyState(self.ring.planned_keys, active_key, True)

    @functools.cached_property
    def uses_link_keys(self) -> bool:
        """The view must have every node. A migration starts once no node runs release 0.7.0."""
        view = self.view
        if not self.shared_keys.active_key or not self.plan.classes.uses_derived_keys:
            return False
        key_texts = {node.digest.keys for node in view.nodes.values() if node.digest}
        if any(key in self.ring.links.root_secrets for text in key_texts for key in text.split()):
            return True
        return self.starts_migration and not any(map(view.is_released_daemon, view.inventory))

    @functools.cached_property
    def revocation_ids(self) -> set[int]:
        return set(map(compute_revocation_id, self.ring.links.revocations))

    def check_revocations(self, names: Iterable[str]) -> None:
        """Raises InputError if the plan would undo a revocation that one of `names` runs with.

        A root key that the server lacks is safe, because no revoked node has keys from it.
        """
        newer_names = [
            name
            for name in self.view.planned_clients.keys() & names
            if (running := self.view.nodes.get(name)) and running.digest
            if (revocation_id := running.measurement.get("revocation_id"))
            if revocation_id not in self.revocation_ids
            if self.ring.links.root_secrets
            if self.ring.links.planned_key in running.digest.keys.split()
        ]
        if newer_names:
            raise InputError(
                f"{self.plan.directory / LINK_KEYS_NAME} lacks a revocation that is installed on "
                f"{format_names(sorted(newer_names))}; restore the latest copy of the directory, "
                "or run plan --rotate-key"
            )

    def get_planned_keys(self, node: Node) -> KeyState:
        keys = self.shared_keys
        if self.uses_link_keys and not self.view.is_released_daemon(node.name):
            key = self.ring.links.planned_key
            keys = KeyState(frozenset([key]), key, True)
        if node.settings.get_value("authentication", "enforce", True):
            return keys
        return keys._replace(is_enforced=False)

    def list_link_lines(
        self, node: Node, config: Table, keys: KeyState, extra_addresses: set[str]
    ) -> list[str]:
        """Returns the lines of `[link_association]`, or none if `keys` are all shared."""
        ring, links = self.ring, self.ring.links
        if not keys.active_key or not ring.has_link_key(keys.keys):
            return []
        lines = ["spp 0", f"allow_mutable {ring.allows_mutable:d}"]
        lines.append(f"active_key_id {get_key_id(keys.active_key)}")
        is_server = node.role != "radio"
        tables = config.get("parent", ())
        parents = [table["address"] for table in tables if "authentication" not in table]
        for key in format_keys(keys.keys).split():
            if key in links.root_secrets:
                lines += links.iterate_key_lines(key, node.address, is_server, parents)
                for table in config.get("neighbor", ()):
                    lines.append(links.format_neighbor_line(key, node.address, table["address"]))
            else:
                lines.append(" ".join(ring.key_lines[key].split()))
        if is_server:
            addresses = {client.address for client in self.view.planned_clients[node.name]}
            networks = node.settings.get_value("server", "allowed_networks", [])
            lines += links.list_generation_lines(
                node.address, addresses.union(extra_addresses, parents), networks
            )
        return lines

    def format_key_file(self, config: Table, keys: KeyState, link_lines: list[str]) -> str | None:
        """With link keys, the file has only the shared keys that a table of `config` selects."""
        if not link_lines:
            return self.ring.format_key_file(keys.keys) if keys.active_key else None
        spps = dict.fromkeys(list_selected_associations(config))
        sections = [extract_association(self.ring.text, spp) for spp in spps]
        return "\n".join([*sections, "[link_association]", *link_lines, ""])

    def compute_digest(self, config: Table, keys: KeyState, link_lines: list[str]) -> ConfigDigest:
        ring = self.ring
        spps = [spp for spp in list_selected_associations(config) if spp or link_lines]
        return compute_config_digest(
            config,
            format_keys(keys.keys),
            ring.allows_mutable,
            [describe_association(ring.text, spp) for spp in spps],
            hash_lines(["\n".join(link_lines), "\n"]) if link_lines else "",
        )

    def revoke_retired_addresses(self) -> None:
        """Call it after `NetworkView.prune_history`."""
        if self.ring.links.retired_names:
            addresses = {node.address for node in self.view.nodes.values()}
            addresses.update(*map(str.split, self.plan.state.removed_links))
            self.ring.links.revoke_retired_addresses(addresses)

    def save_keys(self) -> None:
        if self.ring.planned_keys:
            with Transaction(self.plan.directory) as transaction:
                self.ring.write_known_keys(transaction)
