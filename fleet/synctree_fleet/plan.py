"""The inputs of a plan, which its directory keeps for `commission` and `status`."""

import contextlib
import functools
from dataclasses import dataclass, field
from pathlib import Path

from .budget import BudgetModel
from .classes import Classes, load_classes
from .commissioning_state import CommissioningState, load_state
from .files import InputError, read_text_file
from .inventory import Inventory, Node, parse_inventory
from .neighbors import index_neighbors
from .transaction import get_committed_path

INVENTORY_NAME = "plan-inventory.csv"
CLASSES_NAME = "plan-classes.toml"
DEFAULT_METRICS_PORT = 9319


@dataclass
class Plan:
    directory: Path
    inventory_text: str
    all_nodes: Inventory
    classes: Classes
    state: CommissioningState = field(default_factory=CommissioningState)
    requested_key_id: int | None = None  # --active-key-id
    rotates_key: bool = False  # --rotate-key
    revoked_names: list[str] = field(default_factory=list)  # --revoke-keys
    # By address: the affected nodes of the plan that this one replaces.
    former_names: dict[str, str] = field(default_factory=dict)
    # If only some rows differ from the stored plan: the nodes whose configuration or premises can
    # differ, and the addresses that they have or had.
    affected_names: set[str] | None = None
    affected_addresses: set[str] = field(default_factory=set)

    def __post_init__(self) -> None:
        self.third_party_radios = {
            name: node for name, node in self.all_nodes.items() if node.third_party and node.parents
        }
        # The nodes that run synctree, and their parents.
        self.inventory = self.all_nodes
        if radios := self.third_party_radios:
            self.inventory = {
                name: node for name, node in self.all_nodes.items() if name not in radios
            }

    @functools.cached_property
    def snapshot_nodes(self) -> Inventory:
        """All nodes, in the order of a snapshot."""
        radios = self.third_party_radios
        return self.inventory | radios if radios else self.inventory

    @functools.cached_property
    def neighbor_names(self) -> dict[str, list[str]]:
        return index_neighbors(self.inventory)

    def list_daemon_names(self) -> list[str]:
        return [name for name, node in self.inventory.items() if not node.third_party]

    @property
    def metrics_port(self) -> int:
        return self.classes.document.get("metrics_port", DEFAULT_METRICS_PORT)

    def list_affected_nodes(self) -> list[Node]:
        if self.affected_names is None:
            return list(self.inventory.values())
        return [node for name, node in self.inventory.items() if name in self.affected_names]

    def get_metrics_endpoint(self, node: Node) -> tuple[str, int]:
        port = node.settings.get_value("metrics", "port", self.metrics_port)
        return node.management_address, port

    def create_budget_model(self) -> BudgetModel:
        return BudgetModel(self.classes, self.state.cooling_kelvin)

    def get_config_path(self, name: str) -> str:
        return f"{self.directory}/configs/{name}.toml"


def create_plan(inventory_path: Path, classes_path: Path, directory: Path) -> Plan:
    """The result has no commissioning records."""
    classes = load_classes(classes_path)
    text = read_text_file(inventory_path)
    return Plan(directory, text, parse_inventory(text, inventory_path, classes), classes)


def read_plan_version(directory: Path) -> list[tuple[Path, int]]:
    """Returns the path and modification time of the stored inventory and classes, if they exist."""
    version = []
    for name in (INVENTORY_NAME, CLASSES_NAME):
        # A writer can rename the staged file to the second path at any time.
        for path in (get_committed_path(directory, name), directory / name):
            with contextlib.suppress(FileNotFoundError, NotADirectoryError):
                version.append((path, path.stat().st_mtime_ns))
                break
    return version


def load_plan(directory: Path) -> Plan:
    """Needs no lock: it reads again if a writer has changed the inputs meanwhile."""
    while True:
        version = read_plan_version(directory)
        if len(version) < 2:
            raise InputError(f"{directory} is not the --output directory of synctree-fleet plan")
        try:
            plan = create_plan(version[0][0], version[1][0], directory)
            plan.state = load_state(directory)
            if read_plan_version(directory) == version:
                return plan
        except (InputError, OSError):
            if read_plan_version(directory) == version:
                raise
