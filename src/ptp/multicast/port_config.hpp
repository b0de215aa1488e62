// The settings and the status of an ITU-T G.8275.1 port.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>

#include "core/data_sets.hpp"
#include "core/frame.hpp"
#include "ptp/wire/message_port.hpp"

namespace synctree {

inline constexpr std::size_t kMaxEthernetPortCount = 64;
inline constexpr std::uint8_t kDefaultEthernetDomain = 24;

// The profile fixes these values.
inline constexpr std::int8_t kEthernetAnnounceLogInterval = -3;
inline constexpr std::int8_t kEthernetTimingLogInterval = -4;       ///< Of Sync and Delay_Req.
inline constexpr std::uint8_t kEthernetAnnounceReceiptTimeout = 3;  ///< In Announce intervals.

enum class EthernetRole : std::uint8_t { kServer, kClient };

[[nodiscard]] constexpr const char* to_string(EthernetRole role) {
  return role == EthernetRole::kServer ? "server" : "client";
}

struct EthernetPortConfig {
  std::string interface_name;  ///< Identifies the port across reconfigurations.
  EthernetRole role = EthernetRole::kServer;
  MacAddress multicast_address = kNonForwardableAddress;  ///< The destination of sent frames.
  std::uint8_t domain = kDefaultEthernetDomain;
  std::uint8_t local_priority = 128;  ///< Ranks client ports; lower is better.
  Duration ingress_latency{};         ///< Subtracted from each receive timestamp.
  Duration egress_latency{};          ///< Added to each transmit timestamp.
  /// Independent of the keys of the unicast port.
  std::optional<AuthenticationConfig> authentication;
};

struct EthernetServerStatus {
  /// The content of the last Announce; empty while the port serves nothing.
  std::optional<GrandmasterData> announced;
  std::uint32_t client_count = 0;  ///< Ports that have recently sent Delay_Req.
  std::uint64_t reply_count = 0;
  std::uint64_t rate_limited_count = 0;  ///< Delay_Req messages that exceeded a limit.
  /// Sync and Delay_Req messages that had no usable timestamp.
  std::uint64_t missing_timestamp_count = 0;
};

/// Sent or received messages, indexed by messageType.
using MessageTypeCounts = std::array<std::uint64_t, 16>;

struct EthernetPortStatus {
  std::string interface_name;
  EthernetRole role = EthernetRole::kServer;
  std::uint16_t port_number = 0;
  bool has_link = true;
  PortCounters counters;
  MessageTypeCounts received_counts{};
  MessageTypeCounts sent_counts{};
  EthernetServerStatus server;
};

}  // namespace synctree
