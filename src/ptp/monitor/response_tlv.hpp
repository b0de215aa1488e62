// The value of the TLV with which a clock describes itself in the answer to a probe.
#pragma once

#include <boost/container/static_vector.hpp>
#include <optional>
#include <span>

#include "core/data_sets.hpp"
#include "core/packet.hpp"

namespace synctree {

struct MonitorResponse {
  std::uint8_t port_state = 0;
  IpAddress parent_address{};  ///< Decoding leaves it unspecified for an Ethernet address.
  PortIdentity parent_port;
  GrandmasterData grandmaster;
  double offset_ns = 0;  ///< offsetFromMaster.
  double mean_path_delay_ns = 0;
};

inline constexpr std::size_t kMaxMonitorResponseSize = 86;
using MonitorResponseBytes = boost::container::static_vector<std::uint8_t, kMaxMonitorResponseSize>;

[[nodiscard]] MonitorResponseBytes encode_monitor_response(const MonitorResponse& response);
/// Returns nothing if `value` is malformed.
[[nodiscard]] std::optional<MonitorResponse> decode_monitor_response(
    std::span<const std::uint8_t> value);

}  // namespace synctree
