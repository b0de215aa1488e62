"""Installs steps until every node runs the plan, or no further step is safe.

Each step follows from the nodes' present state, so a run that was killed needs no recovery.
"""

import hashlib
import itertools
import time
from collections.abc import Collection, Iterable
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple

from .config_files import write_configs
from .installer import Installer
from .inventory import Inventory, index_clients
from .network_view import NetworkView
from .plan import Plan
from .plan_stamp import find_stamp_time_ns, renew_stamp
from .running_fleet import NodeReader, RunningNode, extract_link_options
from .step import Step, StepSelector
from .text_format import format_count, format_names, truncate_lines
from .transaction import Transaction

# The batches of a level double up to this many commands for each job, so that a harmful
# configuration reaches few nodes, and no command rests on an old state.
MAX_BATCH_SIZE_PER_JOB = 16
POLL_INTERVAL_S = 0.5
MAX_STATE_AGE_S = 10
SAVE_INTERVAL_S = 30
# Without a survey, a link to a locked parent is usable within 30 s.
RELOCK_TIMEOUT_S = 45
# A daemon reads its file within 4 s of a SIGHUP.
RELOAD_TIMEOUT_S = 10
# A scrape from before an installation is outdated long before this.
INSTALL_TIME_RETENTION_S = 3600


class RolloutOptions(NamedTuple):
    command: str
    job_count: int
    timeout_s: float
    # The command of `commission` may install no key file, so only `apply` replaces a shared key.
    starts_migration: bool = True


def group_by_depth(inventory: Inventory) -> list[list[str]]:
    """Returns the grandmasters, each level of relays, the relays without a path, and the radios."""
    clients = index_clients(inventory)
    levels = [[name for name in clients if inventory[name].role == "grandmaster"]]
    remaining_names = dict.fromkeys(name for name in clients if inventory[name].role == "relay")
    while levels[-1]:
        names = dict.fromkeys(client.name for name in levels[-1] for client in clients[name])
        levels.append([name for name in names if remaining_names.pop(name, True) is None])
    return [*levels, list(remaining_names), [name for name in inventory if name not in clients]]


class Rollout:
    def __init__(self, plan: Plan, reader: NodeReader, options: RolloutOptions) -> None:
        self.plan, self.state, self.reader, self.options = plan, plan.state, reader, options
        self.view = NetworkView(plan)
        self.selector = StepSelector(self.view, options.starts_migration)
        self.installer = Installer(plan.directory, options.command)
        self.pending: dict[str, Step] = {}
        self.failures: dict[str, str] = {}  # This run leaves these nodes alone.
        self.installed_steps: set[tuple[str, str]] = set()
        self.applied_count = 0
        self.is_halted = False
        self.edited_names: set[str] = set()  # Their files in `configs` have an outdated edit time.
        # A state from before this time may not show the effects of the last command.
        self.change_time_s = self.save_time_s = time.time()
        self.read_times_s: dict[str, float] = {}

    def read_nodes(self, names: Collection[str], min_time_s: float) -> None:
        if names:
            self.view.update_nodes(names, *self.reader.read_nodes(names, min_time_s))
            self.read_times_s |= dict.fromkeys(names, time.time())
            self.selector.key_plan.check_revocations(names)
        for running in filter(None, map(self.view.nodes.get, names)):
            self.restore_link_options(running)

    def restore_link_options(self, running: RunningNode) -> None:
        if not running.digest:
            records = self.state.installed_link_options.setdefault(running.address, {})
            for address in records.keys() & running.links.keys():
                link, options = running.links[address], records[address]
                link.options, link.has_unknown_options = options or {}, options is None

    def invalidate_link_options(self, steps: dict[str, Step]) -> None:
        """Stores the link options of 0.7.0 daemons that `steps` change as unknown."""
        is_changed = False
        for name, step in steps.items():
            running = self.view.nodes.get(name)
            if running and not running.digest and step.config:
                for table in step.config.get("parent", ()):
                    link = running.links.get(table["address"])
                    if (link.options if link else {}) != extract_link_options(table):
                        self.state.installed_link_options[running.address][table["address"]] = None
                        is_changed = True
        if is_changed:
            self.save_state()

    def refresh_neighbors(self, names: Iterable[str]) -> None:
        oldest_s = max(self.change_time_s, time.time() - MAX_STATE_AGE_S)
        neighbors = self.view.collect_neighbors(names) & self.read_times_s.keys()
        self.read_nodes(
            {name for name in neighbors if self.read_times_s[name] < oldest_s}, oldest_s
        )

    def record_edit_time(self, name: str, time_ms: int) -> None:
        if time_ms > self.state.edit_times_ms.get(name, 0):
            self.state.edit_times_ms[name] = time_ms
            self.edited_names.add(name)

    def finish_node(self, name: str) -> None:
        """Call it once the node runs the plan."""
        self.pending.pop(name, None)
        self.failures.pop(name, None)
        self.state.former_endpoints.pop(name, None)
        running, edit = self.view.nodes[name], self.state.planned_edits.pop(name, None)
        if running.digest:
            self.state.installed_digests.pop(running.address, None)
            self.state.installed_link_options.pop(running.address, None)
            self.record_edit_time(name, running.digest.limits_edit_time_ms)
        if edit:
            self.edited_names.add(name)

    def save_state(self) -> None:
        self.save_time_s = time.time()
        nodes = [self.plan.inventory[name] for name in self.edited_names]
        stamp_time_ns = find_stamp_time_ns(self.plan)
        with Transaction(self.plan.directory) as transaction:
            self.state.planned_edits |= write_configs(self.selector.builder, nodes, transaction)
            self.state.write_file(transaction)
        self.edited_names.clear()
        if stamp_time_ns is not None:
            renew_stamp(self.plan, stamp_time_ns)

    def report_progress(self, suffix: str = "") -> None:
        self.save_state()
        print(self.format_progress() + suffix, flush=True)

    def run_command(self, name: str, step: Step) -> int:
        assert step.config is not None
        node = self.plan.inventory[name]
        text = self.selector.builder.format_node_config(node, step.config)
        status = self.installer.install_config(node, step.action, text, step.key_text)
        self.state.install_times_s[node.address] = time.time()
        return status

    def shows_step(self, name: str, step: Step) -> bool:
        assert step.config is not None and step.digest is not None
        running = self.view.nodes.get(name)
        return bool(running and self.selector.shows_config(running, step.config, step.digest))

    def record_step(self, name: str, step: Step) -> None:
        assert step.config is not None and step.digest is not None
        self.applied_count += 1
        self.installed_steps.add((name, step.digest.digest))
        self.selector.extra_clients[name] = step.extra_clients
        self.record_edit_time(name, step.edit_time_ms)
        if not (running := self.view.nodes[name]).digest:
            self.state.installed_digests[running.address] = list(step.digest)
            self.state.installed_link_options[running.address] = {
                table["address"]: extract_link_options(table)
                for table in step.config.get("parent", ())
            }
            self.restore_link_options(running)

    def confirm_steps(self, steps: dict[str, Step], locked_names: set[str]) -> None:
        """Waits until each node shows its step, and each of `locked_names` is locked again."""
        unconfirmed_names = steps.keys() - self.failures.keys()
        names, start_s, nodes = set(steps), time.time(), self.view.nodes
        while names:
            self.read_nodes(names, read_time_s := time.time())
            for name in sorted(names):
                step, running = steps[name], nodes.get(name)
                if name in unconfirmed_names and self.shows_step(name, step):
                    unconfirmed_names.remove(name)
                    self.record_step(name, step)
                is_unlocked = name in locked_names and not (running and running.is_locked)
                timeout_s: float = (
                    RELOCK_TIMEOUT_S if is_unlocked or not running else RELOAD_TIMEOUT_S
                )
                if is_unlocked and running and running.is_acquiring:
                    timeout_s = self.options.timeout_s
                is_late = read_time_s - start_s >= min(timeout_s, self.options.timeout_s)
                if (is_unlocked or name in unconfirmed_names) and not is_late:
                    continue
                names.remove(name)
                if name in unconfirmed_names:
                    self.failures[name] = (
                        "it runs another configuration or key file than the command was to install"
                        if running
                        else "it has no metrics since the command"
                    )
                if is_unlocked:
                    causes = [self.failures.get(name), f"it has not locked since its {step.action}"]
                    self.failures[name], self.is_halted = "; ".join(filter(None, causes)), True
            if names:
                time.sleep(POLL_INTERVAL_S)

    def select_steps(self, names: Iterable[str]) -> dict[str, Step]:
        """Returns the steps that can run together."""
        steps = {}
        for name in names:
            if not (step := self.selector.select_step(name)):
                self.finish_node(name)
                continue
            self.pending[name] = step
            if step.digest and (name, step.digest.digest) in self.installed_steps:
                self.failures[name] = "it has left the configuration that the command had installed"
            elif step.config:
                steps[name] = step
                if step.is_disruptive:
                    self.view.disrupted_names.add(name)
        self.view.disrupted_names.clear()
        return steps

    def apply_batch(self, names: list[str]) -> int:
        """Returns the number of commands."""
        self.refresh_neighbors(names)
        if not (steps := self.select_steps(names)):
            return 0
        locked_names = set(filter(self.view.is_serving, steps))
        self.invalidate_link_options(steps)
        executor = ThreadPoolExecutor(self.options.job_count)
        try:
            statuses = list(executor.map(self.run_command, steps, steps.values()))
        finally:
            executor.shutdown(cancel_futures=True)
        for (name, step), status in zip(steps.items(), statuses):
            if status != 0:
                self.failures[
                    name
                ] = f"the command exited with status {status} for its {step.action}"
        self.change_time_s = time.time()
        self.confirm_steps(steps, locked_names)
        for name in steps:
            if name not in self.failures and self.selector.runs_plan(name):
                self.finish_node(name)
        if time.time() - self.save_time_s > SAVE_INTERVAL_S:
            self.report_progress()
        return len(steps)

    def apply_round(self, levels: list[list[str]]) -> int:
        """Offers each pending node one step. Returns the number of commands."""
        command_count, job_count = 0, self.options.job_count
        for level in levels:
            level[:] = [
                name for name in level if name in self.pending and name not in self.failures
            ]
            queue, batch_size = iter(level), job_count
            while not self.is_halted and (names := list(itertools.islice(queue, batch_size))):
                command_count += (count := self.apply_batch(names))
                batch_size = min(batch_size + count, MAX_BATCH_SIZE_PER_JOB * job_count)
        return command_count

    def list_waiting_names(self) -> list[str]:
        steps = self.pending.items()
        return [name for name, step in steps if step.awaits_link and name not in self.failures]

    def is_acquiring(self, names: list[str]) -> bool:
        """Returns whether a link of `names` or their neighbors is about to become usable."""
        neighbors = map(self.view.nodes.get, self.view.collect_neighbors(names))
        return any(running and running.is_acquiring for running in neighbors)

    def prune_history(self) -> None:
        """Also stores the keys, which must precede any command that installs them."""
        self.view.prune_history()
        self.selector.key_plan.revoke_retired_addresses()
        self.selector.key_plan.save_keys()

    def apply_steps(self) -> None:
        names = self.plan.list_daemon_names()
        self.read_nodes(names, self.change_time_s)
        # One lost reply among many must not leave a node pending.
        self.read_nodes(names - self.view.nodes.keys(), self.change_time_s)
        self.prune_history()
        for name in names:
            if self.selector.runs_plan(name):
                self.finish_node(name)
            else:
                self.pending[name] = Step()
        levels, progress_time_s = group_by_depth(self.plan.inventory), time.time()
        relock_timeout_s, acquiring_time_s = min(RELOCK_TIMEOUT_S, self.options.timeout_s), 0.0
        while self.pending.keys() - self.failures.keys() and not self.is_halted:
            pending_count, round_time_s = len(self.pending), time.time()
            if self.apply_round(levels) or len(self.pending) < pending_count:
                progress_time_s, self.selector.forces_corrections = time.time(), False
                continue
            if self.selector.forces_corrections or not (names := self.list_waiting_names()):
                return
            if self.is_acquiring(names):
                acquiring_time_s = round_time_s
                if round_time_s - progress_time_s >= self.options.timeout_s:
                    return
            elif round_time_s - max(progress_time_s, acquiring_time_s) >= relock_timeout_s:
                self.selector.forces_corrections = True
                continue
            if time.time() - self.save_time_s > SAVE_INTERVAL_S:
                self.report_progress(f" {names[0]}: {'; '.join(self.pending[names[0]].deferrals)}")
            time.sleep(max(POLL_INTERVAL_S, time.time() - round_time_s))
            self.change_time_s = time.time()

    def apply_plan(self) -> None:
        checksum = hashlib.sha256(self.options.command.encode(errors="surrogateescape")).hexdigest()
        if checksum != self.state.installing_command:
            self.state.installed_digests = {}
            for records in self.state.installed_link_options.values():
                records.clear()
            self.state.installing_command = checksum
        with self.installer:
            self.change_time_s = time.time()
            try:
                self.apply_steps()
                self.prune_history()
            finally:
                oldest_s, times_s = (
                    time.time() - INSTALL_TIME_RETENTION_S,
                    self.state.install_times_s,
                )
                self.state.install_times_s = {
                    key: times_s[key] for key in times_s if times_s[key] > oldest_s
                }
                self.save_state()
        if not self.pending:
            self.selector.ring.remove_earlier_keys()
            self.selector.key_plan.save_keys()

    def list_unverified_names(self) -> list[str]:
        """Returns the daemons of 0.7.0 on which the plan has been installed."""
        nodes = self.view.nodes.items()
        return sorted(name for name, node in nodes if not node.digest and name not in self.pending)

    def format_progress(self) -> str:
        applied = format_count(self.applied_count, "configuration")
        return f"Applied {applied}; {len(self.pending):,} pending."

    def format_summary(self) -> str:
        lines = truncate_lines(
            [f"Failed: {name}: {cause}" for name, cause in self.failures.items()]
        )
        if self.is_halted:
            lines.append("Stopped, because a node has lost its lock.")
        # The nodes without metrics come first, because others wait for them.
        steps = sorted(self.pending.items(), key=lambda item: item[0] in self.view.nodes)
        lines += truncate_lines(
            [
                f"Deferred: {name}: {'; '.join(step.deferrals)}"
                for name, step in steps
                if step.deferrals and name not in self.failures
            ]
        )
        nodes = self.view.nodes.items()
        if names := [
            name for name, node in nodes if not node.is_locked and name not in self.failures
        ]:
            lines.append(f"Not locked when last read: {format_names(sorted(names))}.")
        if names := self.list_unverified_names():
            lines.append(
                f"Installed but not verified: {format_names(names)}. Release 0.7.0 exports no "
                "digest; upgrade synctreed there."
            )
            if self.selector.key_plan.uses_link_keys:
                lines.append("Its peers have derived keys, which release 0.7.0 cannot use.")
        return "\n".join([*lines, self.format_progress()])
