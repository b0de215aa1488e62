// The input and the output of the feeder's parsers.
#pragma once

#include <optional>
#include <string>

#include "daemon/control/reference_client.hpp"

namespace synctree {

inline constexpr const char* kNoFixReason = "the receiver has no fix";

/// The host's clocks when a line is read. No time daemon steers `raw`, CLOCK_MONOTONIC_RAW.
struct HostClocks {
  Duration raw{};
  Duration monotonic{};
  Duration realtime{};
  /// The PHC minus `raw`, as the daemon last measured it.
  std::optional<Duration> phc_offset;
};

/// What one line says. Most lines say nothing.
struct FeederEvent {
  std::optional<PulseReport> pulse;
  /// If not empty, the reference is lost, and `pulse` only shows how the clock may be steered.
  std::string loss_reason;
  std::string notice;                ///< An error message of the program that changes no pulse.
  bool is_steering_unknown = false;  ///< With a loss: the clock may be steered by any amount.
};

}  // namespace synctree
