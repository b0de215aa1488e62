#include "selection/held_clock.hpp"

#include <algorithm>
#include <cmath>

#include "selection/map_arithmetic.hpp"

namespace synctree {
namespace {

/// A fault hides inside the declared drift for a time that scales with 1 / sqrt(drift), so the
/// checkpoint period is the time in which the drift adds this much phase.
constexpr double kCheckpointDriftNs = 40;
constexpr double kMinCheckpointPeriodS = 2;
constexpr double kMaxCheckpointPeriodS = 40;

Duration compute_checkpoint_period(const OscillatorLimits& limits) {
  const double period_s =
      std::sqrt(2 * kCheckpointDriftNs / std::max(limits.max_drift_ppb_per_s, 1e-9));
  return round_to_duration(1e9 *
                           std::clamp(period_s, kMinCheckpointPeriodS, kMaxCheckpointPeriodS));
}

}  // namespace

HeldClock::HeldClock(const OscillatorLimits& limits)
    : checkpoint_period_(compute_checkpoint_period(limits)) {}

void HeldClock::reset(const std::optional<TimeMap>& map) {
  map_ = map;
  if (map) checkpoints_.fill(*map);
}

void HeldClock::update(const TimeMap& map) {
  if (!map_) checkpoints_.fill(map);
  map_ = map;
  if (std::chrono::abs(map.anchor - checkpoints_[newest_index_].anchor) >= checkpoint_period_) {
    newest_index_ = (newest_index_ + 1) % checkpoints_.size();
    checkpoints_[newest_index_] = map;
  }
}

bool HeldClock::is_distinct_from(const TimeMap& offer) const {
  const auto is_distinct = [&](const TimeMap& map) { return are_distinct(offer, map); };
  return map_ && (is_distinct(*map_) || std::ranges::any_of(checkpoints_, is_distinct));
}

void HeldClock::fall_back(OscillatorTime now) {
  if (map_) map_ = compute_hull(map_->extrapolate(now), get_oldest_checkpoint());
}

}  // namespace synctree
