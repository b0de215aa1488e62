"""Locations within the build directory or the installation prefix, which have one layout."""

from pathlib import Path

PACKAGE_DIRECTORY = Path(__file__).parent
PREFIX = PACKAGE_DIRECTORY.parents[2]
DATA_DIRECTORY = PREFIX / "share/synctree/fleet"
SYNCTREE_LAB = PREFIX / "bin/synctree-lab"
SYNCTREECTL = PREFIX / "bin/synctreectl"
