// What a node knows about time without any further packet.
#pragma once

#include <boost/circular_buffer.hpp>
#include <optional>

#include "core/clock_map.hpp"

namespace synctree {

/// The newest accepted time map, and checkpoints from before any fault that is still undetected.
class HeldClock {
 public:
  explicit HeldClock(const OscillatorLimits& limits);

  void accept_map(const TimeMap& map);
  /// Replaces the map and every checkpoint.
  void reset(const std::optional<TimeMap>& map);
  /// Holds `compute_narrowed_map()`, unless the map has changed since it was accepted.
  void narrow_rate();
  /// Widens the map to cover one that is older than any fault that a link begins to suspect `now`.
  void retract_recent_maps(OscillatorTime now);

  [[nodiscard]] const std::optional<TimeMap>& get_map() const { return map_; }

  // The remaining methods require a map.
  [[nodiscard]] const TimeMap& get_accepted_map() const { return accepted_map_; }
  /// Returns the accepted map, with its rate interval narrowed by the phase gained since each
  /// checkpoint. An offer's rate interval is the sum of its links', so it grows far faster.
  [[nodiscard]] TimeMap compute_narrowed_map() const;
  /// Returns a checkpoint from before the start of any fault that a link detects now.
  [[nodiscard]] const TimeMap& get_fallback_checkpoint() const { return *find_fallback(); }
  /// Returns whether `offer` is distinct from the fallback checkpoint or from any later map.
  [[nodiscard]] bool is_distinct_from(const TimeMap& offer) const;
  /// A ramp within the declared drift is invisible until it ends, when phase and rate both jump
  /// back. Returns the checkpoint to which `offer` has jumped back in that way, if any.
  [[nodiscard]] std::optional<TimeMap> find_ramp_origin(const TimeMap& offer) const;

 private:
  using Checkpoints = boost::circular_buffer<TimeMap>;

  [[nodiscard]] Checkpoints::const_iterator find_fallback() const;

  std::optional<TimeMap> map_;
  TimeMap accepted_map_;  ///< `map_` before any widening.
  Duration checkpoint_period_;
  OscillatorTime start_time_;
  OscillatorTime checkpoint_time_;
  Checkpoints checkpoints_;  ///< Oldest first.
};

}  // namespace synctree
