"""Reads and validates the inventory, a CSV file with one row for each node."""

import csv
import difflib
import io
import itertools
import operator
import re
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from .addresses import ETHERNET_PREFIX, MAC_ADDRESS_PATTERN, parse_address, parse_mac_address
from .classes import Classes
from .files import InputError
from .neighbors import iterate_neighbor_errors
from .settings import ROLES, NodeSettings, resolve_settings

REQUIRED_COLUMNS = ("name", "role", "address", "parents", "oscillator", "link")
OPTIONAL_COLUMNS = (
    "interface",
    "max_clients",
    "route_can_change",
    "gnss_error_ns",
    "burst_down",
    "burst_up",
    "management_address",
    "max_round_trip_change_ns",
    "third_party",
    "parent_interface",
    "neighbors",
    "client_interface",
)
COLUMNS = REQUIRED_COLUMNS + OPTIONAL_COLUMNS
OWN_COLUMNS = ("name", "address", "management_address", "parents", "neighbors")
SHARED_COLUMNS = tuple(column for column in COLUMNS if column not in OWN_COLUMNS)
ADDRESS_PATTERN = re.compile(r"(\d+\.){3}\d+|[0-9a-f]{4}:[0-9a-f:]+")
# The lab's rule. It also makes a name safe as a file name, and in TOML without escapes.
NAME_PATTERN = re.compile(r"[A-Za-z0-9][A-Za-z0-9_.-]{0,63}")
INTERFACE_PATTERN = re.compile(r"[A-Za-z0-9_][A-Za-z0-9_.@-]{0,14}")
MAX_NODE_COUNT = 1_000_000
DEFAULT_MAX_CLIENTS = 4096
MAX_INTEGER = 1_000_000
MAX_PARENT_COUNT = 16
MAX_HEADER_ROW = 20
MAX_REPORTED_ERROR_COUNT = 50


@dataclass(slots=True, eq=False)
class Node:
    line_number: int
    name: str
    address: str
    management_address: str
    parents: tuple[str, ...]
    role: str
    oscillator: str
    links: tuple[str, ...]  # The class of the link to each parent.
    interface: str
    max_clients: int
    route_can_change: bool
    gnss_error_ns: float | None
    burst_down: str
    burst_up: str
    max_round_trip_change_ns: int | None
    third_party: bool  # It has no synctree.
    parent_interface: str  # Of a third-party radio on a G.8275.1 port. Its address is then a MAC.
    # Of a third-party grandmaster on such ports. Its MAC address is then `management_address`.
    client_interface: str
    settings: NodeSettings
    # Equal for nodes to whose bound a link of one class to one parent adds the same.
    class_key: object
    neighbors: Sequence[str] = ()  # Those that its own row names.

    def get_listed_address(self) -> str:
        return self.management_address if self.client_interface else self.address

    def get_link(self, parent: "Node") -> str:
        return self.links[self.parents.index(parent.name)]


Inventory = dict[str, Node]


def contains_row(cell: str, delimiter: str) -> bool:
    """A quote that is meant as text, such as a ditto mark, makes later rows part of its cell."""
    parts = [part.strip(' "').lower() for part in re.split(f"[\r\n{delimiter}]", cell)]
    return cell.count(delimiter) >= len(REQUIRED_COLUMNS) - 2 and any(
        part in ROLES or ADDRESS_PATTERN.fullmatch(part) for part in parts
    )


def iterate_rows(text: str, delimiter: str, path: Path) -> Iterator[tuple[int, list[str]]]:
    """Yields the first line number and the stripped cells of each row that is not empty."""
    reader = csv.reader(io.StringIO(text, newline=""), delimiter=delimiter, skipinitialspace=True)
    line_number = 1
    try:
        for row in reader:
            if reader.line_num > line_number and any(contains_row(cell, delimiter) for cell in row):
                raise csv.Error(f"a cell contains the rows up to line {reader.line_num}")
            cells = list(map(str.strip, row))
            if any(cells):
                yield line_number, cells
            line_number = reader.line_num + 1
    except csv.Error as error:
        raise InputError(f"{path}:{line_number}: {error}; check the quotes") from None


def find_header(text: str, path: Path) -> tuple[list[str], Iterator[tuple[int, list[str]]]]:
    """Returns the column names and the rows below them. Title rows above them are skipped."""
    missing_columns, best_line_number = list(REQUIRED_COLUMNS), 1
    for delimiter in ",;\t":
        rows = iterate_rows(text, delimiter, path)
        for line_number, cells in itertools.islice(rows, MAX_HEADER_ROW):
            header = [re.sub(r"[\s-]+", "_", cell.lower()) for cell in cells]
            missing = [column for column in REQUIRED_COLUMNS if column not in header]
            if not missing:
                check_header(header, f"{path}:{line_number}")
                return header, rows
            if len(missing) < len(missing_columns):
                missing_columns, best_line_number = missing, line_number
    raise InputError(f"{path}:{best_line_number}: the header lacks {', '.join(missing_columns)}")


def check_header(header: list[str], location: str) -> None:
    absent_columns = [column for column in OPTIONAL_COLUMNS if column not in header]
    for column in header:
        if column in COLUMNS:
            if header.count(column) > 1:
                raise InputError(f"{location}: the header has the column {column} twice")
            continue
        # A heading such as "Route can change (y/n)" must not count as an ignored column.
        bare_name = "_".join(re.findall("[a-z0-9]+", re.sub(r"[(\[].*?[)\]]", "", column)))
        matches = [name for name in absent_columns if name == f"{bare_name}_ns"]
        if matches := matches or difflib.get_close_matches(bare_name, absent_columns, cutoff=0.9):
            raise InputError(f"{location}: unknown column {column!r}; did you mean {matches[0]}?")


def check_class_name(column: str, table_name: str, name: str, classes: Classes) -> None:
    if name not in classes.document[table_name]:
        defined = ", ".join(classes.document[table_name]) or "none"
        raise ValueError(
            f"{column} must be one of the {table_name} classes ({defined}), got {name!r}"
        )


def parse_integer(text: str, column: str) -> int | None:
    if not text:
        return None
    # Three zeros after the point could be a group of thousands.
    match = re.fullmatch(r"([1-9][0-9]{0,6})(\.00?)?", text)
    if not match or int(match[1]) > MAX_INTEGER:
        raise ValueError(f"{column} must be 1 to {MAX_INTEGER}, in digits only, got {text!r}")
    return int(match[1])


def parse_boolean(text: str, column: str) -> bool:
    if text.lower() not in ("yes", "true", "1", "no", "false", "0", ""):
        raise ValueError(f"{column} must be yes or no, got {text!r}")
    return text.lower() in ("yes", "true", "1")


def parse_links(text: str, parent_count: int, classes: Classes) -> tuple[str, ...]:
    names = [text] if text in classes.document["link"] else text.split() or [text]
    for name in names:
        check_class_name("link", "link", name, classes)
    if len(names) not in (1, parent_count):
        raise ValueError(
            f"link must be one class, or one for each of the {parent_count} parents, got {text!r}"
        )
    return tuple(names * (parent_count // len(names)))


def check_third_party_cells(row: dict[str, str], third_party: bool, parent_count: int) -> None:
    role = row["role"].lower()
    if third_party and role == "relay":
        raise ValueError("third_party must be no for a relay; list the clock as a grandmaster")
    if third_party and row["gnss_error_ns"]:
        raise ValueError("gnss_error_ns must be empty for a third party")
    if row["parent_interface"] and not (third_party and role == "radio" and parent_count == 1):
        raise ValueError("parent_interface requires a third_party radio with one parent")
    if row["client_interface"] and not (third_party and role == "grandmaster"):
        raise ValueError("client_interface requires a third_party grandmaster")


def parse_shared_cells(
    row: dict[str, str], parent_count: int, settings_name: str | None, classes: Classes
) -> tuple[Any, ...]:
    """Returns the members of `Node` from `role` on. `row` has the SHARED_COLUMNS."""
    role, oscillator, interface = row["role"].lower(), row["oscillator"], row["interface"]
    if role not in ROLES:
        raise ValueError(f"role must be grandmaster, relay or radio, got {row['role']!r}")
    max_clients, gnss_error_ns, change_ns = (
        parse_integer(row[column], column)
        for column in ("max_clients", "gnss_error_ns", "max_round_trip_change_ns")
    )
    route_can_change, third_party = (
        parse_boolean(row[column], column) for column in ("route_can_change", "third_party")
    )
    check_third_party_cells(row, third_party, parent_count)
    if route_can_change and change_ns:
        raise ValueError(
            "max_round_trip_change_ns declares a stable route, but route_can_change is yes"
        )
    if oscillator or not (third_party and role == "radio"):
        check_class_name("oscillator", "oscillator", oscillator, classes)
    if role == "grandmaster":
        if gnss_error_ns:
            raise ValueError("gnss_error_ns must be empty for a grandmaster; use max_error_ns")
        if parent_count:
            raise ValueError(f"parents must be empty for a grandmaster, got {parent_count} names")
    elif not 1 <= parent_count <= MAX_PARENT_COUNT:
        raise ValueError(f"parents must have 1 to {MAX_PARENT_COUNT} names, got {parent_count}")
    elif gnss_error_ns and parent_count == MAX_PARENT_COUNT:
        raise ValueError(f"parents must have 1 to {MAX_PARENT_COUNT - 1} names with gnss_error_ns")
    links = parse_links(row["link"], parent_count, classes) if parent_count else ()
    for column in ("burst_down", "burst_up"):
        if row[column]:
            check_class_name(column, "burst", row[column], classes)
    for column in ("interface", "parent_interface", "client_interface"):
        if row[column] and not INTERFACE_PATTERN.fullmatch(row[column]):
            raise ValueError(f"{column} must be a Linux interface name, got {row[column]!r}")
    tables = classes.document.get("settings", {})
    settings = resolve_settings(tables, role, oscillator, links, settings_name)
    has_choice = "authentication" in settings.third_party or not classes.document["authentication"]
    if third_party and role == "grandmaster" and not has_choice:
        raise ValueError(
            "a third-party grandmaster requires the setting third_party.authentication: a table "
            "with spp and active_key_id, or false to accept unsigned time"
        )
    if parent_count and not third_party:
        gnss_error_ns = gnss_error_ns or settings.get_value("reference", "max_error_ns")
    return (
        role,
        oscillator,
        links,
        interface or settings.get_value("network", "interface", ""),
        max_clients or settings.get_value("server", "max_clients", DEFAULT_MAX_CLIENTS),
        route_can_change,
        gnss_error_ns,
        row["burst_down"],
        row["burst_up"],
        change_ns,
        third_party,
        row["parent_interface"],
        row["client_interface"],
        settings,
        repr((role, oscillator, gnss_error_ns, third_party, settings.budget_key)),
    )


class RowParser:
    """Parses each combination of the SHARED_COLUMNS once, because most rows repeat one."""

    def __init__(self, header: list[str], classes: Classes) -> None:
        self.column_count, self.classes = len(header), classes
        self.node_settings = classes.document.get("settings", {}).get("node", {})
        # Index -1 is the empty cell that `parse_row` appends.
        self.get_own_cells, self.get_shared_cells = (
            operator.itemgetter(*(header.index(name) if name in header else -1 for name in names))
            for names in (OWN_COLUMNS, SHARED_COLUMNS)
        )
        self.shared_members: dict[object, tuple[Any, ...]] = {}
        self.row_members: dict[object, tuple[Any, ...]] = {}  # The same, with the parents first.

    def parse_members(
        self, shared_cells: tuple[str, ...], parents_text: str, settings_name: str | None
    ) -> tuple[Any, ...]:
        parents = tuple(parents_text.split())
        key = shared_cells, len(parents), settings_name
        if key not in self.shared_members:
            row = dict(zip(SHARED_COLUMNS, shared_cells))
            self.shared_members[key] = parse_shared_cells(
                row, len(parents), settings_name, self.classes
            )
        return parents, *self.shared_members[key]

    def find_own_port(self, node: Node) -> int | None:
        return self.node_settings.get(node.name, {}).get("metrics", {}).get("port")

    def parse_row(self, line_number: int, cells: list[str]) -> Node:
        """Pads `cells` to more than the header's length."""
        cell_count = len(cells)
        cells += [""] * max(1, self.column_count + 1 - cell_count)
        if cell_count > self.column_count and any(cells[self.column_count :]):
            raise ValueError(f"the row has {cell_count} cells, and the header {self.column_count}")
        name, address, management_address, parents_text, neighbors = self.get_own_cells(cells)
        if not NAME_PATTERN.fullmatch(name):
            raise ValueError(
                "name must be 1 to 64 ASCII letters, digits, '-', '_' or '.' and start with a "
                f"letter or digit, got {name!r}"
            )
        key = (
            self.get_shared_cells(cells),
            parents_text,
            name if name in self.node_settings else None,
        )
        if not (members := self.row_members.get(key)):
            members = self.row_members[key] = self.parse_members(*key)
        node = Node(line_number, name, address, management_address, *members)
        if neighbors:
            node.neighbors = neighbors.split()
        if node.client_interface:
            node.address = ETHERNET_PREFIX + name
            node.management_address = parse_mac_address(address)
            return node
        if node.parent_interface:
            node.address = parse_mac_address(address)
        elif node.third_party and MAC_ADDRESS_PATTERN.fullmatch(address.lower()):
            raise ValueError(
                f"the MAC address {address} requires parent_interface or client_interface"
            )
        else:
            node.address = parse_address(address)
        if management_address:
            node.management_address = parse_address(management_address, "management_address")
        else:
            node.management_address = node.address
        return node


def check_parents(node: Node, inventory: Inventory, rejected_names: set[str]) -> None:
    for name in node.parents:
        parent = inventory.get(name)
        if parent is None:
            if name not in rejected_names:
                raise ValueError(f"parents names an undefined node: {name!r}")
        elif parent is node:
            raise ValueError(f"parents names the node itself: {name!r}")
        elif node.third_party and parent.third_party:
            raise ValueError(f"parents of a third party names another third party: {name!r}")
        elif node.parent_interface:
            pass
        elif parent.role == "radio":
            raise ValueError(f"parents names a radio, which serves no clients: {name!r}")
        elif node.parents.count(name) > 1:
            raise ValueError(f"parents names a node twice: {name!r}")
        elif parent.client_interface:
            others = filter(None, map(inventory.get, node.parents))
            if sum(other.client_interface == parent.client_interface for other in others) > 1:
                raise ValueError(f"two parents have the client_interface {parent.client_interface}")
        elif (":" in parent.address) != (":" in node.address):
            raise ValueError(f"address {node.address} has another IP version than parent {name!r}")
        elif node.settings.domain != parent.settings.domain:
            raise ValueError(f"the settings give parent {name!r} another domain than this node")


def parse_inventory(text: str, path: Path, classes: Classes) -> Inventory:
    """Raises one `InputError` that names each bad row of `text`, the content of `path`."""
    header, rows = find_header(text, path)
    inventory: Inventory = {}
    nodes_by_address: Inventory = {}
    rejected_names = set()
    errors = []
    parser = RowParser(header, classes)
    for line_number, cells in rows:
        try:
            node = parser.parse_row(line_number, cells)
            if (other := inventory.setdefault(node.name, node)) is not node:
                raise ValueError(f"name {node.name!r} duplicates line {other.line_number}")
            for address in {node.address, node.management_address}:
                other = nodes_by_address.setdefault(address, node)
                # Daemons share a host only on purpose, each with a metrics port of its own.
                if address != node.address and (port := parser.find_own_port(node)):
                    first_user = nodes_by_address.setdefault(f"{address} {port}", node)
                    if address != other.address and parser.find_own_port(other):
                        other = first_user
                if other is not node:
                    raise ValueError(f"address {address} duplicates line {other.line_number}")
        except ValueError as error:
            rejected_names.add(cells[header.index("name")])
            errors.append((line_number, str(error)))
    valid_keys = set()
    for node in inventory.values():
        # The result is the same for radios with the same parents, settings and IP version.
        # Third parties and Ethernet ports have settings objects of their own.
        key = node.parents, node.settings, ":" in node.address
        try:
            if key not in valid_keys or node.role != "radio":
                check_parents(node, inventory, rejected_names)
                valid_keys.add(key)
        except ValueError as error:
            errors.append((node.line_number, str(error)))
    errors += iterate_neighbor_errors(inventory, rejected_names)
    if errors:
        lines = [f"{path}:{line_number}: {cause}" for line_number, cause in sorted(errors)]
        if len(lines) > MAX_REPORTED_ERROR_COUNT:
            lines[MAX_REPORTED_ERROR_COUNT:] = [f"{path}: {len(errors)} errors in all"]
        raise InputError("\n".join(lines))
    if not 1 <= len(inventory) <= MAX_NODE_COUNT:
        raise InputError(f"{path}: expected 1 to {MAX_NODE_COUNT} nodes, got {len(inventory)}")
    for name in parser.node_settings:
        if name not in inventory:
            raise InputError(f"{path} has no node {name!r}, which settings.node names")
        for parent_name in inventory[name].settings.named_parent_tables:
            if parent_name not in inventory[name].parents:
                raise InputError(f"settings.node.{name}.parents names no parent: {parent_name!r}")
    return inventory


def count_equal_lines(old_lines: list[str], lines: list[str]) -> int:
    """Returns the length of the common prefix."""
    indices = itertools.compress(itertools.count(), map(operator.ne, old_lines, lines))
    return next(indices, min(len(old_lines), len(lines)))


def find_changed_rows(
    old_text: str, text: str, inventory: Inventory, classes: Classes
) -> tuple[list[Node], list[Node]] | None:
    """Returns the nodes of the lines that only `old_text` has, and of those that only `text` has.

    `inventory` is that of `text`. Returns None if the texts differ in any other way.
    """
    old_lines, lines = (
        item.replace("\r\n", "\n").replace("\r", "\n").split("\n") for item in (old_text, text)
    )
    header_lines = lines[: next(iter(inventory.values())).line_number - 1]
    # Most edits are local, so the sets below need to hold only a few lines.
    start_index = count_equal_lines(old_lines, lines)
    suffix_count = count_equal_lines(old_lines[start_index:][::-1], lines[start_index:][::-1])
    old_lines, lines = (item[start_index : len(item) - suffix_count] for item in (old_lines, lines))
    common_lines = set(old_lines).intersection(lines) - {""}
    if list(filter(common_lines.__contains__, old_lines)) != list(
        filter(common_lines.__contains__, lines)
    ):
        return None
    removed_lines = [line for line in old_lines if line and line not in common_lines]
    added_lines = {
        number: line
        for number, line in enumerate(lines, start_index + 1)
        if line and line not in common_lines
    }
    added_nodes = [node for node in inventory.values() if node.line_number in added_lines]
    if len(added_nodes) != len(added_lines) or any(
        line.count('"') % 2 for line in (*removed_lines, *added_lines.values())
    ):
        return None
    try:
        header, rows = find_header("\n".join(header_lines + removed_lines), Path())
        parser = RowParser(header, classes)
        return [parser.parse_row(*row) for row in rows], added_nodes
    except (InputError, ValueError):
        return None


def index_clients(inventory: Inventory) -> dict[str, list[Node]]:
    """Returns, for each grandmaster, relay and site node, the nodes that list it as a parent."""
    clients: dict[str, list[Node]] = {
        name: [] for name, node in inventory.items() if node.role != "radio"
    }
    for node in inventory.values():
        for parent_name in node.parents:
            clients.setdefault(parent_name, []).append(node)
    return clients


def collect_descendants(inventory: Inventory, root_names: Iterable[str]) -> set[str]:
    """Returns `root_names`, and every node that can take time through one of them."""
    names = set(root_names)
    clients = index_clients(inventory) if names else {}
    stack = list(names)
    while stack:
        for client in clients.get(stack.pop(), ()):
            if client.name not in names:
                names.add(client.name)
                stack.append(client.name)
    return names


def iterate_links(
    inventory: Inventory, nodes: Iterable[Node] | None = None
) -> Iterator[tuple[Node, Node]]:
    """Yields each node, or each of `nodes`, with each of its parents."""
    nodes = inventory.values() if nodes is None else nodes
    return ((node, inventory[name]) for node in nodes for name in node.parents)


def can_route_change(node: Node, parent: Node) -> bool:
    """Two nodes that list each other share one link, so the row of either can say so."""
    return node.route_can_change or (parent.route_can_change and node.name in parent.parents)
