"""A planned fleet without daemons, on a real Prometheus that holds prepared series."""

import contextlib
import functools
import json
import re
import subprocess
import tempfile
import time
import tomllib

from fleet_commands import SAMPLE_TEXT, SYNCTREE_FLEET, read_config, read_plan, run_plan
from harness import allocate_address, run_command, wait_until
from monitoring import fetch_http
from synctree_fleet import config_digest, key_file, plan, rollout, scrape_reader
from synctree_fleet.network_view import NetworkView
from synctree_fleet.running_fleet import parse_node
from synctree_fleet.step import StepSelector

PROMETHEUS_PORT, PAGE_PORT = 19090, 19320
# The scrapes continue into the future, so they stay recent however long a test takes.
SCRAPE_OFFSETS_S = range(-5, 400, 5)
SURVEYED_SOURCE = {
    "floor_window_seconds": 60,
    "round_trip_to_declare_seconds": 500_000e-9,
    "round_trip_floor_seconds": 500_100e-9,
    "floor_lowered": 0,
    "bound_seconds": 700e-9,
}
CALIBRATED_SOURCE = SURVEYED_SOURCE | {
    "assumed_round_trip_seconds": 500_000e-9,
    "asymmetry_to_declare_seconds": -7e-9,
    "max_asymmetry_to_declare_seconds": 20e-9,
}
HILL_RADIOS = ["hill-radio-1", "hill-radio-2", "hill-radio-3"]


def format_labels(table):
    return "".join(
        f',{key}="{json.dumps(value) if value is False else value}"' for key, value in table.items()
    )


@functools.cache
def describe_key_file(text):
    """Returns the keys, and the signing key's ID and the checksum of a link association."""
    links = text.partition("[link_association]\n")[2]
    if not links:
        return text and key_file.compute_fingerprints(text, 0), None, ""
    shared_lines = re.findall(r"(?m)^\d+ .*", links)
    shared_text = "\n".join(["[security_association]", "spp 0", *shared_lines])
    keys = key_file.compute_fingerprints(shared_text, 0).split() if shared_lines else []
    keys += map(":".join, re.findall(r"link_key (.*) (.*)", links))
    key_id = int(re.findall(r"active_key_id (.*)", links)[0])
    return " ".join(keys), key_id, config_digest.hash_lines([links])


class RecordedFleet:
    """Healthy and surveyed until a test edits the members. `configs` is what the nodes run."""

    def __init__(self, network, inventory=SAMPLE_TEXT, classes=""):
        self.network, self.directory = network, network.directory
        self.released_names = []
        self.nodes_without_limits = []  # These have the metrics of an earlier release.
        self.stopped_nodes = []  # `apply` starts these.
        self.run_plan(inventory, classes)
        names = [name for wave in read_plan(self.directory)["rollout"] for name in wave]
        self.configs = {name: read_config(self.directory, name) for name in names}
        fleet_plan = plan.load_plan(self.directory / "plan")
        selector = StepSelector(NetworkView(fleet_plan), starts_migration=True)
        self.key_texts = {
            name: selector.format_planned_key_file(node) or ""
            for name, node in fleet_plan.inventory.items()
        }
        self.steps = []  # The name, action and configuration of each command of the last `apply`.
        self.handle_steps = lambda: None  # Called before `apply` reads the nodes.
        self.sources = {
            (name, parent["name"]): SURVEYED_SOURCE
            for name, config in self.configs.items()
            for parent in config.get("parent", [])
        }
        self.down_nodes, self.returned_nodes, self.reasons, self.conditions = [], [], {}, {}
        self.referenced_nodes = ["hill", "town-a"]
        self.bounds_s = {"town-radio-7": 900e-9}
        self.further_series = {}  # As `iterate_series` yields them, by node name.
        self.lines = []

    def run_plan(self, inventory, classes="", *options):
        result = run_plan(self.directory, inventory, classes, None, options)
        assert result.returncode in (0, 1), result.stderr
        return result.stdout

    @property
    def released_nodes(self):
        """These have the metrics of release 0.7.0. A fleet with any of them has the shared key."""
        return self.released_names

    @released_nodes.setter
    def released_nodes(self, names):
        if names and not self.released_names:
            self.install_shared_key()
        self.released_names = names

    def install_shared_key(self):
        path = self.directory / "plan/configs/sa.cfg"
        self.key_texts = dict.fromkeys(self.configs, path.read_text() if path.exists() else "")

    def get_key_text(self, name):
        return self.key_texts.get(name, next(iter(self.key_texts.values())))

    def list_key_ids(self, name):
        keys = describe_key_file(self.get_key_text(name))[0]
        return list(map(key_file.get_key_id, keys.split()))

    def get_active_key_id(self, name):
        key_id = describe_key_file(self.get_key_text(name))[1]
        return key_id or self.configs[name]["authentication"]["active_key_id"]

    def reject_parent(self, name, condition):
        self.conditions |= {link: condition for link in self.sources if link[1] == name}

    def iterate_source_series(self, name, parent):
        link, label = (name, parent["name"]), f',name="{parent["name"]}"'
        labels = f'{label},address="{parent["address"]}:{parent.get("port", 319)}"'
        labels += f',condition="{self.conditions.get(link, "usable")}"'
        yield "synctree_source_info", labels, 1
        values = self.sources.get(link, SURVEYED_SOURCE).copy()
        limits = {"delay_asymmetry_ns": 0, "max_correction_error_ppm": 200} | parent
        if name in self.released_nodes:
            limits.pop("short_exchange", None)
        yield "synctree_source_limits_info", format_labels(limits), 1
        if "floor_window_s" not in parent:
            values.pop("floor_window_seconds", None)
            values.pop("round_trip_to_declare_seconds", None)
        for suffix, value in values.items():
            yield f"synctree_source_{suffix}", label, value

    def iterate_series(self, name):
        """Yields the name, further labels and value of each series of one node."""
        yield "up", "", int(name not in self.down_nodes)
        if name in self.down_nodes:
            return
        config = self.configs[name]
        parents = [{"name": table["address"]} | table for table in config.get("parent", [])]
        reason = self.reasons.get(name, "")
        active = parents[0]["name"] if parents else ""
        yield "synctree_info", f',role="{config["role"]}",parent="{active}",reason="{reason}"', 1
        yield "synctree_local_reference_active", "", int(name in self.referenced_nodes)
        yield "synctree_state", "", 2 if reason else 1
        yield "synctree_bound_seconds", "", self.bounds_s.get(name, 500e-9)
        mode = "off"
        if authentication := config.get("authentication"):
            yield "synctree_active_key_id", "", self.get_active_key_id(name)
            mode = "enforced" if authentication.get("enforce", True) else "permissive"
        for revocation_id in re.findall(r"revocation_id (.*)", self.get_key_text(name)):
            yield "synctree_revocation_id", "", revocation_id
        yield "synctree_authentication_info", f',authentication="{mode}"', 1
        limits = config["network"] | config["oscillator"] | config.get("reference", {})
        if not parents:
            limits.setdefault("max_steering_ppb", 2000)
        if name not in self.released_nodes:
            limits = {"domain": config.get("domain", 44), "port": 319} | limits
        if name not in self.nodes_without_limits:
            yield "synctree_limits_info", format_labels(limits), 1
        if name not in self.released_nodes:
            keys, _, checksum = describe_key_file(self.get_key_text(name))
            digest = config_digest.compute_config_digest(config, keys, False, (), checksum)
            yield "synctree_config_info", format_labels(digest._asdict()), 1
        for parent in parents:
            yield from self.iterate_source_series(name, parent)
        yield from self.further_series.get(name, [])

    def record_scrapes(self, offsets_s):
        """Adds scrapes of the present members. As after its restart, Prometheus ends no series."""
        time_s = time.time()
        times = [f"{time_s + offset_s:.3f}" for offset_s in offsets_s]
        for name, config in self.configs.items():
            target = f'job="synctree",node="{name}",planned_role="{config["role"]}"'
            target += f',instance="{config["metrics"]["address"]}:9319"'
            if name in self.returned_nodes:
                self.lines.append(f"up{{{target}}} 0 {int(time_s) - 15}\n")
            for metric, labels, value in self.iterate_series(name):
                self.lines += [f"{metric}{{{target}{labels}}} {value} {text}\n" for text in times]

    def start_prometheus(self, offsets_s=SCRAPE_OFFSETS_S, address=None):
        """Loads the series into a new Prometheus, which scrapes nothing."""
        self.address = address = address or allocate_address()
        storage_path = tempfile.mkdtemp(dir=self.directory)
        self.record_scrapes(offsets_s)
        (self.directory / "series").write_text("".join(self.lines) + "# EOF\n")
        self.lines = []
        command = ["promtool", "tsdb", "create-blocks-from", "openmetrics", "series", storage_path]
        run_command(*command, cwd=self.directory)
        endpoint = f"{address}:{PROMETHEUS_PORT}"
        options = [f"--storage.tsdb.path={storage_path}", f"--web.listen-address={endpoint}"]
        self.prometheus = self.network.start_process(
            "prometheus",
            "--config.file=/dev/null",
            "--log.level=error",
            *options,
            cwd=self.directory,
        )

        def is_ready():
            try:
                return fetch_http(address, PROMETHEUS_PORT, "/-/ready")
            except ConnectionError:
                return False

        wait_until(is_ready, "Prometheus is ready")
        self.url = f"http://{endpoint}"

    def start_server(self, contacts_nodes=False):
        """Returns the address on whose PAGE_PORT `synctree-fleet serve` listens."""
        address = allocate_address()
        options = ["--prometheus", self.url, "--listen", f"{address}:{PAGE_PORT}"]
        options += [] if contacts_nodes else ["--prometheus-only"]
        self.server = self.network.start_process(
            SYNCTREE_FLEET, "serve", self.directory / "plan", *options, stdout=subprocess.PIPE
        )
        assert self.server.stdout.readline().startswith("Page: ")
        return address

    def run_fleet(self, command, *options, expected_status=1):
        arguments = [SYNCTREE_FLEET, command, "plan", "--prometheus", self.url, *options]
        arguments.append("--prometheus-only")  # The inventory's addresses are not on this host.
        result = run_command(*arguments, cwd=self.directory, expected_status=expected_status)
        assert "Traceback" not in result.stderr
        return result.stdout + result.stderr

    def read_nodes(self, names, min_time_s):
        """The `NodeReader` of `apply`. A node runs at once what the command has copied."""
        for path in sorted(
            self.directory.glob("*.applied"), key=lambda path: path.stat().st_mtime_ns
        ):
            name, action, _ = path.name.rsplit(".", 2)
            self.configs[name] = tomllib.loads(path.read_text())
            self.key_texts[name] = (self.directory / f"{name}.keys").read_text()
            self.stopped_nodes = [item for item in self.stopped_nodes if item != name]
            self.steps.append((name, action, self.configs[name]))
            path.unlink()
        self.handle_steps()
        nodes = {}
        for name in (self.configs.keys() & names) - {*self.down_nodes, *self.stopped_nodes}:
            series = self.iterate_series(name)
            text = "".join(f"\n{metric}{{{labels}}} {value}" for metric, labels, value in series)
            address = self.configs[name]["metrics"]["address"]
            if node := parse_node(address, time.time(), scrape_reader.parse_samples(text)):
                nodes[name] = node
        return nodes, set(self.stopped_nodes).intersection(names)

    def apply_plan(self, condition="true", starts_migration=True):
        """Returns the pending count and the summary. A command fails unless `condition` holds."""
        self.steps = []
        command = f'{condition} && cp "$SYNCTREE_KEY_FILE" $SYNCTREE_NODE.keys && '
        command += 'cp "$SYNCTREE_CONFIG" $SYNCTREE_NODE.$SYNCTREE_ACTION.applied'
        options = rollout.RolloutOptions(command, 16, 0, starts_migration)
        run = rollout.Rollout(plan.load_plan(self.directory / "plan"), self, options)
        with contextlib.chdir(self.directory):
            run.apply_plan()
        self.applied_names = {name for name, _, _ in self.steps}
        return len(run.pending), run.format_summary()

    def roll_out(self, *options, condition="true", expected_status=0):
        """Runs `commission` on new scrapes and then `apply`, as `commission --apply` does."""
        self.start_prometheus()
        output = self.run_fleet("commission", *options, expected_status=None)
        self.prometheus.terminate()
        assert not output.startswith("synctree-fleet:"), output
        pending_count, summary = self.apply_plan(condition, starts_migration=False)
        notices = ("Changed route", "Not commissioned", "Not recorded", "The calibrations of")
        status = int(bool(pending_count) or any(text in output for text in notices))
        assert expected_status in (None, status), output + summary
        return output + summary

    def list_installed_configs(self, name):
        return [config for step_name, _, config in self.steps if step_name == name]

    def fetch_incidents(self):
        self.start_prometheus()
        incidents = json.loads(self.run_fleet("status", "--json"))["incidents"]
        return [(item["node"], item["cause"], item["unlocked_radios"]) for item in incidents]

    def read_limits(self, name):
        return list_limits(read_config(self.directory, name))


def list_limits(config):
    return [
        (item.get("min_round_trip_ns"), item.get("floor_window_s")) for item in config["parent"]
    ]
