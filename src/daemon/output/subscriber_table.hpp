// Carries the subscribers of the management socket across a restart or a crash. phc2sys keeps the
// last notified port state, and subscribes again only once a minute.
#pragma once

#include <map>
#include <string>

#include "ptp/management/responder.hpp"

namespace synctree {

inline constexpr std::size_t kMaxSubscriberCount = 64;

struct Subscriber {
  PortIdentity identity;
  MonotonicTime expiry;
  EventFlags events;
  /// The last notification of each event and port number. Not stored, so that each process notifies
  /// at least once.
  std::map<std::pair<ManagementId, std::uint16_t>, Datagram> notifications;
};

/// The key holds the bytes of a `sockaddr_un`.
using SubscriberTable = std::map<std::string, Subscriber>;

/// Returns no subscriber if `data` is empty or damaged.
[[nodiscard]] SubscriberTable decode_subscribers(const std::string& data);
[[nodiscard]] std::string encode_subscribers(const SubscriberTable& subscribers);

}  // namespace synctree
