"""Generates and checks sa.cfg, the key that all nodes share."""

import secrets
import subprocess
import tempfile
from pathlib import Path

from .classes import Table
from .files import InputError
from .installation import SYNCTREECTL
from .node_config import SA_FILE_NAME
from .plan import Plan

SA_FILE_PATH = f"configs/{SA_FILE_NAME}"


def list_transparent_clock_users(plan: Plan) -> list[str]:
    links = plan.classes.document["link"]
    nodes = plan.inventory.values()
    return [node.name for node in nodes if "transparent_clock" in links.get(node.link, ())]


def generate_key_file(plan: Plan) -> str:
    return (
        "[security_association]\nspp 0\nseqid_window 0\n"
        f"allow_mutable {bool(list_transparent_clock_users(plan)):d}\n"
        f"{plan.requested_key_id or 1} SHA256-128 HEX:{secrets.token_hex(32)}\n"
    )


def read_key_file(path: Path) -> str:
    try:
        return path.read_text("utf-8-sig", errors="surrogateescape")
    except FileNotFoundError:
        raise InputError(
            f"{path} is missing, and the configurations use its key; copy it from any node, or "
            "write a new key file and install it on every node"
        ) from None


def parse_association(text: str) -> tuple[list[int], bool]:
    """Returns the key IDs and allow_mutable of spp 0."""
    key_ids, allows_mutable, is_selected = [], False, False
    for words in map(str.split, text.split("\n")):
        match words:
            case ["spp", number]:
                is_selected = not number.strip("0")
            case ["allow_mutable", number] if is_selected:
                allows_mutable = bool(number.strip("0"))
            case [number, *_] if is_selected and number.isdecimal():
                key_ids.append(int(number))
    return key_ids, allows_mutable


def validate_with_daemon(path: Path, text: str, key_id: int) -> None:
    """Has synctreectl, which defines the format, load a copy of the key that has no file name."""
    with tempfile.TemporaryFile() as key_file, tempfile.NamedTemporaryFile("w") as config_file:
        key_file.write(text.encode(errors="surrogateescape"))
        key_file.flush()
        copy_path = f"/dev/fd/{key_file.fileno()}"
        config_file.write(
            'role = "radio"\nparent = [{ address = "192.0.2.1" }]\n'
            f'authentication = {{ sa_file = "{copy_path}", spp = 0, active_key_id = {key_id} }}\n'
        )
        config_file.flush()
        result = subprocess.run(
            [SYNCTREECTL, "check-config", config_file.name],
            capture_output=True,
            text=True,
            pass_fds=[key_file.fileno()],
        )
    if result.returncode != 0:
        cause = result.stderr.strip().removeprefix("synctreectl: ")
        cause = cause.removeprefix(f"{config_file.name}:3: ").replace(copy_path, SA_FILE_NAME)
        raise InputError(f"{path} is not a valid key file ({cause}); copy it from any node")


def check_key_file(plan: Plan, text: str, report: Table) -> None:
    """Selects the key of `text` that signs, and adds to the findings and notices of `report`."""
    path = plan.directory / SA_FILE_PATH
    key_ids, allows_mutable = parse_association(text)
    validate_with_daemon(path, text, next(iter(key_ids), 1))
    default_key_id = key_ids[0] if len(key_ids) == 1 else plan.state.active_key_id
    plan.state.active_key_id = plan.requested_key_id or default_key_id
    if plan.state.active_key_id not in key_ids:
        raise InputError(
            f"{path} lacks key {plan.state.active_key_id}; select one of {key_ids} with "
            "plan --active-key-id"
        )
    names = list_transparent_clock_users(plan)
    if allows_mutable:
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
