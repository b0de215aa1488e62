// The configuration of one candidate parent.
#pragma once

#include <bitset>
#include <cstdint>
#include <optional>
#include <string>

#include "core/limits.hpp"
#include "core/packet.hpp"
#include "core/timescale.hpp"

namespace synctree {

inline constexpr double kDefaultMaxSteeringPpb = 2000;

using ClockClassSet = std::bitset<UINT8_MAX + 1>;

/// Limits that a third-party parent cannot send, and the operator therefore declares.
struct ThirdPartyLimits {
  /// Limit on the parent's time error while it announces class 6. A relay is unusable without
  /// it. The announced clockAccuracy applies if that is larger.
  std::optional<double> max_error_ns;
  /// A relay is unusable unless this is true, because the loop rule cannot cover it otherwise.
  bool no_synctree_ancestor = false;
  /// The timescale of the parent's timestamps. It replaces what the flags of Announce imply.
  std::optional<Timescale> tai_offset_s;
  /// Frequency limits of the parent's steered clock.
  OscillatorLimits clock{.max_offset_ppb = 1000, .max_drift_ppb_per_s = 0, .max_wander_ppb = 100};
  /// Limit on the parent's time error while it announces class 7, during which `clock` must hold
  /// too. Without it, such a parent is not followed.
  std::optional<double> holdover_budget_ns;
  double max_steering_ppb = kDefaultMaxSteeringPpb;  ///< As in `NodeConfig`.

  friend bool operator==(const ThirdPartyLimits&, const ThirdPartyLimits&) = default;
};

/// The settings of a G.8275.1 client port on which its measurements depend.
struct EthernetLink {
  std::uint8_t domain = 0;
  Duration ingress_latency{};
  Duration egress_latency{};

  friend bool operator==(const EthernetLink&, const EthernetLink&) = default;
};

struct ParentConfig {
  std::string name;  ///< Used in status and logs.
  Endpoint endpoint;
  std::string interface_name;  ///< The runtime resolves it to `endpoint.interface_index`.
  /// The parent is the best server on the Ethernet port `interface_name`, and has no `endpoint`.
  std::optional<EthernetLink> ethernet;
  /// G.8275.2 localPriority; lower wins, and equal values rank in configuration order.
  std::uint8_t local_priority = 128;
  PathLimits path;
  /// Known delayAsymmetry: half of (downstream delay - upstream delay).
  double delay_asymmetry_ns = 0;
  /// Offer the two-packet exchange. Only a synctree parent accepts it.
  bool short_exchange = true;
  ThirdPartyLimits third_party;
  ClockClassSet rejected_clock_classes;  ///< The parent is not followed while it has one of these.

  friend bool operator==(const ParentConfig&, const ParentConfig&) = default;
};

/// Returns the parent's name in the state file and its address in the status.
[[nodiscard]] std::string format_source_address(const ParentConfig& parent);
/// Returns the parent's key in a `SourceRecord`.
[[nodiscard]] std::uint64_t compute_source_key(const ParentConfig& parent);

}  // namespace synctree
