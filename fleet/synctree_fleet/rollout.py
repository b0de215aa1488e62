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
from .commissioning_state import make_address_key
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
        self.node_indices = {name: index for index, name in enumerate(itertools.chain(*waves))}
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
        return any(step.is_withdrawal for step in self.pending.values())

    def list_surveyed_clients(self, node: Node) -> list[str]:
        """Returns the clients that run with a withdrawn min_round_trip_ns of a link to `node`.

        It omits those that precede `node` in the roll-out, because a ring would deadlock.
        """
        return [
            client.name
            for client in self.formatter.clients.get(node.name, ())
            if self.node_indices[client.name] > self.node_indices[node.name]
            and client.name in self.fleet
            and (link := self.fleet[client.name].links.get(node.address))
            and "min_round_trip_ns"
            in link.list_withdrawn_keys(self.declarations.get_path_limits(client, node))
        ]

    def select_step(self, name: str) -> ReloadStep | None:
        if name not in self.fleet:
            return ReloadStep(None, "no metrics, so its declarations are unknown")
        node = self.plan.inventory[name]
        step = StepSelector(self.declarations, node, self.fleet[name]).select_step()
        if step and "interface" in step.restart_keys:
            if client_names := self.list_surveyed_clients(node):
                deferral = f"a survey of its interface is declared by {format_names(client_names)}"
                return ReloadStep(None, deferral, step.is_withdrawal)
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
                path.write_text(
                    self.formatter.format_config(node, step.path_limits, step.retained_clients)
                )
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
                self.pending[name] = step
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
            names = [
                name
                for name in names
                if not (node := self.fleet.get(name)) or node.precedes_reload or not node.is_locked
            ]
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
