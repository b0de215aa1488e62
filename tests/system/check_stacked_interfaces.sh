#!/bin/bash
# Serves a radio through the fast path on a bond, across its failover, and on a VLAN above it.
# It runs on the virtual machine of test_packages.py, whose kernel has those drivers.
set -Eeuo pipefail
grep -q "systemd.run=" /proc/cmdline
cd "$(mktemp -d)"
trap 'echo "FAILED at line $LINENO: $BASH_COMMAND"; tail -n 20 ./*.log' ERR

# Arguments: the role and its namespace. Standard input has the keys of that role.
start_node() {
  cat >"$1.toml"
  cat >>"$1.toml" <<END
role = "$1"
phase_budget_ns = 100000000
paths = { clock_page = "$1.clock", control_socket = "$1.sock" }
END
  rm -f "$1".clock*
  ip netns exec "$2" synctreed --config "$1.toml" 2>"$1.log" &
}

read_counter() {
  synctreectl --config "$1.toml" status --json | grep -oP "\"$2\": \K[0-9]+" | head -n 1
}

# Arguments: the role and the name of its counter.
wait_for_counter() {
  local target=$(($(read_counter "$@") + 8))
  for _ in {1..60}; do
    (($(read_counter "$@") < target)) || return 0
    sleep 0.5
  done
  return 1
}

wait_for_fast_path() {
  synctreectl --config radio.toml wait-locked --timeout-s 120
  wait_for_counter grandmaster raw_request_count
  wait_for_counter grandmaster raw_frame_count
  wait_for_counter grandmaster matched_transmit_timestamp_count
  wait_for_counter radio exchange_count
  [[ $(read_counter grandmaster malformed_count) == 0 ]]
}

# Arguments: the server's interface, the client's, and the port that the bond then fails over to.
check_interface() {
  ip -n server address add 192.0.2.1/24 dev "$1"
  ip -n client address add 192.0.2.2/24 dev "$2"
  start_node grandmaster server <<END
network.interface = "$1"
reference.source = "system_clock"
server.allowed_networks = ["192.0.2.2"]
END
  start_node radio client <<<'parent = [{ address = "192.0.2.1" }]'
  wait_for_fast_path
  ip -n server link set bond0 type bond active_slave "$3"
  wait_for_fast_path
  # shellcheck disable=SC2046 # One argument for each job.
  kill $(jobs -p)
  wait
  ip -n server address flush dev "$1"
  ip -n client address flush dev "$2"
  echo "served on $1"
}

ip netns add server
ip netns add client
ip -n client link add switch up type bridge
ip -n client link add link switch name switch.5 up type vlan id 5
ip -n server link add bond0 up type bond mode active-backup miimon 100
for port in port0 port1; do
  ip -n server link add name "$port" type veth peer name "$port" netns client
  ip -n client link set "$port" master switch up
  ip -n server link set "$port" master bond0
done
ip -n server link add link bond0 name bond0.5 up type vlan id 5
check_interface bond0 switch port1
check_interface bond0.5 switch.5 port0
echo "PASSED stacked interfaces"
