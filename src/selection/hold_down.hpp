// Delays the change from a working parent to a better one, and longer after each earlier change.
#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>

#include "core/time.hpp"

namespace synctree {

inline constexpr Duration kHoldDown = 20s;

/// Why a source should replace an active parent that still works.
enum class Advantage : std::uint8_t {
  kNone,
  kPreferred,  ///< It ranks better.
  kNarrower,  ///< The active parent's bound endangers a lock or transmission, and its own does not.
};

/// The state of one source. See journal/parent-choice.md.
class HoldDown {
 public:
  /// Call at each selection. An advantage counts only for as long as it has been continuous.
  void update_advantage(MonotonicTime now, Advantage advantage) {
    if (advantage_ == Advantage::kNone) preferred_start_ = now;
    if (advantage_ != Advantage::kNarrower) narrower_start_ = now;
    advantage_ = advantage;
  }

  /// Records that the node has left this source.
  void record_departure(MonotonicTime now) {
    departure_count_ = std::min(compute_departure_count(now) + 1, kMaxDepartureCount);
    departure_time_ = now;
  }

  [[nodiscard]] bool has_advantage() const { return advantage_ != Advantage::kNone; }

  [[nodiscard]] bool has_expired(MonotonicTime now) const {
    if (advantage_ == Advantage::kNone) return false;
    const double backoff = std::exp2(std::max(compute_departure_count(now) - 1, 0.0));
    return to_seconds(now - preferred_start_) >= backoff * to_seconds(kHoldDown) ||
           (advantage_ == Advantage::kNarrower &&
            to_seconds(now - narrower_start_) >= std::min(backoff * to_seconds(kNarrowerHoldDown),
                                                          to_seconds(kMaxNarrowerHoldDown)));
  }

 private:
  static constexpr Duration kNarrowerHoldDown = 500ms;
  /// Descendants may have no lock meanwhile, and a path that fails sooner is never taken.
  static constexpr Duration kMaxNarrowerHoldDown = 4s;
  static constexpr Duration kDepartureHalfLife = 5min;
  static constexpr double kMaxDepartureCount = 8;

  [[nodiscard]] double compute_departure_count(MonotonicTime now) const {
    if (departure_count_ == 0) return 0;
    return departure_count_ *
           std::exp2(-to_seconds(now - departure_time_) / to_seconds(kDepartureHalfLife));
  }

  Advantage advantage_ = Advantage::kNone;
  double departure_count_ = 0;  ///< At `departure_time_`.
  MonotonicTime departure_time_;
  MonotonicTime preferred_start_;
  MonotonicTime narrower_start_;
};

}  // namespace synctree
