"""Runs --apply, wave by wave, for the nodes that lack their planned declarations."""

import contextlib
import dataclasses
import itertools
import os
import subprocess
import tempfile
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from .classes import Table
from .commissioning_state import make_address_key, make_link_key
from .inventory import Node
from .node_config import SA_FILE_NAME, ConfigFormatter
from .plan import Plan
from .prometheus_api import PrometheusClient
from .reload_step import ReloadStep, StepSelector, compute_digest
from .running_fleet import RunningFleet, fetch_running_fleet
from .scrapes import fetch_max_age_s
from .text_format import format_count, format_names, truncate_lines
from .transaction import Transaction

APPLY_JOB_COUNT = 16
# Between two batches of a wave, metrics above this age are fetched again.
BATCH_SIZE = 16 * APPLY_JOB_COUNT
MAX_METRICS_AGE_S = 60
LOCK_POLL_INTERVAL_S = 1


def index_dependent_clients(plan: Plan, fleet: RunningFleet) -> dict[str, list[Node]]:
    """Returns the nodes that show no usable planned parent, by each unplanned parent's address."""
    inventory, clients = plan.inventory, defaultdict(list)
    for key, name in plan.state.removed_links.items():
        if name in inventory and name not in fleet:
            address, _, parent_address = key.partition(" ")
            clients[parent_address].append(dataclasses.replace(inventory[name], address=address))
    for name, running in fleet.items():
        addresses = {inventory[parent_name].address for parent_name in inventory[name].parents}
        links = running.links
        if all(links[address].condition != "usable" for address in links.keys() & addresses):
            for address in links.keys() - addresses:
                clients[address].append(inventory[name])
    return clients


class Rollout:
    def __init__(
        self, plan: Plan, client: PrometheusClient, fleet: RunningFleet, waves: list[list[str]]
    ) -> None:
        self.plan, self.client, self.waves = plan, client, waves
        self.wave_indices = {name: index for index, wave in enumerate(waves) for name in wave}
        self.set_fleet(fleet)
        self.formatter = ConfigFormatter(plan)
        self.declarations = self.formatter.declarations
        self.pending = {name: step for name in plan.inventory if (step := self.select_step(name))}
        self.applied_count = 0
        self.failures: list[str] = []

    def set_fleet(self, fleet: RunningFleet) -> None:
        self.fleet, self.fetch_time_s = fleet, time.monotonic()
        self.dependent_clients = index_dependent_clients(self.plan, fleet)

    @property
    def has_withdrawals(self) -> bool:
        """Whether a pending node runs with a withdrawn limit, or does not export its limits."""
        return any(
            step.is_withdrawal or (name in self.fleet and self.fleet[name].limits is None)
            for name, step in self.pending.items()
        )

    def may_declare_survey(self, client: Node, server: Node) -> bool:
        """Returns false if a scrape shows no withdrawn min_round_trip_ns of the link."""
        running = self.fleet.get(client.name)
        if not running or running.precedes_reload:
            return True
        if not (link := running.links.get(server.address)):
            return False
        if link.limits is None:
            return StepSelector(self.declarations, client, running).has_outdated_limits()
        limits = self.declarations.get_path_limits(client, server)
        return "min_round_trip_ns" in link.list_withdrawn_keys(limits)

    def list_surveyed_clients(self, node: Node) -> list[str]:
        """Returns the planned and the retained clients that may declare a survey of `node`."""
        clients = itertools.chain(
            self.formatter.clients.get(node.name, ()), self.dependent_clients.get(node.address, ())
        )
        # Nothing shows that a recorded survey was made on the planned interface of such a node.
        includes_records = self.fleet[node.name].limits is None
        return [
            client.name
            for client in clients
            if self.may_declare_survey(client, node)
            or (includes_records and self.plan.state.get_round_trip_ns(make_link_key(client, node)))
        ]

    def defer_interface(self, node: Node, step: ReloadStep, client_names: list[str]) -> ReloadStep:
        """Keeps of `step` only the withdrawals for which a later server of the roll-out waits.

        Every ring has such a link, so its servers do not deadlock.
        """
        deferral = f"a survey of its interface may be declared by {format_names(client_names)}"
        running = self.fleet[node.name]
        if running.limits is None:
            deferral = (
                f"it does not export its interface, and {deferral}, so --apply installs nothing, "
                "not even a corrected limit; upgrade its synctreed, or install its configuration "
                "yourself if that keeps its interface"
            )
            return ReloadStep(None, deferral, step.is_withdrawal)
        if names := [name for name in client_names if name not in self.fleet]:
            deferral += (
                f"; restore the metrics of {format_names(names)}, or install those configurations "
                "yourself, and then its own"
            )
        links = {
            name: link
            for name in node.parents
            if (link := running.links.get(self.plan.inventory[name].address))
        }
        waiting_names = [
            name
            for name in links
            if self.wave_indices[name] >= self.wave_indices[node.name]
            and self.changes_interface(self.plan.inventory[name])
            and self.may_declare_survey(node, self.plan.inventory[name])
        ]
        if not waiting_names or step.path_limits is None:
            return ReloadStep(None, deferral, step.is_withdrawal)
        for name in links.keys() - waiting_names:
            step.path_limits[name] = links[name].get_limits(step.path_limits[name])
        keys = self.declarations.get_network_limits(node).keys()
        step.network_limits = {key: running.limits[key] for key in keys}
        step.restart_keys = [key for key in step.restart_keys if key not in keys]
        step.deferral = deferral
        return step

    def changes_interface(self, node: Node) -> bool:
        running = self.fleet.get(node.name)
        return bool(running and "interface" in running.list_restart_keys(node, self.declarations))

    def has_confirmed_lock(self, name: str) -> bool:
        running = self.fleet.get(name)
        return bool(running and running.is_locked and not running.precedes_reload)

    def is_acquiring_lock(self, name: str) -> bool:
        if not (running := self.fleet.get(name)):
            return False
        return running.precedes_reload or any(link.is_acquiring for link in running.links.values())

    def list_unlocked_alternates(self, name: str) -> list[str]:
        """Returns the other parents of the clients whose only locked parent is `name`."""
        parent_lists = {tuple(client.parents) for client in self.formatter.clients.get(name, ())}
        alternates = {
            alternate
            for parents in parent_lists
            if list(filter(self.has_confirmed_lock, parents)) == [name]
            for alternate in parents
            if alternate != name
        }
        return sorted(alternates)

    def defer_for_alternates(self, name: str, step: ReloadStep) -> ReloadStep:
        """Returns `step`, unless it can leave a client without a locked parent."""
        if step.path_limits is None or not step.may_lose_lock:
            return step
        names = self.list_unlocked_alternates(name)
        if step.corrects_limit:
            # The clients must rather hold over than keep a false bound for an unlimited time.
            names = list(filter(self.is_acquiring_lock, names))
        if not names:
            return step
        # A later wave could restart the clients' last usable links before such a server returns.
        # An alternate whose wave has not ended is no failure: it may need its own step to lock.
        wave_index = self.wave_indices[name]
        earlier_names = [item for item in names if self.wave_indices[item] < wave_index]
        for failure in (f"{item} has not locked" for item in earlier_names if item in self.fleet):
            if failure not in self.failures:
                self.failures.append(failure)
        deferral = (
            f"its clients need it until {format_names(names)} has locked; repeat the command then, "
            "or install its configuration yourself"
        )
        return ReloadStep(None, deferral, step.is_withdrawal)

    def select_step(self, name: str) -> ReloadStep | None:
        if name not in self.fleet:
            return ReloadStep(None, "no metrics, so its declarations are unknown")
        node = self.plan.inventory[name]
        step = StepSelector(self.declarations, node, self.fleet[name]).select_step()
        if step and ("interface" in step.restart_keys or self.fleet[name].limits is None):
            if client_names := self.list_surveyed_clients(node):
                step = self.defer_interface(node, step, client_names)
        clients = self.dependent_clients.get(node.address)
        if step and step.path_limits is not None and clients:
            names = format_names([client.name for client in clients])
            deferral = (
                f"it also allows {names}, which can use no planned parent yet; install those "
                "configurations yourself, and then its own"
            )
            step.deferral = "; ".join(filter(None, [step.deferral, deferral]))
            step.retained_clients = clients
        return step

    def refresh_metrics(self) -> None:
        self.set_fleet(fetch_running_fleet(self.plan, self.client))

    def record_application(self, node: Node, path_limits: dict[str, Table]) -> None:
        state, digest = self.plan.state, compute_digest(self.declarations, node, path_limits)
        state.applied_configs[node.address] = time.time(), digest
        for name, limits in path_limits.items():
            key = make_address_key(node, self.plan.inventory[name])
            state.applied_round_trips_ns.pop(key, None)
            if self.fleet[node.name].limits is None and "min_round_trip_ns" in limits:
                state.applied_round_trips_ns[key] = limits["min_round_trip_ns"]

    def run_command(self, name: str, step: ReloadStep, command: str) -> int:
        """Returns the exit status of `command`. A partial step gets a temporary configuration."""
        assert step.path_limits is not None
        node, path = self.plan.inventory[name], Path(self.plan.get_config_path(name)).absolute()
        with contextlib.ExitStack() as stack:
            if step.deferral:
                directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
                (directory / SA_FILE_NAME).symlink_to(path.with_name(SA_FILE_NAME))
                path = directory / path.name
                text = self.formatter.format_config(
                    node, step.path_limits, step.retained_clients, step.network_limits
                )
                path.write_text(text)
            environment = os.environ | {
                "SYNCTREE_NODE": name,
                "SYNCTREE_ADDRESS": node.address,
                "SYNCTREE_CONFIG": os.fspath(path),
                "SYNCTREE_ACTION": "restart" if step.restart_keys else "reload",
            }
            status = subprocess.call(command, shell=True, env=environment, stdin=subprocess.DEVNULL)
        if status == 0:
            self.record_application(node, step.path_limits)
        return status

    def apply_batch(self, names: list[str], command: str) -> list[str]:
        """Returns the locked nodes on which it has restarted a link."""
        if time.monotonic() - self.fetch_time_s > MAX_METRICS_AGE_S:
            self.refresh_metrics()
        steps = {}
        for name in names:
            del self.pending[name]
            if step := self.select_step(name):
                self.pending[name] = step = self.defer_for_alternates(name, step)
                if step.path_limits is not None:
                    steps[name] = step
        with ThreadPoolExecutor(APPLY_JOB_COUNT) as executor:
            statuses = list(
                executor.map(lambda name: self.run_command(name, steps[name], command), steps)
            )
        for (name, step), status in zip(steps.items(), statuses):
            self.applied_count += status == 0
            if status != 0:
                failure = f"--apply exited with status {status} for {name}"
                if step.restart_keys:
                    failure += f", which needs a restart to change {', '.join(step.restart_keys)}"
                self.failures.append(failure)
            elif not step.deferral:
                del self.pending[name]
        return [name for name in steps if steps[name].restarts_link and self.fleet[name].is_locked]

    def wait_for_locks(self, names: list[str]) -> None:
        """Waits for scrapes that show the servers `names` locked. The next wave needs them."""
        deadline_s = time.monotonic() + fetch_max_age_s(self.client, time.time())
        is_last_poll = False
        while names and not is_last_poll:
            time.sleep(LOCK_POLL_INTERVAL_S)
            is_last_poll = time.monotonic() >= deadline_s
            self.refresh_metrics()
            names = [name for name in names if not self.has_confirmed_lock(name)]
        self.failures += [f"{name} has not locked since its reload" for name in names]

    def apply_waves(self, command: str) -> None:
        """Ends after the first wave with a failure."""
        for wave_index, wave in enumerate(self.waves):
            names, restarted_names = [name for name in wave if name in self.pending], []
            if not names:
                continue
            try:
                for index in range(0, len(names), BATCH_SIZE):
                    restarted_names += self.apply_batch(names[index : index + BATCH_SIZE], command)
            finally:
                with Transaction(self.plan.directory) as transaction:
                    self.plan.state.write_file(transaction)
            later_names = itertools.chain(*self.waves[wave_index + 1 :])
            if restarted_names and not self.failures and self.pending.keys() & later_names:
                self.wait_for_locks(restarted_names)
            if self.failures:
                return

    def format_summary(self) -> str:
        steps = self.pending.items()
        deferrals = [f"Deferred: {name}: {step.deferral}" for name, step in steps if step.deferral]
        applied = format_count(self.applied_count, "configuration")
        total = f"Applied {applied}; {len(self.pending):,} pending for --apply."
        return "\n".join([*truncate_lines(self.failures), *truncate_lines(deferrals), total])
