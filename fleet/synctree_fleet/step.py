"""Compares a node's running configuration with the plan, and selects the next one to install."""

import time
from collections.abc import Iterable
from dataclasses import dataclass, field

from .classes import Table
from .config_digest import ConfigDigest, compute_clients_digest
from .inventory import Node
from .key_plan import KeyPlan
from .key_step import KeyConflict, KeyState, select_key_state, set_authentication
from .limit_edits import extract_path_limits, withdraws_exported_limit
from .link_step import LinkStep
from .network_view import NetworkView
from .node_config import ConfigBuilder, set_edit_time
from .running_fleet import MEASURING_CONDITIONS, RunningNode
from .text_format import format_names
from .third_party_config import list_parents_requiring_upgrade, remove_third_party_radios


def remove_unreleased_path_keys(table: Table) -> None:
    """Release 0.7.0 rejects these, limits_edit_time_ms and reference.healthy_holdover_ns."""
    table.pop("max_round_trip_change_ns", None)
    if table.pop("cooling_allowance_ns", None):
        del table["floor_window_s"]


@dataclass
class Step:
    """What a node that does not run the plan needs next."""

    deferrals: list[str] = field(default_factory=list)  # Why it will not run the plan afterwards.
    awaits_link: bool = False  # A deferral ends once a link has locked or surveyed.
    config: Table | None = None  # None if nothing can be installed now.
    digest: ConfigDigest | None = None
    key_text: str | None = None
    action: str = "reload"
    is_disruptive: bool = False  # The node can lose its lock.
    edit_time_ms: int = 0
    extra_clients: dict[str, str] = field(default_factory=dict)  # Roles by address.


def has_digest(running: ConfigDigest | None, expected: ConfigDigest, config: Table) -> bool:
    """`[paths]` belongs to the host, unless the plan sets it."""
    return (
        running is not None
        and running.digest == expected.digest
        and running.limits_edit_time_ms >= expected.limits_edit_time_ms
        and ("paths" not in config or running.paths_digest == expected.paths_digest)
    )


class StepSelector:
    def __init__(self, view: NetworkView, starts_migration: bool = False) -> None:
        self.view, self.plan, self.state = view, view.plan, view.plan.state
        self.builder = ConfigBuilder(view.plan)
        self.declarations = self.builder.declarations
        self.key_plan = KeyPlan(view, starts_migration)
        self.ring = self.key_plan.ring
        # The clients beyond the plan that this run has installed on each server.
        self.extra_clients: dict[str, dict[str, str]] = {}
        # The values of each server's `clients_digest` with which it admits its planned clients.
        self.admitting_digests: dict[str, set[str]] = {}
        self.forces_corrections = False

    def get_digest(self, running: RunningNode) -> ConfigDigest | None:
        """For a daemon of 0.7.0, returns what `apply` has installed on it."""
        record = running.digest or self.state.installed_digests.get(running.address)
        return running.digest or (ConfigDigest(*record) if record else None)

    def compute_planned_digest(self, node: Node, config: Table) -> ConfigDigest:
        keys = self.key_plan.get_planned_keys(node)
        link_lines = self.key_plan.list_link_lines(node, config, keys, set())
        return self.key_plan.compute_digest(config, keys, link_lines)

    def format_planned_key_file(self, node: Node) -> str | None:
        keys, config = self.key_plan.get_planned_keys(node), self.builder.build_config(node)
        link_lines = self.key_plan.list_link_lines(node, config, keys, set())
        return self.key_plan.format_key_file(config, keys, link_lines)

    def get_running_keys(self, name: str) -> KeyState | None:
        if not (running := self.view.nodes.get(name)):
            return None
        if "key_id" not in running.measurement:
            return KeyState()
        key_id, digest = int(running.measurement["key_id"]), self.get_digest(running)
        keys = digest.keys.split() if digest else []
        active_key = next((key for key in keys if key.startswith(f"{key_id}:")), None)
        if not active_key:
            keys = [active_key := self.ring.find_key(key_id) or f"{key_id}:unknown"]
        return KeyState(frozenset(keys), active_key, running.authentication_mode == "enforced")

    def shows_config(self, running: RunningNode, config: Table, digest: ConfigDigest) -> bool:
        """Returns whether everything that the daemon exports agrees with `config`."""
        if running.digest:
            return has_digest(running.digest, digest, config)
        exported = config["network"] | config["oscillator"] | config.get("reference", {})
        return (
            running.role == config["role"]
            and ("max_error_ns" in running.limits) == ("reference" in config)
            and all(exported.get(key, value) == value for key, value in running.limits.items())
            and running.limits["interface"] == exported.get("interface", "")
            and running.measurement.get("key_id")
            == config.get("authentication", {}).get("active_key_id")
            and {address: link.limits for address, link in running.links.items()}
            == extract_path_limits(config)
        )

    def runs_config(self, running: RunningNode, config: Table, digest: ConfigDigest) -> bool:
        return has_digest(self.get_digest(running), digest, config) and self.shows_config(
            running, config, digest
        )

    def finish_config(self, name: str, config: Table, edit_time_ms: int) -> Table:
        if not self.view.is_released_daemon(name):
            return set_edit_time(config, edit_time_ms)
        remove_third_party_radios(config)
        config.pop("neighbor", None)
        for table in config.get("parent", ()):
            remove_unreleased_path_keys(table)
        if "healthy_holdover_ns" in config.get("reference", ()):
            config["reference"] = config["reference"].copy()
            del config["reference"]["healthy_holdover_ns"]
        return config

    def compute_path_limits(self, node: Node) -> dict[str, Table]:
        """Returns `extract_path_limits` of the planned configuration, without building that."""
        tables = [
            {"address": parent.address} | self.declarations.get_path_limits(node, parent)
            for parent in map(self.view.inventory.__getitem__, node.parents)
        ]
        return extract_path_limits({"parent": tables})

    def runs_plan(self, name: str) -> bool:
        node, running = self.view.inventory[name], self.view.nodes.get(name)
        if not running:
            return False
        # This avoids the digest for the nodes that `commission` has just changed.
        if running.digest and self.compute_path_limits(node) != {
            address: link.limits for address, link in running.links.items()
        }:
            return False
        config = self.builder.build_config(node)
        config = self.finish_config(name, config, self.state.edit_times_ms.get(name, 0))
        return self.runs_config(running, config, self.compute_planned_digest(node, config))

    def has_withdrawn_limit(self, name: str) -> bool:
        """Returns whether the node runs with a limit or parent that the plan no longer has."""
        node, running = self.view.inventory[name], self.view.nodes.get(name)
        if not running:
            return False
        limits = self.compute_path_limits(node)
        return bool(running.list_withdrawn_keys(node, self.declarations)) or any(
            address not in limits
            or link.list_withdrawn_keys(limits[address])
            or link.measurement.get("floor_lowered")
            for address, link in running.links.items()
        )

    def get_admitting_digests(self, server: Node) -> set[str]:
        if server.name not in self.admitting_digests:
            config = self.builder.build_config(server)
            self.admitting_digests[server.name] = {compute_clients_digest(config)}
        return self.admitting_digests[server.name]

    def admits_clients(self, server: Node) -> bool:
        if server.third_party:
            return True
        running = self.view.nodes.get(server.name)
        if not running or running.address != server.address:
            return False
        digest = self.get_digest(running)
        return bool(digest and digest.clients_digest in self.get_admitting_digests(server))

    def select_extra_clients(self, node: Node, step: Step) -> None:
        clients = self.view.find_unplanned_clients(node) if node.role != "radio" else {}
        if not clients:
            return
        names = format_names([name or address for address, name in clients.items()])
        step.deferrals.append(f"it also admits {names}, which may still use it")
        inventory = self.view.inventory
        roles = {
            address: inventory[name].role if name in inventory else "relay"
            for address, name in sorted(clients.items())
        }
        # The list shrinks once, when the last of them has left.
        installed_roles = self.extra_clients.get(node.name, {})
        step.extra_clients = installed_roles if installed_roles.keys() >= roles.keys() else roles

    def list_peer_keys(self, node: Node, step: Step) -> dict[str, KeyState | None]:
        view = self.view
        names = [*view.list_parent_names(node.name), *view.list_client_names(node.name)]
        names += self.plan.neighbor_names.get(node.name, ())
        names = [name for name in names if not view.inventory[name].third_party]
        peers = {name: self.get_running_keys(name) for name in names}
        # Nothing shows the keys of a peer that has left the plan.
        if running := view.nodes.get(node.name):
            for address, link in running.links.items():
                if address not in view.server_names and not link.is_silent:
                    peers[address] = None
        if step.extra_clients:
            clients = view.find_unplanned_clients(node).items()
            peers |= {address: None for address, name in clients if name not in view.inventory}
        return peers

    def keep_surveyed_interface(self, node: Node, config: Table, step: Step) -> None:
        """A server keeps its interface until no client declares a round trip that it had there."""
        running = self.view.nodes.get(node.name)
        if not running or running.limits["interface"] == config["network"].get("interface", ""):
            return
        names = []
        for name in self.view.list_client_names(node.name):
            client, running_client = self.view.inventory[name], self.view.nodes.get(name)
            if not running_client:
                names += [name] if name not in self.view.stopped_names else []
            elif link := running_client.links.get(running.address):
                is_planned = node.name in client.parents
                limits = self.declarations.get_path_limits(client, node) if is_planned else {}
                names += [name] if "min_round_trip_ns" in link.list_withdrawn_keys(limits) else []
        if names:
            step.deferrals.append(
                f"a survey of its interface may be declared by {format_names(names)}"
            )
            config["network"] |= {key: running.limits[key] for key in ("interface", "timestamping")}
            if not running.limits["interface"]:
                del config["network"]["interface"]

    def needs_restart(
        self, node: Node, running: RunningNode, config: Table, keys: KeyState
    ) -> bool:
        old_digest, digest = self.get_digest(running), self.key_plan.compute_digest(
            config, keys, []
        )
        if old_digest and (
            old_digest.restart_digest != digest.restart_digest
            or ("paths" in config and old_digest.paths_digest != digest.paths_digest)
        ):
            return True
        if running.digest:
            return False
        limits = {"interface": ""} | config["network"] | config["oscillator"]
        return (
            (running.role, running.address) != (node.role, node.address)
            or node.name in self.state.former_endpoints
            or ("max_error_ns" in running.limits) != ("reference" in config)
            or any(limits.get(key, value) != value for key, value in running.limits.items())
        )

    def list_dependent_clients(self, server: Node) -> list[str]:
        """Returns the nodes that are to have another path, but can only lock through `server`."""
        view, names = self.view, []
        for name, parent in view.iterate_affected_links(server.name):
            other_names = [item for item in view.inventory[name].parents if item != parent]
            address = view.get_address(parent)
            if running := view.nodes.get(name):
                others = running.links.keys() - {address}
                # A daemon can serve time although its host refuses the connection to the metrics.
                has_lock = view.has_lock_from(name, address) or (
                    parent in view.stopped_names and view.has_usable_link(name, address)
                )
                is_dependent = (
                    has_lock
                    and not running.follows_reference
                    and bool(others or any(map(view.is_serving, other_names)))
                    and (
                        name in view.disrupted_names
                        or not view.has_usable_path(name, others, server.name)
                    )
                )
            else:
                is_dependent = (
                    view.is_serving(parent)
                    and name not in view.stopped_names
                    and not any(map(view.is_serving, other_names))
                )
            if is_dependent and view.has_configured_path([name], server.name):
                names.append(name)
        return list(dict.fromkeys(names))

    def list_parents_in_other_domain(self, node: Node, addresses: Iterable[str]) -> list[str]:
        """Returns none if `node` has no lock to lose, or could lock in its planned domain."""
        view, names = self.view, []
        if not view.is_serving(node.name) or view.is_time_source(node.name):
            return []
        for name in filter(None, map(view.server_names.get, addresses)):
            if name in view.nodes and view.nodes[name].domain not in (None, node.settings.domain):
                names.append(name)
            elif view.is_serving(name):
                return []
        return names

    def select_edit_time_ms(self, name: str, is_withdrawal: bool) -> int:
        running = self.view.nodes.get(name)
        running_ms = running.digest.limits_edit_time_ms if running and running.digest else 0
        time_ms = max(running_ms, self.state.edit_times_ms.get(name, 0))
        planned_ms, is_unexported = self.state.planned_edits.get(name, (0, False))
        # The time of the plan would be too early: a client ignores an edit from before its start.
        if is_withdrawal or (planned_ms > time_ms and (is_unexported or not running)):
            return max(time.time_ns() // 10**6, time_ms + 1, planned_ms + 1)
        return time_ms

    def select_links(self, node: Node, is_restart: bool) -> tuple[LinkStep, bool]:
        """Also returns whether the node's bound can be false until it has its planned limits."""
        links, running = LinkStep(self.builder, self.view, node), self.view.nodes.get(node.name)
        links.add_planned_links(self.admits_clients)
        if not running:
            return links, False
        if not running.digest:
            for table in links.tables.values():
                remove_unreleased_path_keys(table)
        keys = running.list_withdrawn_keys(node, self.declarations)
        is_correction = any(key.startswith("max_") for key in keys) or any(
            map(links.corrects_limit, links.parents.keys() & links.links.keys())
        )
        links.retain_unplanned_links()
        # No link keeps the lock across a restart of the daemon.
        if not is_restart and not (is_correction and self.forces_corrections):
            links.retain_last_usable_link()
        return links, is_correction

    def select_step(self, name: str) -> Step | None:
        """Returns None if the node runs the plan."""
        node, running, step = self.view.inventory[name], self.view.nodes.get(name), Step()
        if not running and name not in self.view.stopped_names:
            return Step(["it has no metrics of release 0.7.0 or later, so its state is unknown"])
        if self.runs_plan(name):
            return None
        self.select_extra_clients(node, step)
        planned_keys = self.key_plan.get_planned_keys(node)
        try:
            keys, deferral = select_key_state(
                self.ring,
                planned_keys,
                self.get_running_keys(name),
                self.list_peer_keys(node, step),
            )
        except KeyConflict as error:
            return Step([str(error)])
        step.deferrals += [deferral] if deferral else []
        # Of the parents, only an Ethernet client port affects `needs_restart`.
        has_client_port = any(self.view.inventory[parent].third_party for parent in node.parents)
        config = self.builder.build_config(
            node, None if has_client_port else [], step.extra_clients
        )
        if self.view.is_released_daemon(name):
            if names := list_parents_requiring_upgrade(config):
                return Step([f"release 0.7.0 cannot use {format_names(names)}; upgrade synctreed"])
            remove_third_party_radios(config)
        set_authentication(self.ring, config, keys, planned_keys)
        self.keep_surveyed_interface(node, config, step)
        is_restart = not running or self.needs_restart(node, running, config, keys)
        links, is_correction = self.select_links(node, is_restart)
        step.deferrals += links.deferrals
        step.awaits_link = links.awaits_link
        if node.parents:
            if not links.tables:
                return step
            config["parent"] = list(links.tables.values())
            if names := self.list_parents_in_other_domain(node, links.tables):
                deferral = f"it waits for the planned domain on {format_names(names)}"
                return Step([deferral], awaits_link=True)
        if node.role != "radio":
            self.get_admitting_digests(node).add(compute_clients_digest(config))

        old_limits = {address: link.limits for address, link in links.links.items()}
        is_withdrawal = bool(
            running and withdraws_exported_limit(running.limits, old_limits, config)
        )
        step.edit_time_ms = self.select_edit_time_ms(name, is_withdrawal)
        config = self.finish_config(name, config, step.edit_time_ms)
        link_lines = self.key_plan.list_link_lines(node, config, keys, set(step.extra_clients))
        digest = self.key_plan.compute_digest(config, keys, link_lines)
        if running and self.runs_config(running, config, digest):
            return step
        restarted_links = map(links.links.__getitem__, links.list_restarted_addresses())
        step.is_disruptive = (
            is_restart
            or is_withdrawal
            or any(link.condition in MEASURING_CONDITIONS for link in restarted_links)
        )
        # The clients must rather hold over than keep a false bound for an unlimited time.
        if step.is_disruptive and not (is_correction and self.forces_corrections):
            if names := self.list_dependent_clients(node):
                deferral = f"no other parent is usable for {format_names(names)}"
                return Step([deferral], awaits_link=True)
        step.config, step.digest, step.action = (
            config,
            digest,
            "restart" if is_restart else "reload",
        )
        step.key_text = self.key_plan.format_key_file(config, keys, link_lines)
        return step
