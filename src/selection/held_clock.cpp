#include "selection/held_clock.hpp"

#include <algorithm>
#include <cmath>

#include "selection/map_arithmetic.hpp"

namespace synctree {
namespace {

/// A fault hides inside the declared drift for a time that scales with 1 / sqrt(drift), so the
/// checkpoint period is the time in which the drift adds this much phase.
constexpr double kCheckpointDriftNs = 40;
constexpr Duration kMinCheckpointPeriod = 2s;
constexpr Duration kMaxCheckpointPeriod = 40s;
constexpr std::ptrdiff_t kFallbackDepth = 4;
constexpr std::size_t kCheckpointCount = 20;
/// A jump back to a checkpoint leaves less than this share of the distance from it.
constexpr double kReturnRatio = 0.4;

/// A rate interval within this ratio of the earlier one has converged.
constexpr double kConvergedWidthRatio = 4;
/// A converged rate estimate is within this share of its interval's width from the true rate.
constexpr double kRateErrorShare = 0.2;

/// Returns whether the rates differ by more than the drift and the error of `after` explain.
bool has_rate_jumped(const TimeMap& before, const TimeMap& after) {
  const double width_ppb = after.slow_rate_ppb.get_width();
  const bool has_converged = width_ppb < kConvergedWidthRatio * before.slow_rate_ppb.get_width();
  const Interval rate_ppb =
      has_converged ? Interval{}.shift(after.rate_ppb).widen(kRateErrorShare * width_ppb)
                    : after.slow_rate_ppb;
  const double elapsed_s = std::abs(to_seconds(after.anchor - before.anchor));
  return !rate_ppb.widen(after.max_drift_ppb_per_s * elapsed_s).contains(before.rate_ppb);
}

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
  return std::clamp(round_to_duration(1e9 * period_s), kMinCheckpointPeriod, kMaxCheckpointPeriod);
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
  // The last map before a holdover is the best one to fall back to after it.
  if (map_ && map.anchor - accepted_map_.anchor >= kFallbackDepth * checkpoint_period_) {
    checkpoints_.back() = accepted_map_;
  }
  if (!map_) start_time_ = map.anchor;
  // The first maps are wide, so a short history has a shorter period.
  const Duration period = std::clamp((map.anchor - start_time_) / kFallbackDepth,
                                     kMinCheckpointPeriod, checkpoint_period_);
  if (!map_ || std::chrono::abs(map.anchor - checkpoint_time_) >= period) {
    checkpoints_.push_back(map);
    checkpoint_time_ = map.anchor;
  }
  map_ = accepted_map_ = map;
}

void HeldClock::narrow_rate() {
  if (map_ == accepted_map_) map_ = compute_narrowed_map();
}

TimeMap HeldClock::compute_narrowed_map() const {
  TimeMap map = accepted_map_;
  for (const TimeMap& checkpoint : checkpoints_) {
    if (checkpoint.anchor >= map.anchor) continue;
    map.slow_rate_ppb = map.slow_rate_ppb.intersect(compute_secant_rate_ppb(checkpoint, map));
    // An undetected fault may separate the two.
    if (!map.slow_rate_ppb.contains(map.rate_ppb)) return accepted_map_;
  }
  return map;
}

void HeldClock::retract_recent_maps(OscillatorTime now) {
  // After a holdover, the fallback checkpoint is far older than a hidden fault can be.
  const auto is_old = [&](const TimeMap& map) {
    return now - map.anchor >= kFallbackDepth * checkpoint_period_;
  };
  if (!map_ || is_old(accepted_map_)) return;
  const auto first_recent = std::find_if_not(find_fallback() + 1, checkpoints_.cend(), is_old);
  map_ = compute_hull(map_->extrapolate(now), *(first_recent - 1));
}

bool HeldClock::is_distinct_from(const TimeMap& offer) const {
  const auto is_distinct = [&](const TimeMap& map) { return are_distinct(offer, map); };
  return is_distinct(accepted_map_) ||
         std::any_of(find_fallback(), checkpoints_.end(), is_distinct);
}

std::optional<TimeMap> HeldClock::find_ramp_origin(const TimeMap& offer) const {
  // A new phase step keeps the rate, and a new frequency step keeps the phase at its start.
  if (!has_rate_jumped(accepted_map_, offer)) return std::nullopt;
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
