// Answers IEEE 1588 management messages, as linuxptp's pmc sends them. All data sets are read-only.
#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <vector>

#include "ptp/management/data_set_writer.hpp"

namespace synctree {

/// A request for a notification of each change of the port state.
struct PortSubscription {
  PortIdentity identity;
  Duration duration{};  ///< Zero ends the subscription.
};

/// Returns whether the subscription is accepted.
using SubscriptionHandler = std::function<bool(const PortSubscription&)>;

/// Returns the response. It is empty if the request is malformed, is not a management request, or
/// is for another domain or port.
[[nodiscard]] std::vector<std::uint8_t> answer_management_request(
    std::span<const std::uint8_t> payload, const ManagedNode& node,
    const SubscriptionHandler& handle_subscription);
[[nodiscard]] std::vector<std::uint8_t> encode_port_notification(const ManagedNode& node,
                                                                 PortIdentity subscriber);

}  // namespace synctree
