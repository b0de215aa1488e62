#include "clock/rate_history.hpp"

namespace synctree {
namespace {

/// A narrower rate interval costs under 1% of the slew limit, so it needs no history.
constexpr double kMinRateWidthPpb = 2000;

/// Returns `target` narrowed by two earlier maps, or nothing if they contradict it.
std::optional<TimeMap> narrow_map(TimeMap target, const TimeMap& previous,
                                  const TimeMap& checkpoint) {
  if (target.anchor <= previous.anchor) return std::nullopt;
  const TimeMap predicted = align_map(target, previous);
  if (!target.error_ns.overlaps(predicted.error_ns)) return std::nullopt;
  target.error_ns = target.error_ns.intersect(predicted.error_ns);
  for (const Interval rate_ppb :
       {predicted.slow_rate_ppb, compute_secant_rate_ppb(checkpoint, target)}) {
    if (!target.slow_rate_ppb.overlaps(rate_ppb)) return std::nullopt;
    target.slow_rate_ppb = target.slow_rate_ppb.intersect(rate_ppb);
  }
  return target;
}

/// Returns whether the drift since `checkpoint` outweighs the gain from a longer baseline.
bool is_outdated(const TimeMap& checkpoint, const TimeMap& latest) {
  const double elapsed_s = to_seconds(latest.anchor - checkpoint.anchor);
  return latest.max_drift_ppb_per_s * elapsed_s * elapsed_s > 2 * latest.error_ns.get_width();
}

}  // namespace

Interval RateHistory::add_target(const TimeMap& target) {
  if (target.slow_rate_ppb.get_width() < kMinRateWidthPpb) {
    intersection_.reset();
    return target.slow_rate_ppb;
  }
  const std::optional<TimeMap> narrowed =
      intersection_ ? narrow_map(target, *intersection_, checkpoint_) : std::nullopt;
  const TimeMap& latest = intersection_.emplace(narrowed.value_or(target));
  if (!narrowed || is_outdated(checkpoint_, latest)) checkpoint_ = latest;
  return latest.slow_rate_ppb;
}

}  // namespace synctree
