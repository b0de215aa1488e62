// What a node knows about time without any further packet.
#pragma once

#include <array>
#include <cstddef>
#include <optional>

#include "core/clock_map.hpp"

namespace synctree {

/// The newest accepted time map, and checkpoints from before any fault that is still undetected.
class HeldClock {
 public:
  explicit HeldClock(const OscillatorLimits& limits);

  void update(const TimeMap& map);
  /// Replaces the map and every checkpoint.
  void reset(const std::optional<TimeMap>& map);
  /// Widens the map to cover the oldest checkpoint, because recent maps may have been wrong.
  void fall_back(OscillatorTime now);

  /// Returns whether the map or any checkpoint is distinct from `offer`.
  [[nodiscard]] bool is_distinct_from(const TimeMap& offer) const;
  [[nodiscard]] const std::optional<TimeMap>& get_map() const { return map_; }
  /// Meaningful only while there is a map.
  [[nodiscard]] const TimeMap& get_oldest_checkpoint() const {
    return checkpoints_[(newest_index_ + 1) % checkpoints_.size()];
  }

 private:
  std::optional<TimeMap> map_;
  Duration checkpoint_period_;
  std::size_t newest_index_ = 0;
  std::array<TimeMap, 4> checkpoints_;
};

}  // namespace synctree
