"""Locations within the build directory or the installation prefix, which have one layout."""

import argparse
from pathlib import Path

PACKAGE_DIRECTORY = Path(__file__).parent
PREFIX = PACKAGE_DIRECTORY.parents[2]
DATA_DIRECTORY = PREFIX / "share/synctree/fleet"
SYNCTREE_LAB = PREFIX / "bin/synctree-lab"
SYNCTREECTL = PREFIX / "bin/synctreectl"


def add_version_option(parser: argparse.ArgumentParser) -> None:
    version = (DATA_DIRECTORY / "version").read_text().strip()
    parser.add_argument("--version", action="version", version=f"%(prog)s {version}")
