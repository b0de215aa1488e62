#!/bin/bash
# Usage, as the command of synctree-fleet apply: apply_to_host.sh HOSTS_DIRECTORY
# Each node is a directory, in which `bin` links to its programs.
set -euo pipefail

cd "$1/$SYNCTREE_NODE"
echo "$SYNCTREE_NODE $SYNCTREE_ACTION" >>../commands.log
install -m600 "$SYNCTREE_KEY_FILE" sa.cfg
cp "$SYNCTREE_CONFIG" synctreed.toml
if [ "$SYNCTREE_ACTION" = reload ]; then
  exec bin/synctreectl --config synctreed.toml reload >/dev/null
fi
# A client of release 0.7.0 leaves a stopped server only at the end of its lease.
if [ -e ../has-released-daemons ] && [ -e pid ] && [[ $SYNCTREE_NODE != radio* ]]; then
  bin/synctreectl --config synctreed.toml drain --timeout-s 5 >/dev/null || true
fi
flock --nonblock lock true || kill "$(cat pid)"
setsid flock --no-fork lock bin/synctreed --config synctreed.toml >>log 2>&1 &
echo $! >pid
