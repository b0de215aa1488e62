"""Changes a tree of real daemons with `plan` and `apply` alone, and kills each first `apply`.

The last line is JSON. The exit status is 0 if every exit status of `apply` is true and no radio
loses its lock. Run it through `./run bench fleet operate`, which gives it its own namespaces.
"""

import argparse
import json
import os
import re
import shlex
import signal
import subprocess
import sys
import time
import tomllib
from collections.abc import Callable
from pathlib import Path
from typing import Any

from synctree_fleet.installation import PREFIX, SYNCTREECTL
from synctree_fleet.network_view import NetworkView
from synctree_fleet.plan import load_plan
from synctree_fleet.step import StepSelector

SYNCTREE_FLEET = PREFIX / "bin/synctree-fleet"
APPLY_SCRIPT = Path(__file__).resolve().with_name("apply_to_host.sh")
TIMEOUT_S = 120
SHARED_KEY_SETTING = "derived_keys = false\n"
# Software timestamps on a loaded host cannot prove the default budget.
CLASSES = """timestamping = "kernel"
phase_budget_ns = 1e6
[oscillator.host]
declared = { max_offset_ppb = 600000, max_wander_ppb = 2000 }
[link.loopback]
[settings.oscillator.host]
paths = { clock_page = "clock", control_socket = "control" }
[settings.grandmaster]
reference.source = "system_clock"
"""


def wait_until(condition: Callable[[], object], description: str) -> None:
    deadline_s = time.monotonic() + TIMEOUT_S
    while not condition():
        if time.monotonic() > deadline_s:
            sys.exit(f"timed out after {TIMEOUT_S} s: {description}")
        time.sleep(0.01)


class Tree:
    def __init__(
        self, directory: Path, relay_count: int, radio_count: int, programs: Path = PREFIX / "bin"
    ) -> None:
        self.directory, self.hosts, self.programs = directory, directory / "hosts", programs
        self.hosts.mkdir(parents=True)
        (self.hosts / "commands.log").touch()
        if programs != PREFIX / "bin":
            (self.hosts / "has-released-daemons").touch()
        self.command = shlex.join([str(APPLY_SCRIPT), str(self.hosts)])
        self.classes, self.host_indices = SHARED_KEY_SETTING + CLASSES, dict[str, int]()
        self.parents: dict[str, list[str]] = {"gm-0": [], "gm-1": []}
        self.parents |= {f"relay-core-{index}": ["gm-0", "gm-1"] for index in range(2)}
        for index in range(relay_count):
            self.parents[f"relay-{index}"] = [
                f"relay-core-{(index + shift) % 2}" for shift in (0, 1)
            ]
        for index in range(radio_count):
            self.parents[f"radio-{index}"] = [
                f"relay-{(index + shift) % relay_count}" for shift in (0, 1)
            ]

    def run_plan(self, *options: str) -> None:
        rows = ["name,role,address,management_address,parents,oscillator,link"]
        for name, parents in self.parents.items():
            if name not in self.host_indices:
                self.host_indices[name] = len(self.host_indices)
                (self.hosts / name).mkdir()
                (self.hosts / name / "bin").symlink_to(self.programs)
            suffix = "{}.{}".format(*divmod(self.host_indices[name] + 1, 256))
            role = "grandmaster" if not parents else name.partition("-")[0]
            rows.append(
                f"{name},{role},127.1.{suffix},127.2.{suffix},{' '.join(parents)},host,loopback"
            )
        (self.directory / "inventory.csv").write_text("\n".join(rows))
        (self.directory / "classes.toml").write_text(self.classes)
        arguments = ["plan", "inventory.csv", "--classes=classes.toml", "--output=plan", *options]
        subprocess.run(
            [SYNCTREE_FLEET, *arguments], cwd=self.directory, stdout=subprocess.DEVNULL, check=True
        )

    def start_apply(self, command: str, *options: str) -> subprocess.Popen[bytes]:
        return subprocess.Popen(
            [SYNCTREE_FLEET, "apply", self.directory / "plan", "--command", command, *options]
        )

    def list_commands(self) -> list[str]:
        return (self.hosts / "commands.log").read_text().splitlines()

    def query_node(self, name: str, command: str) -> Any:
        # The absolute path can exceed the 107 bytes of a socket address.
        arguments = [str(SYNCTREECTL), "--socket=control", "--json", command]
        result = subprocess.run(arguments, cwd=self.hosts / name, capture_output=True)
        return json.loads(result.stdout or "{}")

    def is_redundant(self, name: str) -> bool:
        """Returns whether the node is locked, and can use exactly its planned parents."""
        status = self.query_node(name, "status")
        conditions = [(source["name"], source["condition"]) for source in status.get("sources", ())]
        return status.get("state") == "locked" and conditions == [
            (item, "usable") for item in self.parents[name]
        ]

    def wait_for_redundancy(self) -> None:
        for name in self.parents:
            wait_until(lambda: self.is_redundant(name), f"{name} can use its parents")

    def format_key_file(self, name: str) -> str:
        if self.classes.startswith(SHARED_KEY_SETTING):
            return (self.directory / "plan/configs/sa.cfg").read_text()
        return self.selector.format_planned_key_file(self.selector.plan.inventory[name]) or ""

    def runs_whole_plan(self) -> bool:
        self.selector = StepSelector(NetworkView(load_plan(self.directory / "plan")), True)
        return all(map(self.runs_plan, self.parents))

    def runs_plan(self, name: str) -> bool:
        """Compares the files and the daemon's status with the plan, without the digests."""
        host, configs = self.hosts / name, self.directory / "plan/configs"
        if not (status := self.query_node(name, "status")):
            return False
        config, expected = (
            tomllib.loads(path.read_text())
            for path in (host / "synctreed.toml", configs / f"{name}.toml")
        )
        if "config" not in status:
            expected.pop("limits_edit_time_ms", None)
        key_text = self.format_key_file(name)
        key_id = re.findall(r"active_key_id (\d+)", key_text)
        return (
            config == expected
            and (host / "sa.cfg").read_text() == key_text
            and [str(status["active_key_id"])]
            == (key_id or [str(config["authentication"]["active_key_id"])])
            and status["phase_budget_ns"] == config["phase_budget_ns"]
            and [source["name"] for source in status["sources"]] == self.parents[name]
        )

    def count_lock_losses(self) -> int:
        event = '"event":"state_changed","state":"holdover"'
        return sum(path.read_text().count(event) for path in self.hosts.glob("radio-*/log"))

    def apply_change(self, kill_after_count: int, *plan_options: str) -> dict[str, Any]:
        """Kills a first `apply` when it has started `kill_after_count` commands."""
        self.run_plan(*plan_options)
        first_count, loss_count = len(self.list_commands()), self.count_lock_losses()
        # A command that installs nothing must not give a success.
        has_digests = self.programs == PREFIX / "bin"
        false_count = int(has_digests and self.start_apply("true", "--timeout-s=0").wait() != 1)
        process, start_s = self.start_apply(self.command), time.monotonic()
        wait_until(
            lambda: len(self.list_commands()) >= first_count + kill_after_count,
            "apply runs its commands",
        )
        process.kill()
        was_killed = process.wait() == -signal.SIGKILL
        status = self.start_apply(self.command).wait()
        duration_s = time.monotonic() - start_s
        false_count += status != int(not has_digests) or not self.runs_whole_plan()
        self.wait_for_redundancy()
        return {
            "duration_s": round(duration_s, 1),
            "command_count": len(self.list_commands()) - first_count,
            "was_killed": was_killed,
            "false_status_count": false_count,
            "lock_loss_count": self.count_lock_losses() - loss_count,
        }

    def derive_keys(self) -> dict[str, Any]:
        self.classes = self.classes.removeprefix(SHARED_KEY_SETTING)
        return self.apply_change(len(self.parents) * 3 // 2)

    def replace_relay(self, name: str) -> dict[str, Any]:
        client_count = sum(name in parents for parents in self.parents.values())
        self.parents[f"{name}-new"] = self.parents.pop(name)
        for parents in self.parents.values():
            parents[:] = [f"{name}-new" if item == name else item for item in parents]
        result = self.apply_change(3 + client_count)
        os.kill(int((self.hosts / name / "pid").read_text()), signal.SIGTERM)
        return result

    def upgrade_nodes(self) -> dict[str, Any]:
        """Restarts each daemon with this release. Only a radio's own restart may unlock it."""
        self.programs, loss_count = PREFIX / "bin", self.count_lock_losses()
        for name in sorted(self.parents, key=lambda name: name.startswith("radio")):
            host = self.hosts / name
            (host / "bin").unlink()
            (host / "bin").symlink_to(self.programs)
            for file_name in ("synctreed.toml", "sa.cfg"):
                (self.directory / file_name).write_text((host / file_name).read_text())
            environment = {"SYNCTREE_NODE": name, "SYNCTREE_ACTION": "restart"}
            environment["SYNCTREE_CONFIG"] = f"{self.directory}/synctreed.toml"
            environment["SYNCTREE_KEY_FILE"] = f"{self.directory}/sa.cfg"
            subprocess.run(self.command, shell=True, env=os.environ | environment, check=True)
            wait_until(lambda: "config" in self.query_node(name, "status"), f"{name} restarts")
            if not name.startswith("radio"):
                self.wait_for_redundancy()
                result = {"lock_loss_count": self.count_lock_losses() - loss_count}
        self.wait_for_redundancy()
        status = self.start_apply(self.command).wait()
        return result | {"false_status_count": int(status != 0 or not self.runs_whole_plan())}


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--relays", type=int, default=8, help="below the two core relays")
    parser.add_argument("--radios", type=int, default=188)
    parser.add_argument(
        "--released-programs",
        type=Path,
        help="the bin directory of 0.7.0, to start with and upgrade from",
    )
    parser.add_argument("--output", type=Path, required=True, help="a new directory")
    arguments = parser.parse_args()
    programs = arguments.released_programs or PREFIX / "bin"
    tree = Tree(
        arguments.output.absolute(), arguments.relays, arguments.radios, programs.absolute()
    )
    results: dict[str, dict[str, Any]] = {}

    def record_result(name: str, result: dict[str, Any]) -> None:
        results[name] = result
        print(name, json.dumps(result), flush=True)

    record_result("start", tree.apply_change(len(tree.parents) // 2))
    if not arguments.released_programs:
        record_result("derive_keys", tree.derive_keys())
    tree.parents["radio-new"] = ["relay-0", "relay-1"]
    record_result("add_radio", tree.apply_change(2))
    record_result("replace_relay", tree.replace_relay("relay-1"))
    record_result("replace_core_relay", tree.replace_relay("relay-core-0"))
    record_result("rotate_key", tree.apply_change(len(tree.parents) * 3 // 2, "--rotate-key"))
    if not arguments.released_programs:
        record_result("revoke_relay_keys", tree.apply_change(3, "--revoke-keys=relay-0"))
    tree.classes += "[settings.radio]\nphase_budget_ns = 2e6\nparent.short_exchange = false\n"
    record_result("set_radios", tree.apply_change(arguments.radios // 2))
    tree.classes += "[settings.relay]\nnetwork.event_dscp = 44\n"
    record_result("restart_relays", tree.apply_change(1 + arguments.relays // 2))
    declared = "declared = { max_correction_error_ppm = 300 }"
    tree.classes = tree.classes.replace("[link.loopback]", f"[link.loopback]\n{declared}")
    record_result("loosen_limits", tree.apply_change(len(tree.parents)))
    if arguments.released_programs:
        record_result("upgrade", tree.upgrade_nodes())
        record_result("derive_keys", tree.derive_keys())
    print(json.dumps(results))
    return int(
        any(
            result["false_status_count"] or result["lock_loss_count"] for result in results.values()
        )
    )


if __name__ == "__main__":
    sys.exit(main())
