#!/bin/bash
# Usage: operate_service.sh install|upgrade
# Follows the manual on the virtual machine of test_packages.py, one argument for each boot.
# It changes the whole system. /mnt/previous and /mnt/current hold the packages.
set -Eeuo pipefail
grep -q "systemd.run=.*operate_service.sh" /proc/cmdline
trap 'echo "FAILED at line $LINENO: $BASH_COMMAND"; journalctl -n 60 --no-pager' ERR
export DEBIAN_FRONTEND=noninteractive SYSTEMD_PAGER=
config=/etc/synctree/synctreed.toml

# Arguments: the expected text, then the command that must print it.
expect_output() {
  local output
  output=$("${@:2}" 2>&1) || true
  echo "$output"
  [[ $output == *"$1"* ]]
}

expect_failure() {
  ! "$@"
}

get_daemon_pid() {
  systemctl show -P MainPID synctreed
}

wait_until_locked() {
  synctreectl wait-locked --timeout-s 120 "$@"
}

# Software timestamps under emulation need a far larger budget than the default.
print_common_config() {
  cat <<'END'
phase_budget_ns = 100000000
authentication = { sa_file = "sa.cfg", spp = 0, active_key_id = 1 }
END
}

# Arguments: the role. Standard input has the keys of that role.
start_remote_node() {
  cat <(print_common_config) - >"/etc/synctree/$1.toml"
  cat >>"/etc/synctree/$1.toml" <<END
role = "$1"
paths = { clock_page = "/run/$1.clock", control_socket = "/run/$1.sock" }
END
  systemd-run ip netns exec remote synctreed --config "/etc/synctree/$1.toml"
}

start_grandmaster() {
  ip netns add remote
  ip link set eth1 netns remote
  ip -n remote address add 192.0.2.1/24 dev eth1
  ip -n remote link set eth1 up
  ip address add 192.0.2.2/24 dev eth0
  ip link set eth0 up
  start_remote_node grandmaster <<'END'
network.interface = "eth1"
reference.source = "system_clock"
server.allowed_networks = ["192.0.2.2"]
END
}

check_bad_configuration_fails_the_start() {
  mv "$config" "$config.valid"
  expect_failure systemctl restart synctreed
  install -Dm644 /dev/stdin "$config" <<<'role = "router"'
  expect_failure systemctl start synctreed
  expect_output "ActiveState=failed" systemctl show --property=ActiveState synctreed
  journalctl --sync
  expect_output "$config:1: role must be" journalctl --unit synctreed
  mv "$config.valid" "$config"
}

# The emulated interface stamps no packet, so this stops short of a lock.
check_sample_opens_the_phc() {
  expect_output "synctree synctree-readers 640" stat --format '%U %G %a' /dev/ptp0
  install -Dm644 /usr/share/synctree/samples/radio.toml "$config"
  printf '[output]\nsteer_phc = true\n' >>"$config"
  synctreectl check-config
  systemctl start synctreed
  expect_output "free-running" synctreectl status
  expect_output "cannot be read" runuser -u nobody /mnt/read_clock
  expect_output "free-running" runuser -u nobody -g synctree-readers /mnt/read_clock
  systemctl stop synctreed
}

check_relay_locks() {
  install -m640 -g synctree /dev/stdin /etc/synctree/sa.cfg <<END
[security_association]
spp 0
seqid_window 0
1 SHA256-128 HEX:$(openssl rand -hex 32)
END
  cat <(print_common_config) - >"$config" <<'END'
role = "relay"
network.interface = "eth0"
parent = [{ address = "192.0.2.1" }]
server = { allowed_networks = ["192.0.2.0/24"], max_clients = 100, worker_count = 2 }
paths.state_file = "/var/lib/synctree/state.json"
output.chrony_socket = "/run/chrony.synctree.sock"
metrics.port = 9319
END
  start_grandmaster
  systemctl enable --now synctreed
  wait_until_locked
  expect_output "synctree" stat --format %U "/proc/$(get_daemon_pid)"
  expect_output "locked" runuser -u nobody -g synctree-readers /mnt/read_clock
  expect_output "synctree_up 1" curl --silent 127.0.0.1:9319/metrics >/dev/null
}

check_control_access_and_reload() {
  expect_output "Permission denied" runuser -u nobody synctreectl status
  runuser -u nobody -g synctree synctreectl status
  sed -i 's/max_clients = 100/max_clients = -1/' "$config"
  expect_failure systemctl reload synctreed
  sed -i 's/max_clients = -1/max_clients = 200/' "$config"
  systemctl reload synctreed
  expect_output "limit 200" synctreectl status
}

check_chronyd_selects_synctree() {
  # The grandmaster reads this machine's system clock, so -x keeps chronyd from steering it.
  echo 'DAEMON_OPTS="-F 1 -x"' >/etc/default/chrony
  echo 'refclock SOCK /run/chrony.synctree.sock refid PTP poll 0' >/etc/chrony/chrony.conf
  install -Dm644 /dev/stdin /etc/systemd/system/chrony.service.d/override.conf <<'END'
[Service]
ExecStartPost=+/bin/chown synctree /run/chrony.synctree.sock
END
  systemctl daemon-reload
  systemctl restart chrony
  chronyc waitsync 120 0 0 1
  expect_output "(PTP)" chronyc tracking
}

# Arguments: a command that makes the service start again.
check_restart_continues_the_clock() {
  local start_count
  journalctl --sync
  start_count=$(list_starts | wc -l)
  "$@"
  for _ in {1..60}; do
    (($(list_starts | wc -l) == start_count)) || break
    sleep 1
  done
  expect_output '"state":"holdover"' sed -n "$((start_count + 1))p" <(list_starts)
  wait_until_locked
}

list_starts() {
  journalctl --boot --unit synctreed --output cat | grep '"event":"started"'
}

check_service_starts_at_boot() {
  expect_output "synctree synctree-readers 640" stat --format '%U %G %a' /dev/ptp0
  test -s /var/lib/synctree/state.json
  start_grandmaster
  wait_until_locked
  expect_failure journalctl --unit synctreed --grep state_file_ignored
}

check_upgrade_keeps_the_daemon_running() {
  local pid command
  pid=$(get_daemon_pid)
  apt-get install -qq --reinstall /mnt/current/*.deb
  [[ $(get_daemon_pid) == "$pid" ]]
  expect_output "locked" runuser -u nobody -g synctree-readers /mnt/read_clock
  for command in status sources clients drain; do synctreectl "$command"; done
}

check_event_service_reports_the_lock() {
  local reply url=127.0.0.1:9043/ocloudNotifications/v2/sync/ptp-status/lock-state/CurrentState
  expect_output "inactive" systemctl is-active synctree-events
  systemctl enable --now synctree-events
  for _ in {1..120}; do
    reply=$(curl --silent "$url" || true)
    [[ $reply != *LOCKED* ]] || break
    sleep 1
  done
  expect_output "LOCKED" echo "$reply"
  test -s /var/lib/synctree-events/subscriptions.json
}

check_installation_reports_an_outdated_configuration() {
  sed -i.valid 's/"192.0.2.1"/&, max_asymmetry_ns = 100/' "$config"
  expect_output "will not start" dpkg --install /mnt/current/synctree_*.deb
  mv "$config.valid" "$config"
}

check_radio_locks_through_the_fast_path() {
  sed -i 's/worker_count/raw_frames = true, raw_requests = true, &/' "$config" # Keys of 0.7.0.
  systemctl restart synctreed
  start_remote_node radio <<'END'
network.port = 10319
parent = [{ address = "192.0.2.2" }]
END
  wait_until_locked --config /etc/synctree/radio.toml
  synctreectl status --json | grep '"raw_frame_count": [1-9]'
  synctreectl status --json | grep '"raw_request_count": [1-9]'
  # CAP_NET_BIND_SERVICE and CAP_NET_ADMIN remain.
  [[ $(grep -h CapPrm /proc/"$(get_daemon_pid)"/task/*/status | sort -u) == *0000000000001400 ]]
  # The daemons that were killed have left no filter.
  [[ $(tc filter show dev eth0 ingress | grep -c synctree_filter) == 1 ]]
}

check_purge_keeps_only_the_configuration() {
  local pid
  pid=$(get_daemon_pid)
  apt-get purge -qq '?name(synctree)'
  [[ ! -e /proc/$pid ]]
  expect_output "not-found" systemctl show -P LoadState synctreed
  [[ ! -e /run/synctree && ! -e /var/lib/synctree && -s $config ]]
  [[ ! -L /etc/systemd/system/multi-user.target.wants/synctreed.service ]]
  expect_output "inactive" systemctl is-active synctree-events
  [[ ! -e /var/lib/private/synctree-events ]]
}

run_install_boot() {
  apt-get install -qq /mnt/previous/*.deb
  expect_output "inactive" systemctl is-active synctreed
  check_sample_opens_the_phc
  check_relay_locks
  check_control_access_and_reload
  check_chronyd_selects_synctree
  check_restart_continues_the_clock systemctl kill --signal=KILL synctreed
}

run_upgrade_boot() {
  check_service_starts_at_boot
  check_upgrade_keeps_the_daemon_running
  check_restart_continues_the_clock systemctl restart synctreed
  # The watchdog restarts a stopped daemon.
  check_restart_continues_the_clock systemctl kill --signal=STOP synctreed
  check_installation_reports_an_outdated_configuration
  check_bad_configuration_fails_the_start
  check_radio_locks_through_the_fast_path
  bash /mnt/check_stacked_interfaces.sh
  check_event_service_reports_the_lock
  check_purge_keeps_only_the_configuration
}

udevadm settle
"run_$1_boot"
echo "PASSED $1"
