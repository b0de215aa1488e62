#!/bin/bash
# Usage, as the --apply command of synctree-fleet commission: apply_to_lab.sh RUN_DIRECTORY
# A lab node has its own interface, paths and key, so only its [[parent]] tables are replaced.
set -euo pipefail

config=$1/$SYNCTREE_NODE/synctreed.toml
awk 'FNR == 1 || /^\[/ { is_parent = /^\[\[parent\]\]/ } is_parent == (NR != FNR)' \
  "$config" "$SYNCTREE_CONFIG" >"$config.new"
mv "$config.new" "$config"
synctreectl --config "$config" reload >/dev/null
