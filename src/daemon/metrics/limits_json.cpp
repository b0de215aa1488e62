#include "daemon/metrics/limits_json.hpp"

#include <nlohmann/json.hpp>

#include "core/text_format.hpp"

namespace synctree {

Json encode_parent_limits(const ParentConfig& parent) {
  const PathLimits& path = parent.path;
  Json limits{{"name", parent.name},
              {"delay_asymmetry_ns", parent.delay_asymmetry_ns},
              {"max_correction_error_ppm", path.max_correction_error_ppm}};
  for (const auto& [key, value] : {std::pair{"max_asymmetry_ns", path.max_asymmetry_ns},
                                   {"min_round_trip_ns", path.min_round_trip_ns},
                                   {"floor_window_s", path.floor_window_s},
                                   {"cooling_allowance_ns", path.cooling_allowance_ns},
                                   {"max_asymmetry_change_ns", path.max_asymmetry_change_ns},
                                   {"max_round_trip_change_ns", path.max_round_trip_change_ns}}) {
    if (value) limits[key] = *value;
  }
  // A change of these restarts the link, as that of a limit does.
  if (!parent.interface_name.empty()) limits["interface"] = parent.interface_name;
  if (!parent.short_exchange) limits["short_exchange"] = false;
  return limits;
}

Json encode_limits(const DaemonConfig& config) {
  const NodeConfig& node = config.node;
  const bool is_software = config.runtime.timestamp_mode == TimestampMode::kSoftware;
  Json limits{{"timestamping", is_software ? "software" : "hardware"},
              {"address", format_address(config.runtime.bind_endpoint.address)},
              {"port", config.runtime.bind_endpoint.event_port},
              {"domain", node.port.domain},
              {"interface", config.runtime.interface_name},
              {"max_timestamp_error_ns", node.max_timestamp_error_ns},
              {"max_offset_ppb", node.oscillator.max_offset_ppb},
              {"max_drift_ppb_per_s", node.oscillator.max_drift_ppb_per_s},
              {"max_wander_ppb", node.oscillator.max_wander_ppb}};
  if (node.role == Role::kGrandmaster || node.has_local_reference) {
    limits["max_error_ns"] = node.max_reference_error_ns;
  }
  if (node.role == Role::kGrandmaster) limits["max_steering_ppb"] = node.max_steering_ppb;
  Json parents = Json::array();
  for (const ParentConfig& parent : node.parents) parents.push_back(encode_parent_limits(parent));
  return {{"node", std::move(limits)}, {"parents", std::move(parents)}};
}

}  // namespace synctree
