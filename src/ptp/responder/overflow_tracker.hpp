// Measures how far a full server is from radios that have no parent. See journal/overflow.md.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

#include "ptp/responder/request_streak.hpp"
#include "ptp/wire/message.hpp"

namespace synctree {

/// A server that keeps denying such radios has distance 1. One that keeps denying the radios that
/// leave a server of distance n has n + 1. Radios move only to a greater distance, so free slots
/// move towards the radios without a parent, and no two servers keep each other draining.
class OverflowTracker {
 public:
  /// Call when an active radio is denied, with its `SessionTlv::overflow_distance`.
  void record_denial(MonotonicTime now, std::uint8_t client_distance) {
    if (client_distance >= kMaxOverflowDistance) return;
    RequestStreak& streak = denials_.at(client_distance);
    streak.add_request(now);
    if (streak.get_duration(now) < (client_distance == 0 ? kDrainDelay : kForwardDelay)) return;
    if (now >= expiry_) {
      start_time_ = now;
    } else if (client_distance >= distance_) {
      return;
    }
    distance_ = client_distance + 1;
    expiry_ = now + (client_distance == 0 ? RequestStreak::kTimeout : kForwardTimeout);
  }

  /// Returns 0 without an overflow.
  [[nodiscard]] std::uint8_t get_distance(MonotonicTime now) const {
    return now < expiry_ ? distance_ : 0;
  }
  /// Requires an overflow.
  [[nodiscard]] Duration get_duration(MonotonicTime now) const { return now - start_time_; }
  /// Returns whether a radio with `client_distance` would move against the direction of the
  /// overflow.
  [[nodiscard]] bool is_reverse_move(MonotonicTime now, std::uint8_t client_distance) const {
    return now < expiry_ ? client_distance >= distance_
                         : client_distance == distance_ + 1 && now < expiry_ + kHoldDown;
  }

 private:
  /// A denied radio asks all its candidates, and by now it has a grant from any that has capacity.
  static constexpr Duration kDrainDelay = 1s;
  /// These two add up along a chain of servers, so each allows for only one retry.
  static constexpr Duration kForwardDelay = 250ms;
  static constexpr Duration kForwardTimeout = 1250ms;
  /// The next server's overflow outlasts this one's, and must not restart it.
  static constexpr Duration kHoldDown = 2 * kForwardTimeout;

  std::uint8_t distance_ = 0;
  MonotonicTime expiry_ = MonotonicTime::min();
  MonotonicTime start_time_;
  std::array<RequestStreak, kMaxOverflowDistance> denials_;  ///< By the client's distance.
};

}  // namespace synctree
