// Answers IEEE 1588 management messages, as linuxptp's pmc sends them. All data sets are read-only.
#pragma once

#include <array>
#include <bitset>
#include <cstdint>
#include <functional>
#include <span>
#include <vector>

#include "ptp/management/data_set_writer.hpp"

namespace synctree {

/// The data set of each event of SUBSCRIBE_EVENTS_NP, by the index of its flag: NOTIFY_PORT_STATE,
/// NOTIFY_TIME_SYNC and NOTIFY_PARENT_DATA_SET.
inline constexpr std::array kEventDataSets{ManagementId::kPortDataSet, ManagementId::kTimeStatus,
                                           ManagementId::kParentDataSet};
using EventFlags = std::bitset<kEventDataSets.size()>;

/// A request for a notification of each change of some data sets.
struct Subscription {
  PortIdentity identity;
  Duration duration{};  ///< Zero ends the subscription.
  EventFlags events;
};

/// A subscription with the longest duration does not expire.
inline constexpr Duration kUnlimitedDuration = std::chrono::seconds{UINT16_MAX};

/// The subscription of a request's sender.
struct SubscriptionAccess {
  Subscription current;  ///< With its remaining duration.
  /// Returns whether the new subscription is accepted.
  std::function<bool(const Subscription&)> try_update;
};

using Datagram = std::vector<std::uint8_t>;

/// Returns the response of the clock, or of each addressed port. There is none if the request is
/// malformed, is not a management request, or is for another clock or for the domain of no port.
[[nodiscard]] std::vector<Datagram> answer_management_request(
    std::span<const std::uint8_t> payload, const ManagedNode& node,
    const SubscriptionAccess& subscription);
[[nodiscard]] Datagram encode_notification(const ManagedNode& node, ManagementId management_id,
                                           std::uint16_t port_number, PortIdentity subscriber);

}  // namespace synctree
