"""sa.cfg, the shared keys, and the earlier keys that running nodes may still use."""

import functools
import json
import os
import re
import secrets
from dataclasses import dataclass, field
from pathlib import Path

from .classes import Table
from .config_digest import MINIMAL_CONFIG, load_with_daemon
from .files import InputError
from .link_keys import Key, LinkKeyRing, get_key_id, load_link_keys
from .node_config import SA_FILE_NAME
from .plan import Plan
from .text_format import format_names
from .transaction import Transaction

SA_FILE_PATH = f"configs/{SA_FILE_NAME}"
KNOWN_KEYS_NAME = "plan-keys.json"
RESTORE_ADVICE = (
    "restore it from a backup or from a node without link keys, or write one with a new key ID"
)


def format_keys(keys: frozenset[Key]) -> str:
    return " ".join(sorted(keys, key=get_key_id))


def list_transparent_clock_users(plan: Plan) -> list[str]:
    links = plan.classes.document["link"]
    names = {name for name, link in links.items() if "transparent_clock" in link}
    nodes = plan.inventory.values() if names else ()
    return [node.name for node in nodes if names.intersection(node.links)]


def generate_key_line(key_id: int) -> str:
    return f"{key_id} SHA256-128 HEX:{secrets.token_hex(32)}"


def generate_key_file(plan: Plan) -> str:
    return (
        "[security_association]\nspp 0\nseqid_window 0\n"
        f"allow_mutable {bool(list_transparent_clock_users(plan)):d}\n"
        f"{generate_key_line(plan.requested_key_id or 1)}\n"
    )


def read_key_file(path: Path) -> str:
    try:
        return path.read_text("utf-8-sig", errors="surrogateescape")
    except FileNotFoundError:
        raise InputError(
            f"{path} is missing, and the configurations use its key; {RESTORE_ADVICE}"
        ) from None


def parse_association(lines: list[str], spp: int = 0) -> tuple[dict[int, int], bool]:
    """Returns the line index of each key ID of `spp`, and its allow_mutable."""
    line_indices, allows_mutable, is_selected = {}, False, False
    for index, line in enumerate(lines):
        match line.split():
            case ["spp", number]:
                is_selected = number.lstrip("0") == str(spp).lstrip("0")
            case ["allow_mutable", number] if is_selected:
                allows_mutable = bool(number.strip("0"))
            case [number, *_] if is_selected and number.isdecimal():
                line_indices[int(number)] = index
    return line_indices, allows_mutable


@functools.lru_cache(maxsize=256)
def extract_association(text: str, spp: int) -> str:
    """Returns the section of `spp` in the key file `text`, without comments, which may be keys."""
    sections = re.split(r"(?im)^\s*\[security_association\]\s*$", text)
    lines = next(
        item.split("\n") for item in sections if parse_association(item.split("\n"), spp)[0]
    )
    kept_lines = [line for line in map(str.strip, lines) if line and not line.startswith("#")]
    return "\n".join(["[security_association]", *kept_lines])


def compute_fingerprints(text: str, spp: int) -> str:
    """Has synctreectl, which defines the format, check the key file `text`. Raises ValueError."""
    line_indices, _ = parse_association(text.split("\n"), spp)
    table = {"spp": spp, "active_key_id": next(iter(line_indices), 1)}
    return str(load_with_daemon(MINIMAL_CONFIG | {"authentication": table}, text)["keys"])


@functools.lru_cache(maxsize=256)
def describe_association(text: str, spp: int) -> str:
    """Returns the digest's entry for the association `spp` of the key file `text`."""
    _, allows_mutable = parse_association(text.split("\n"), spp)
    try:
        return f"{compute_fingerprints(text, spp)} {str(allows_mutable).lower()}"
    except ValueError as error:
        raise InputError(f"the settings select spp {spp} of {SA_FILE_PATH}: {error}") from None


@dataclass
class KeyRing:
    text: str  # The content of sa.cfg.
    planned_keys: frozenset[Key]
    allows_mutable: bool
    key_lines: dict[Key, str]  # Also has the keys that sa.cfg had since the last complete `apply`.
    links: LinkKeyRing = field(default_factory=LinkKeyRing)

    def has_link_key(self, keys: frozenset[Key]) -> bool:
        return not keys.isdisjoint(self.links.root_secrets)

    def remove_earlier_keys(self) -> None:
        self.key_lines = {
            key: line for key, line in self.key_lines.items() if key in self.planned_keys
        }
        self.links.remove_earlier_keys()

    def find_key(self, key_id: int) -> Key | None:
        """Prefers the key of sa.cfg to an earlier one with the same ID."""
        keys = (*self.planned_keys, *self.key_lines)
        return next((key for key in keys if get_key_id(key) == key_id), None)

    def replace_key_lines(self, key_lines: list[str]) -> str:
        """Returns sa.cfg with `key_lines` as the keys of spp 0."""
        lines = self.text.split("\n")
        first_index, *later_indices = parse_association(lines)[0].values()
        lines[first_index] = "\n".join(key_lines)
        return "\n".join(line for index, line in enumerate(lines) if index not in later_indices)

    def format_key_file(self, keys: frozenset[Key]) -> str:
        if keys == self.planned_keys:
            return self.text
        return self.replace_key_lines([self.key_lines[key] for key in format_keys(keys).split()])

    def write_known_keys(self, transaction: Transaction) -> None:
        transaction.write_file(KNOWN_KEYS_NAME, json.dumps(self.key_lines) + "\n", mode=0o600)
        self.links.write_file(transaction)


def read_known_keys(directory: Path) -> dict[Key, str]:
    path = directory / KNOWN_KEYS_NAME
    try:
        key_lines = json.loads(path.read_bytes()) if os.path.lexists(path) else {}
        if not all(get_key_id(key) and line.strip() for key, line in key_lines.items()):
            raise ValueError("a key is empty")
        return key_lines
    except (ValueError, AttributeError):
        raise InputError(f"{path}: the file is damaged; restore it, or delete it") from None


def parse_key_file(directory: Path, text: str, earlier_lines: dict[Key, str]) -> KeyRing:
    lines = text.split("\n")
    line_indices, allows_mutable = parse_association(lines)
    try:
        if re.search(r"(?im)^\s*\[link_association\]", text):
            raise ValueError("it has the link keys of one node")
        keys = compute_fingerprints(text, 0).split()
    except ValueError as error:
        raise InputError(
            f"{directory / SA_FILE_PATH} is not a valid key file ({error}); {RESTORE_ADVICE}"
        ) from None
    key_lines = {key: lines[line_indices[get_key_id(key)]].strip() for key in keys}
    return KeyRing(
        text, frozenset(keys), allows_mutable, earlier_lines | key_lines, load_link_keys(directory)
    )


def load_key_ring(directory: Path) -> KeyRing:
    text = read_key_file(directory / SA_FILE_PATH)
    return parse_key_file(directory, text, read_known_keys(directory))


def rotate_key(directory: Path, ring: KeyRing) -> KeyRing:
    """Returns `ring` with one new key instead of the keys of sa.cfg."""
    line = generate_key_line(max(map(get_key_id, ring.key_lines)) + 1)
    return parse_key_file(directory, ring.replace_key_lines([line]), ring.key_lines)


def select_active_key(plan: Plan, ring: KeyRing) -> None:
    key_ids = sorted(map(get_key_id, ring.planned_keys))
    default_key_id = key_ids[0] if len(key_ids) == 1 else plan.state.active_key_id
    plan.state.active_key_id = plan.requested_key_id or default_key_id
    if plan.state.active_key_id not in key_ids:
        raise InputError(
            f"{plan.directory / SA_FILE_PATH} lacks key {plan.state.active_key_id}; select one of "
            f"{key_ids} with plan --active-key-id"
        )
    ring.links.follow_shared_key(ring.find_key(plan.state.active_key_id) or "")


def revoke_link_keys(plan: Plan, ring: KeyRing) -> list[str]:
    """Applies --revoke-keys and the changes of the addresses. Returns notices."""
    if names := [name for name in plan.revoked_names if name not in plan.inventory]:
        raise InputError(
            f"--revoke-keys names {format_names(names)}, which the inventory lacks; a removed "
            "node loses its keys without this option"
        )
    if names := [name for name in plan.revoked_names if plan.inventory[name].third_party]:
        raise InputError(f"--revoke-keys names the third party {format_names(names)}; edit sa.cfg")
    nodes = [node for node in plan.list_affected_nodes() if not node.third_party]
    new_names = {node.address: node.name for node in nodes}
    names = ring.links.record_addresses(plan.former_names, new_names, plan.inventory)
    if ring.links.retired_names:
        addresses = {node.address for node in plan.inventory.values() if node.role != "radio"}
        ring.links.record_removed_peers(plan.state.removed_links, addresses)
    # The device that a row had before can have another address.
    owners = [*plan.former_names.items(), *ring.links.retired_names.items()]
    addresses = {address for address, name in owners if name in plan.revoked_names}
    addresses.update(plan.inventory[name].address for name in plan.revoked_names)
    for address in sorted(addresses):
        ring.links.revoke_address(address)
    names = [name for name in names if plan.inventory[name].address not in addresses]
    if not names or not plan.classes.uses_derived_keys:
        return []
    return [
        f"The previous node's keys stay valid at the address of {format_names(names)}. If that "
        "was another device, run plan with --revoke-keys."
    ]


def report_transparent_clocks(plan: Plan, ring: KeyRing, report: Table) -> None:
    """Adds to the findings and notices of `report`."""
    names = list_transparent_clock_users(plan)
    if ring.allows_mutable:
        need = "as transparent clocks need" if names else "although no link has a transparent clock"
        report["notices"].append(
            f"{SA_FILE_NAME} has allow_mutable 1, {need}: correctionField is not signed."
        )
    else:
        detail = (
            "cannot authenticate through a transparent clock that lacks the key; set "
            f"allow_mutable 1 in {SA_FILE_NAME}, here and on every node"
        )
        report["findings"] += (
            {"node": name, "kind": "transparent_clock", "detail": detail} for name in names
        )
