// Decides from the wire alone until when a G.8275.1 port claims clockClass 6.
#pragma once

#include <map>

#include "lab/checker/wire_observation.hpp"
#include "lab/model/scenario_time.hpp"

namespace synctree::lab {

/// Three of the profile's Announce intervals.
inline constexpr Duration kAnnounceTimeout = 375ms;

/// Observes one direction of a node's ports. A claim lasts from an Announce of class 6 until an
/// Announce of another class on that port, or until the receiver's timeout.
class ClassClaims {
 public:
  /// `port` is any index that identifies the link. Returns whether `message` is an Announce.
  bool observe_message(std::uint32_t port, ScenarioTime time,
                       std::span<const std::uint8_t> message) {
    constexpr std::size_t kClockClassOffset = 48;
    if (message.size() <= kClockClassOffset ||
        ptp_layout::read_message_type(message) != ptp_layout::kAnnounce) {
      return false;
    }
    ScenarioTime& end_time = end_times_[port];
    end_time = message[kClockClassOffset] == 6 ? time + kAnnounceTimeout : std::min(end_time, time);
    return true;
  }

  /// Returns the end of the last claim on any port.
  [[nodiscard]] ScenarioTime find_end_time() const {
    ScenarioTime latest{};
    for (const auto& [port, end_time] : end_times_) latest = std::max(latest, end_time);
    return latest;
  }

 private:
  std::map<std::uint32_t, ScenarioTime> end_times_;
};

}  // namespace synctree::lab
