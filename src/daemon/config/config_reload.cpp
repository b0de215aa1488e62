#include "daemon/config/config_reload.hpp"

#include <fmt/format.h>

#include "core/text_format.hpp"

namespace synctree {
namespace {

struct Setting {
  Setting(std::string_view name, const auto& value) : key(name), text(fmt::to_string(value)) {}

  std::string_view key;
  std::string text;

  friend bool operator==(const Setting&, const Setting&) = default;
};

/// Each name must be a key or a table of the file, because `synctree-fleet apply` matches them.
std::vector<Setting> list_restart_only_settings(const DaemonConfig& config) {
  const NodeConfig& node = config.node;
  const RuntimeConfig& runtime = config.runtime;
  return {
      {"role", to_string(node.role)},
      {"clock_identity", node.port.identity},
      {"domain", node.port.domain},
      {"minor_version", node.port.minor_version},
      {"network.address", format_address(runtime.bind_endpoint.address)},
      {"network.port", runtime.bind_endpoint.event_port},
      {"network.interface", runtime.interface_name},
      {"network.extra_interfaces", fmt::join(runtime.extra_interface_names, " ")},
      {"network.timestamping", fmt::underlying(runtime.timestamp_mode)},
      {"network.max_timestamp_error_ns", node.max_timestamp_error_ns},
      {"network.event_dscp", runtime.event_dscp},
      {"network.general_dscp", runtime.general_dscp},
      {"network.transmit_timestamp_slot_count", runtime.transmit_timestamp_slot_count},
      {"oscillator.max_offset_ppb", node.oscillator.max_offset_ppb},
      {"oscillator.max_drift_ppb_per_s", node.oscillator.max_drift_ppb_per_s},
      {"oscillator.max_wander_ppb", node.oscillator.max_wander_ppb},
      {"server.worker_count", runtime.worker_count},
      {"server.max_cpu_percent", runtime.max_cpu_percent},
      {"server.fast_path", fmt::underlying(runtime.fast_path)},
      {"server.poll_interval_ms", runtime.poll_interval.count()},
      {"reference.source", fmt::underlying(config.reference.source)},
      {"reference.utc_offset_s", config.reference.utc_offset_s.value_or(kKnownUtcOffsetS)},
      {"reference.timescale", node.reference_timescale},
      {"paths.clock_page", runtime.page_path},
      {"paths.control_socket", config.control_socket_path},
      {"paths.management_socket", config.management_socket_path},
      {"paths.state_file", config.state_file_path},
      {"output.chrony_socket", config.chrony_socket_path},
      {"output.steer_phc", runtime.steer_phc},
      {"output.phc_resolution_ppb", runtime.phc_resolution_ppb.value_or(-1)},
      {"output.phc_keeps_adjustment",
       runtime.phc_keeps_adjustment ? fmt::to_string(*runtime.phc_keeps_adjustment) : "by driver"},
      {"[metrics]", config.metrics_endpoint ? format_endpoint(*config.metrics_endpoint) : ""},
  };
}

}  // namespace

std::vector<std::string> list_restart_keys() {
  std::vector<std::string> keys;
  for (const Setting& setting : list_restart_only_settings({})) {
    std::erase_if(keys.emplace_back(setting.key),
                  [](char character) { return character == '[' || character == ']'; });
  }
  // Every configuration with an Ethernet port has this key; see `prepare_reload`.
  keys.emplace_back("ethernet_port.0.role");
  return keys;
}

DaemonConfig prepare_reload(const DaemonConfig& current, DaemonConfig next,
                            const std::string& path) {
  // The host name or MAC address may have changed since the daemon derived its identity.
  if (current.has_derived_identity && next.has_derived_identity) {
    next.node.port.identity = current.node.port.identity;
  }
  const auto current_settings = list_restart_only_settings(current);
  const auto next_settings = list_restart_only_settings(next);
  const auto changed = std::ranges::mismatch(current_settings, next_settings).in1;
  if (changed != current_settings.end()) {
    throw InputError(fmt::format("{}: a change of {} requires a restart", path, changed->key));
  }
  if (current.node.ethernet_ports.empty() && !next.node.ethernet_ports.empty()) {
    throw InputError(path +
                     ": the first [[ethernet_port]] requires a restart, because a daemon "
                     "without one drops CAP_NET_RAW");
  }
  return next;
}

}  // namespace synctree
