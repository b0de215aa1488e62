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
constexpr std::ptrdiff_t kFallbackDepth = 4;
constexpr std::size_t kCheckpointCount = 20;
/// A jump back to a checkpoint leaves less than this share of the distance from it.
constexpr double kReturnRatio = 0.4;

/// Returns whether the jump from `before` to `after` removed most of the distance from
/// `checkpoint`, in rate and in phase.
bool has_returned_to(const TimeMap& checkpoint, const TimeMap& before, const TimeMap& after) {
  const ReferenceTime expected = checkpoint.compute_estimate(before.anchor);
  return std::abs(after.rate_ppb - checkpoint.rate_ppb) <
             kReturnRatio * std::abs(before.rate_ppb - checkpoint.rate_ppb) &&
         std::chrono::abs(after.compute_estimate(before.anchor) - expected) <
             kReturnRatio * std::chrono::abs(before.estimate - expected);
}

Duration compute_checkpoint_period(const OscillatorLimits& limits) {
  const double period_s =
      std::sqrt(2 * kCheckpointDriftNs / std::max(limits.max_drift_ppb_per_s, 1e-9));
  return round_to_duration(1e9 *
                           std::clamp(period_s, kMinCheckpointPeriodS, kMaxCheckpointPeriodS));
}

}  // namespace

HeldClock::HeldClock(const OscillatorLimits& limits)
    : checkpoint_period_(compute_checkpoint_period(limits)), checkpoints_(kCheckpointCount) {}

void HeldClock::reset(const std::optional<TimeMap>& map) {
  map_.reset();
  checkpoints_.clear();
  if (map) accept_map(*map);
}

void HeldClock::accept_map(const TimeMap& map) {
  if (!map_ || std::chrono::abs(map.anchor - checkpoint_time_) >= checkpoint_period_) {
    checkpoints_.push_back(map);
    checkpoint_time_ = map.anchor;
  }
  map_ = accepted_map_ = map;
}

void HeldClock::cover_checkpoint(OscillatorTime now, const TimeMap& checkpoint) {
  if (map_) map_ = compute_hull(map_->extrapolate(now), checkpoint);
}

bool HeldClock::is_distinct_from(const TimeMap& offer) const {
  const auto is_distinct = [&](const TimeMap& map) { return are_distinct(offer, map); };
  return is_distinct(accepted_map_) ||
         std::any_of(find_fallback(), checkpoints_.end(), is_distinct);
}

std::optional<TimeMap> HeldClock::find_ramp_origin(const TimeMap& offer) const {
  // A new phase step keeps the rate, and a new frequency step keeps the phase at its start.
  const double drift_ppb =
      offer.max_drift_ppb_per_s * std::abs(to_seconds(offer.anchor - accepted_map_.anchor));
  if (offer.slow_rate_ppb.widen(drift_ppb).contains(accepted_map_.rate_ppb)) return std::nullopt;
  const auto origin =
      std::find_if(checkpoints_.rbegin(), checkpoints_.rend(), [&](const TimeMap& checkpoint) {
        return has_returned_to(checkpoint, accepted_map_, offer) &&
               !are_distinct(offer, checkpoint);
      });
  return origin != checkpoints_.rend() ? std::optional{*origin} : std::nullopt;
}

HeldClock::Checkpoints::const_iterator HeldClock::find_fallback() const {
  return checkpoints_.end() - std::min(std::ssize(checkpoints_), kFallbackDepth);
}

}  // namespace synctree
