// What a node reports to operators.
#pragma once

#include <algorithm>
#include <array>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "clock/clock_record.hpp"
#include "core/sample.hpp"
#include "integrity/frequency_reference.hpp"
#include "integrity/source_bound.hpp"
#include "ptp/multicast/port_config.hpp"
#include "ptp/responder/server.hpp"
#include "selection/source_condition.hpp"

namespace synctree {

struct ParentStatus {
  std::string name;
  std::string address;
  PortIdentity identity;
  bool active = false;
  bool third_party = false;
  SourceCondition condition = SourceCondition::kNoResponse;
  FalsetickerReason falseticker_reason = FalsetickerReason::kNone;
  Assurance assurance = Assurance::kUnknown;
  GrandmasterData grandmaster;
  std::uint8_t local_priority = 0;
  double rate_hz = 0;
  double requested_rate_hz = 0;                 ///< The server may allow less.
  std::optional<double> offset_ns;              ///< The source's time minus the published time.
  std::optional<double> bound_ns;               ///< Bound from this source alone.
  std::optional<Interval> error_ns;             ///< Its set minus the published time.
  std::optional<double> frequency_ppb;          ///< The source's rate against the local oscillator.
  std::optional<double> round_trip_floor_ns;    ///< The lowest measured round trip.
  std::optional<double> assumed_round_trip_ns;  ///< The declared or surveyed floor of the bound.
  std::optional<double> survey_progress;        ///< From 0 to 1; empty without `floor_window_s`.
  std::optional<double> floor_window_s;         ///< As declared.
  std::optional<double> cooling_allowance_ns;   ///< As declared.
  bool floor_lowered = false;  ///< Alarm: round trips have refuted `min_round_trip_ns`.
  std::uint64_t exchange_count = 0;
  std::uint32_t oscillator_fault_count = 0;
  std::uint32_t route_change_count = 0;
  std::uint32_t key_id = 0;  ///< The key that authenticated its last message, or 0.
  /// Calibrated half of (downstream - upstream delay), if the round trip is the assumed one.
  std::optional<Interval> asymmetry_ns;
  /// Receive minus transmit time of the last packets, each by the clock of its end.
  PerDirection<std::optional<double>> delays_ns;
};

struct ReferenceStatus {
  SourceCondition condition = SourceCondition::kReferenceLost;
  FalsetickerReason falseticker_reason = FalsetickerReason::kNone;
  std::optional<double> offset_ns;  ///< Its time minus the published time.
};

struct NodeStatus {
  Role role = Role::kRadio;
  ClockIdentity identity = 0;
  ClockReading clock;
  SourceCondition reason = SourceCondition::kNoResponse;  ///< `kUsable` exactly when locked.
  GrandmasterData grandmaster;
  bool serving = false;
  bool draining = false;
  bool disputed = false;  ///< Alarm: sources or the checkpoint contradict each other.
  std::uint64_t active_exchange_count = 0;  ///< Exchanges completed with active parents.
  std::uint64_t parent_change_count = 0;
  RateNeed rate_need = RateNeed::kUnstated;  ///< As stated to the active parent.
  PortCounters port;
  ServerCounters server;
  std::vector<ParentStatus> parents;
  std::optional<ReferenceStatus> local_reference;
  Premises premises;
  std::vector<EthernetPortStatus> ethernet_ports;
  std::optional<FrequencyReferenceState> frequency_reference;

  [[nodiscard]] const ParentStatus* find_active_parent() const {
    const auto parent = std::ranges::find_if(parents, &ParentStatus::active);
    return parent == parents.end() ? nullptr : &*parent;
  }
};

enum class NodeEventType : std::uint8_t {
  kStateChanged,
  kSourceChanged,  ///< The parent or the grandmaster changed, to none as well.
  kDisputeStarted,
  kDisputeEnded,
  kTimeAdopted,  ///< The checkpoint was replaced with the time of suspects.
  kTimeRevoked,  ///< An edit at this node or above it has made earlier sets invalid.
};

[[nodiscard]] constexpr const char* to_string(NodeEventType type) {
  constexpr std::array kNames{"state_changed", "source_changed", "dispute_started",
                              "dispute_ended", "time_adopted",   "time_revoked"};
  return kNames.at(static_cast<std::size_t>(type));
}

/// The members describe the node after the event.
struct NodeEvent {
  NodeEventType type = NodeEventType::kStateChanged;
  ClockState state = ClockState::kFreeRunning;
  SourceCondition reason = SourceCondition::kNoResponse;
  std::string_view parent_name;  ///< Empty without a parent.
  ClockIdentity grandmaster = 0;
};

}  // namespace synctree
