#!/bin/bash
# Usage, as the --apply command of synctree-fleet commission: apply_to_lab.sh RUN_DIRECTORY
set -euo pipefail

cd "$1/$SYNCTREE_NODE"
install -m600 "$SYNCTREE_KEY_FILE" sa.cfg
cp "$SYNCTREE_CONFIG" synctreed.toml
synctreectl --config synctreed.toml reload >/dev/null
