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

/// Returns whether the subscription is accepted.
using SubscriptionHandler = std::function<bool(const Subscription&)>;

/// Returns the response. It is empty if the request is malformed, is not a management request, or
/// is for another domain or port.
[[nodiscard]] std::vector<std::uint8_t> answer_management_request(
    std::span<const std::uint8_t> payload, const ManagedNode& node,
    const SubscriptionHandler& handle_subscription);
[[nodiscard]] std::vector<std::uint8_t> encode_notification(const ManagedNode& node,
                                                            ManagementId management_id,
                                                            PortIdentity subscriber);

}  // namespace synctree
