"""Runs synctree-fleet."""

import json
import tomllib
from pathlib import Path
from typing import Any

from harness import BUILD_DIRECTORY, SOURCE_DIRECTORY, run_command

SYNCTREE_FLEET = BUILD_DIRECTORY / "bin/synctree-fleet"
SAMPLE_INVENTORY = SOURCE_DIRECTORY / "fleet/samples/inventory.csv"
SAMPLE_TEXT = SAMPLE_INVENTORY.read_text()
SAMPLE_CLASSES = SOURCE_DIRECTORY / "fleet/samples/classes.toml"
HEADER = "name,role,address,parents,oscillator,link"
PLAN_ARGUMENTS = ["plan", "inventory.csv", "--classes", "classes.toml", "--output", "plan"]


def run_plan(
    directory: Path, inventory: str, classes: str = "", expected_status: int | None = 0, options=()
):
    """Plans into `directory`/plan. `classes` extends the sample classes."""
    (directory / "inventory.csv").write_bytes(inventory.encode(errors="surrogateescape"))
    (directory / "classes.toml").write_text(f'extends = "{SAMPLE_CLASSES}"\n{classes}')
    result = run_command(
        SYNCTREE_FLEET, *PLAN_ARGUMENTS, *options, cwd=directory, expected_status=expected_status
    )
    assert "Traceback" not in result.stderr
    return result


def read_plan(directory: Path) -> dict[str, Any]:
    return json.loads((directory / "plan/plan.json").read_text())


def read_config(directory: Path, name: str) -> dict[str, Any]:
    return tomllib.loads((directory / f"plan/configs/{name}.toml").read_text())
