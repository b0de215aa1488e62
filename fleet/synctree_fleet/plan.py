"""The inputs of a plan, which its directory keeps for `commission` and `status`."""

import json
from dataclasses import asdict, dataclass, field
from pathlib import Path

from .budget import BudgetModel
from .classes import Classes, Table, load_classes
from .files import InputError, read_text_file, write_text_file
from .inventory import Inventory, Node, parse_inventory

INVENTORY_NAME = "plan-inventory.csv"
CLASSES_NAME = "plan-classes.toml"
STATE_NAME = "commissioning.json"
DEFAULT_METRICS_PORT = 9319


@dataclass
class CommissioningState:
    """Measured data, which a later `plan` into the same directory keeps."""

    cooling_kelvin: float = 20
    # By `make_link_key`.
    surveyed_round_trips_ns: dict[str, int] = field(default_factory=dict)
    # `delay_asymmetry_ns` and `max_asymmetry_ns`, by `make_link_key`.
    calibrations: dict[str, list[int]] = field(default_factory=dict)
    # Nodes whose configuration `commission` has changed but not applied.
    pending_nodes: list[str] = field(default_factory=list)


def make_link_key(node: Node, parent: Node) -> str:
    """A measurement survives a renaming, but not a change of address or link class."""
    return f"{node.address} {parent.address} {node.link}"


@dataclass
class Plan:
    directory: Path
    inventory_text: str
    inventory: Inventory
    classes: Classes
    state: CommissioningState

    @property
    def metrics_port(self) -> int:
        return self.classes.document.get("metrics_port", DEFAULT_METRICS_PORT)

    def create_budget_model(self) -> BudgetModel:
        return BudgetModel(self.classes, self.state.cooling_kelvin)

    def get_config_path(self, name: str) -> str:
        return f"{self.directory}/configs/{name}.toml"

    def save_state(self) -> None:
        write_text_file(self.directory / STATE_NAME, json.dumps(asdict(self.state), indent=1))


def load_state(path: Path) -> CommissioningState:
    if not path.exists():
        return CommissioningState()
    try:
        document: Table = json.loads(read_text_file(path))
        state = CommissioningState(**document)
        numbers = [state.cooling_kelvin, *state.surveyed_round_trips_ns.values()]
        for asymmetry_ns, limit_ns in state.calibrations.values():
            numbers += [abs(asymmetry_ns), limit_ns]
        if not all(0 <= number <= 1e9 for number in numbers):
            raise ValueError("a number is outside 0 to 1e9")
        return state
    except (ValueError, TypeError, AttributeError) as error:
        raise InputError(f"{path}: the file is damaged ({error}); restore or delete it") from None


def create_plan(inventory_path: Path, classes_path: Path, directory: Path) -> Plan:
    classes = load_classes(classes_path)
    text = read_text_file(inventory_path)
    inventory = parse_inventory(text, inventory_path, classes)
    return Plan(directory, text, inventory, classes, load_state(directory / STATE_NAME))


def load_plan(directory: Path) -> Plan:
    if not (directory / INVENTORY_NAME).exists():
        raise InputError(f"{directory} is not the --output directory of synctree-fleet plan")
    return create_plan(directory / INVENTORY_NAME, directory / CLASSES_NAME, directory)
