"""The classes file: a scenario's oscillator, link and burst tables, and its top-level settings."""

import functools
import math
import subprocess
import tempfile
import tomllib
from dataclasses import dataclass, field
from pathlib import Path
from typing import TYPE_CHECKING, Any

import tomli_w

from .files import InputError, read_text_file
from .installation import SYNCTREE_LAB
from .settings import check_settings, merge_tables

if TYPE_CHECKING:
    from .inventory import Node

Table = dict[str, Any]

# The noise gives synctreed's default max_timestamp_error_ns, 50.
DEFAULT_SETTINGS = {
    "phase_budget_ns": 5000,
    "radio_rate_hz": 16,
    "relay_rate_hz": 32,
    "authentication": True,
    "timestamping": "hardware",
    "timestamp_quantum_ns": 8,
    "timestamp_noise_ns": 11.25,
}
# Gives synctreed's default for software timestamps, 500.
DEFAULT_KERNEL_TIMESTAMP_NOISE_NS = 123.75
DEFAULT_MAX_STEERING_PPB = 2000
DEFAULT_TIMESTAMP_ERRORS_NS = {"hardware": 50, "software": 500}
DEFAULT_OSCILLATOR_LIMITS = {
    "max_offset_ppb": 100_000,
    "max_drift_ppb_per_s": 20,
    "max_wander_ppb": 100,
}
CLASS_TABLE_NAMES = ("oscillator", "link", "burst")
# Top-level booleans that a scenario does not have.
FLEET_SWITCH_NAMES = ("derived_keys", "scrape_radios")
# These describe the network and the run of a scenario that serves as a classes file.
IGNORED_KEYS = ("node", "event", "radio_scale", "duration_s", "warmup_s")


@dataclass
class Classes:
    document: Table
    oscillator_limits: dict[object, Table] = field(default_factory=dict, compare=False)  # A cache.

    @property
    def phase_budget_ns(self) -> float:
        return self.document["phase_budget_ns"]

    @property
    def uses_derived_keys(self) -> bool:
        return self.document.get("derived_keys", True)

    @functools.cached_property
    def max_timestamp_error_ns(self) -> float:
        document = self.document
        biases_ns = [
            abs(bias_ns)
            for oscillator in document["oscillator"].values()
            for bias_ns in oscillator.get("timestamp_bias_ns", {}).values()
        ]
        error_ns = document["timestamp_quantum_ns"] / 2 + 4 * document["timestamp_noise_ns"] + 1
        return max(biases_ns, default=0) + error_ns

    @functools.cached_property
    def timestamping(self) -> str:
        """By the daemon's name."""
        return "hardware" if self.document["timestamping"] == "hardware" else "software"

    def get_timestamping(self, node: "Node") -> str:
        return node.settings.get_value("network", "timestamping", self.timestamping)

    def get_timestamp_error_ns(self, node: "Node") -> int:
        error_ns, timestamping = self.max_timestamp_error_ns, self.get_timestamping(node)
        if timestamping != self.timestamping:
            error_ns = DEFAULT_TIMESTAMP_ERRORS_NS.get(timestamping, 0)
        return math.ceil(node.settings.get_value("network", "max_timestamp_error_ns", error_ns))

    def get_phase_budget_ns(self, node: "Node") -> float:
        return node.settings.table.get("phase_budget_ns", self.phase_budget_ns)

    def get_rate_hz(self, node: "Node") -> float:
        rate_hz = self.document["radio_rate_hz" if node.role == "radio" else "relay_rate_hz"]
        return node.settings.table.get("rate_hz", rate_hz)

    def get_declared_limit(self, node: "Node", table_name: str, key: str, default: float) -> float:
        declared = self.document["oscillator"][node.oscillator].get("declared", {})
        return node.settings.get_value(table_name, key, declared.get(key, default))

    def get_oscillator_limits(self, node: "Node") -> Table:
        """The caller must not change the result."""
        key = node.oscillator, node.settings
        if key not in self.oscillator_limits:
            self.oscillator_limits[key] = {
                name: self.get_declared_limit(node, "oscillator", name, default)
                for name, default in DEFAULT_OSCILLATOR_LIMITS.items()
            }
        return self.oscillator_limits[key]

    def get_reference_error_ns(self, node: "Node") -> float:
        return self.get_declared_limit(node, "reference", "max_error_ns", 100)

    def get_max_steering_ppb(self, node: "Node") -> float:
        return self.get_declared_limit(
            node, "reference", "max_steering_ppb", DEFAULT_MAX_STEERING_PPB
        )

    def get_path_limits(self, class_name: str) -> Table:
        return self.document["link"][class_name].get("declared", {})


def validate_with_lab(path: Path) -> None:
    """Has the lab, which defines the format, load the file as the base of a one-node scenario."""
    scenario = {
        "extends": str(path.absolute()),
        "duration_s": 0.001,
        "commissioned": False,
        "node": [{"name": "validation", "role": "grandmaster", "oscillator": " validation"}],
        "event": [],
        "settings": False,
        "oscillator": {" validation": {}},
    }
    with tempfile.TemporaryDirectory() as directory:
        scenario_path = Path(directory, "validation.toml")
        scenario_path.write_text(tomli_w.dumps(scenario))
        options = ["--output", directory, "--threads", "1", "--quiet"]
        result = subprocess.run(
            [SYNCTREE_LAB, "simulate", scenario_path, *options], capture_output=True, text=True
        )
    if result.returncode not in (0, 1):
        raise InputError(result.stderr.strip().removeprefix("synctree-lab: "))


def list_trace_tables(document: Table) -> list[Table]:
    """Returns the jitter tables that name a `file`."""
    links = document.get("link", {}).values()
    tables = [link.get(key, {}) for link in links for key in ("jitter_down", "jitter_up")]
    return [table for table in tables if "file" in table]


def read_document(path: Path) -> Table:
    """Resolves `extends` and the paths of delay traces."""
    try:
        document = tomllib.loads(read_text_file(path))
    except tomllib.TOMLDecodeError as error:
        raise InputError(f"{path}: {error}") from None
    for jitter in list_trace_tables(document):
        jitter["file"] = str(path.absolute().parent / jitter["file"])
    base = read_document(path.parent / document.pop("extends")) if "extends" in document else {}
    tables = {name: base.get(name, {}) | document.get(name, {}) for name in CLASS_TABLE_NAMES}
    check_settings(document | tables, path)
    for key in FLEET_SWITCH_NAMES:
        if not isinstance(value := document.get(key, True), bool):
            raise InputError(f"{path}: {key} must be true or false, got {value!r}")
    if settings := merge_tables(base.get("settings", {}), document.get("settings", {})):
        tables["settings"] = settings
    return base | document | tables


def read_classes(path: Path) -> Classes:
    """The file must be valid, but its delay traces need not exist."""
    document = read_document(path)
    if document.get("timestamping") == "kernel":
        document.setdefault("timestamp_noise_ns", DEFAULT_KERNEL_TIMESTAMP_NOISE_NS)
    kept_keys = {key: value for key, value in document.items() if key not in IGNORED_KEYS}
    return Classes(DEFAULT_SETTINGS | kept_keys)


def load_classes(path: Path) -> Classes:
    if not path.is_file():
        raise InputError(f"{path}: the classes file does not exist or is not a regular file")
    validate_with_lab(path)
    return read_classes(path)
