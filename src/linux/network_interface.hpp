// Network interfaces and their hardware timestamping.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>

#include "core/frame.hpp"

namespace synctree {

/// Throws std::system_error if the interface does not exist.
[[nodiscard]] std::uint32_t find_interface_index(const std::string& interface_name);
[[nodiscard]] bool has_carrier(const std::string& interface_name);
/// Returns an ARPHRD_ constant, or a negative value if the interface does not exist.
[[nodiscard]] int find_link_type(const std::string& interface_name);
/// Empty if the interface does not exist or is not Ethernet.
[[nodiscard]] std::optional<MacAddress> find_ethernet_address(const std::string& interface_name);
/// Returns a negative value if the interface has no PHC at present.
[[nodiscard]] int find_phc_index(const std::string& interface_name);

struct PhcAttachment {
  int phc_index = -1;
  bool is_bonded = false;  ///< The PHC is that of a bond's active port, which can change.
};

/// Makes each interface timestamp PTP event messages, unless it does already, which needs
/// CAP_NET_ADMIN. Throws if that cannot be done, or if the interfaces have different PHCs.
/// With `repeats_request`, it does not trust a driver that reports timestamps as enabled.
PhcAttachment enable_hardware_timestamps(std::span<const std::string> interface_names,
                                         bool repeats_request = false);
/// Likewise for event messages over both Ethernet and UDP. Throws, before any change, unless the
/// interface has the PHC of `node_interface_name`.
PhcAttachment enable_frame_timestamps(const std::string& interface_name,
                                      const std::string& node_interface_name);

}  // namespace synctree
