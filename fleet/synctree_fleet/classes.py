"""The classes file: a scenario's oscillator, link and burst tables, and its top-level settings."""

import functools
import subprocess
import tempfile
import tomllib
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import tomli_w

from .files import InputError, read_text_file
from .installation import SYNCTREE_LAB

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
CLASS_TABLE_NAMES = ("oscillator", "link", "burst")
# These describe the network and the run of a scenario that serves as a classes file.
IGNORED_KEYS = ("node", "event", "radio_scale", "duration_s", "warmup_s")


@dataclass
class Classes:
    document: Table

    @property
    def phase_budget_ns(self) -> float:
        return self.document["phase_budget_ns"]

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

    def get_rate_hz(self, role: str) -> float:
        return self.document["radio_rate_hz" if role == "radio" else "relay_rate_hz"]

    def get_oscillator_limits(self, class_name: str) -> Table:
        defaults = {"max_offset_ppb": 100_000, "max_drift_ppb_per_s": 20, "max_wander_ppb": 100}
        declared = self.document["oscillator"][class_name].get("declared", {})
        return {key: declared.get(key, value) for key, value in defaults.items()}

    def get_reference_error_ns(self, class_name: str) -> float:
        return self.document["oscillator"][class_name].get("declared", {}).get("max_error_ns", 100)

    def get_max_steering_ppb(self, class_name: str) -> float:
        declared = self.document["oscillator"][class_name].get("declared", {})
        return declared.get("max_steering_ppb", DEFAULT_MAX_STEERING_PPB)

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
