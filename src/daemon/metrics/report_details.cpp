#include "daemon/metrics/report_details.hpp"

#include <boost/algorithm/hex.hpp>
#include <cmath>
#include <nlohmann/json.hpp>
#include <sstream>

#include "daemon/metrics/limits_json.hpp"
#include "daemon/metrics/status_json.hpp"
#include "ptp/wire/byte_stream.hpp"

namespace synctree {
namespace {

// The order is that of the wire, and of fleet/synctree_fleet/report_details.py.
constexpr std::array kNodeLimitKeys{"max_timestamp_error_ns", "max_offset_ppb",
                                    "max_drift_ppb_per_s", "max_wander_ppb", "max_error_ns"};
constexpr std::array kPathLimitKeys{"delay_asymmetry_ns",       "max_correction_error_ppm",
                                    "max_asymmetry_ns",         "min_round_trip_ns",
                                    "floor_window_s",           "max_asymmetry_change_ns",
                                    "max_round_trip_change_ns", "cooling_allowance_ns"};
constexpr std::array kMeasurementKeys{"round_trip_to_declare_ns", "round_trip_floor_ns",
                                      "assumed_round_trip_ns", "asymmetry_to_declare_ns",
                                      "max_asymmetry_to_declare_ns"};

class BodyWriter {
 public:
  template <typename Value>
  void write_value(Value value) {
    body_.resize(body_.size() + sizeof(Value));
    ByteWriter(std::span(body_).last(sizeof(Value))).write(value);
  }
  void write_endpoint(const Endpoint& endpoint) {
    body_.insert(body_.end(), endpoint.address.begin(), endpoint.address.end());
    write_value(endpoint.event_port);
  }
  void write_numbers(const Json& object, std::span<const char* const> keys) {
    for (const char* key : keys) {
      const Json value = object.value(key, Json());
      write_value(value.is_null() ? std::nan("") : value.get<double>());
    }
  }
  void write_hexadecimal(const std::string& digits) {
    boost::algorithm::unhex(digits, std::back_inserter(body_));
  }
  /// A text whose size exceeds an octet also exceeds `kMaxSectionSize`.
  void write_text(const std::string& text) {
    write_value(static_cast<std::uint8_t>(text.size()));
    body_.insert(body_.end(), text.begin(), text.end());
  }
  [[nodiscard]] Section finish_section(SectionHeader header) const {
    return make_section(header, body_);
  }

 private:
  Section body_;
};

std::uint8_t encode_authentication(const std::optional<AuthenticationConfig>& authentication) {
  if (!authentication) return 0;
  return authentication->enforce ? 2 : 1;
}

}  // namespace

Section encode_node_section(std::uint32_t generation, const DaemonConfig& config) {
  const ConfigDigest& digest = config.digest;
  const auto& authentication = config.node.port.authentication;
  BodyWriter writer;
  writer.write_value(config.runtime.bind_endpoint.event_port);
  for (const auto* digits :
       {&digest.digest, &digest.restart_digest, &digest.clients_digest, &digest.paths_digest})
    writer.write_hexadecimal(*digits);
  writer.write_value(digest.limits_edit_time_ms);
  writer.write_value(config.node.port.domain);
  writer.write_value<std::uint8_t>(config.runtime.timestamp_mode == TimestampMode::kSoftware);
  writer.write_value(encode_authentication(authentication));
  writer.write_value<std::uint32_t>(authentication ? authentication->active_key_id : 0);
  writer.write_numbers(encode_limits(config).at("node"), kNodeLimitKeys);
  writer.write_text(config.runtime.interface_name);
  writer.write_value(static_cast<std::uint8_t>(std::ranges::count(digest.keys, ':')));
  std::istringstream keys(digest.keys);
  std::uint32_t key_id = 0;
  for (std::string fingerprint; keys >> key_id && keys.ignore() >> fingerprint;) {
    writer.write_value(key_id);
    writer.write_hexadecimal(fingerprint);
  }
  return writer.finish_section({kNodeSectionIndex, generation});
}

Section encode_link_section(SectionHeader header, const ParentConfig& config,
                            const ParentStatus& status, double min_bound_ns) {
  BodyWriter writer;
  writer.write_endpoint(config.endpoint);
  writer.write_value(static_cast<std::uint8_t>((config.short_exchange ? 1U : 0U) |
                                               (status.floor_lowered ? 2U : 0U)));
  writer.write_numbers(encode_parent_limits(config), kPathLimitKeys);
  writer.write_numbers(encode_source(status), kMeasurementKeys);
  writer.write_value(round_up_to_float(min_bound_ns));
  writer.write_text(config.interface_name);
  writer.write_text(config.name);
  return writer.finish_section(header);
}

}  // namespace synctree
