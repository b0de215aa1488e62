"""A planned fleet without daemons, on a real Prometheus that holds prepared series."""

import json
import subprocess
import tempfile
import time
import tomllib

from fleet_commands import SAMPLE_TEXT, SYNCTREE_FLEET, read_config, read_plan, run_plan
from harness import allocate_address, run_command, wait_until
from monitoring import fetch_http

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
    return "".join(f',{key}="{value}"' for key, value in table.items())


class RecordedFleet:
    """Healthy and surveyed until a test edits the members. `configs` is what the nodes run."""

    def __init__(self, network, inventory=SAMPLE_TEXT, classes="", exports_limits=True):
        self.network, self.directory = network, network.directory
        self.exports_limits = exports_limits  # False gives the metrics of release 0.6.0.
        self.released_nodes = []  # The same for single nodes.
        self.run_plan(inventory, classes)
        names = [name for wave in read_plan(self.directory)["rollout"] for name in wave]
        self.configs = {name: read_config(self.directory, name) for name in names}
        self.sources = {
            (name, parent["name"]): SURVEYED_SOURCE
            for name, config in self.configs.items()
            for parent in config.get("parent", [])
        }
        self.down_nodes, self.returned_nodes, self.reasons, self.conditions = [], [], {}, {}
        self.referenced_nodes = ["hill", "town-a"]
        self.further_series = {}  # As `iterate_series` yields them, by node name.
        self.lines = []

    def run_plan(self, inventory, classes="", *options):
        result = run_plan(self.directory, inventory, classes, None, options)
        assert result.returncode in (0, 1), result.stderr
        return result.stdout

    def reject_parent(self, name, condition):
        self.conditions |= {link: condition for link in self.sources if link[1] == name}

    def iterate_source_series(self, name, parent):
        link, label = (name, parent["name"]), f',name="{parent["name"]}"'
        labels = f'{label},address="{parent["address"]}:319"'
        labels += f',condition="{self.conditions.get(link, "usable")}"'
        yield "synctree_source_info", labels, 1
        values = self.sources.get(link, SURVEYED_SOURCE).copy()
        if self.exports_limits and name not in self.released_nodes:
            defaults = {"delay_asymmetry_ns": 0, "max_correction_error_ppm": 200}
            yield "synctree_source_limits_info", format_labels(defaults | parent), 1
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
        parents, reason = config.get("parent", []), self.reasons.get(name, "")
        active = parents[0]["name"] if parents else ""
        yield "synctree_info", f',role="{config["role"]}",parent="{active}",reason="{reason}"', 1
        yield "synctree_local_reference_active", "", int(name in self.referenced_nodes)
        yield "synctree_state", "", 2 if reason else 1
        yield "synctree_bound_seconds", "", 900e-9 if name == "town-radio-7" else 500e-9
        mode = "off"
        if authentication := config.get("authentication"):
            yield "synctree_active_key_id", "", authentication["active_key_id"]
            mode = "enforced" if authentication.get("enforce", True) else "permissive"
        yield "synctree_authentication_info", f',authentication="{mode}"', 1
        if self.exports_limits and name not in self.released_nodes:
            limits = config["network"] | config["oscillator"] | config.get("reference", {})
            yield "synctree_limits_info", format_labels(limits), 1
        for parent in parents:
            yield from self.iterate_source_series(name, parent)
        yield from self.further_series.get(name, [])

    def record_scrapes(self, offsets_s):
        """Adds scrapes of the present members. As after its restart, Prometheus ends no series."""
        time_s = time.time()
        times = [f"{time_s + offset_s:.3f}" for offset_s in offsets_s]
        for name, config in self.configs.items():
            target = f'job="synctree",node="{name}",planned_role="{config["role"]}"'
            target += f',instance="{config["network"]["address"]}:9319"'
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

    def start_server(self):
        """Returns the address on whose PAGE_PORT `synctree-fleet serve` listens."""
        address = allocate_address()
        options = ["--prometheus", self.url, "--listen", f"{address}:{PAGE_PORT}"]
        self.server = self.network.start_process(
            SYNCTREE_FLEET, "serve", self.directory / "plan", *options, stdout=subprocess.PIPE
        )
        assert self.server.stdout.readline().startswith("Page: ")
        return address

    def run_fleet(self, command, *options, expected_status=1):
        arguments = [SYNCTREE_FLEET, command, "plan", "--prometheus", self.url, *options]
        result = run_command(*arguments, cwd=self.directory, expected_status=expected_status)
        assert "Traceback" not in result.stderr
        return result.stdout + result.stderr

    def roll_out(self, *options, condition="true", expected_status=0):
        """Runs commission on new scrapes. --apply updates `configs` if `condition` succeeds."""
        self.start_prometheus()
        command = f'{condition} && cp "$SYNCTREE_CONFIG" $SYNCTREE_NODE.applied'
        options += ("--apply", command)
        output = self.run_fleet("commission", *options, expected_status=expected_status)
        self.prometheus.terminate()
        self.applied_names = set()
        for path in self.directory.glob("*.applied"):
            self.configs[path.stem] = tomllib.loads(path.read_text())
            self.applied_names.add(path.stem)
            path.unlink()
        return output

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
