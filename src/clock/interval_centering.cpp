#include "clock/interval_centering.hpp"

#include <algorithm>

namespace synctree {
namespace {

/// A lock of this duration must begin within 30 s of a fresh chain.
constexpr Duration kStableLockDuration = 10s;
/// A lock that begins earlier than this and ends too soon still leaves time for another.
constexpr Duration kCenteringDelay = 18s;
/// The share of the budget that the centered bound may reach within `kStableLockDuration`.
constexpr double kCenteredBudgetRatio = 0.85;

void update_start(std::optional<OscillatorTime>& start, OscillatorTime time, bool is_active) {
  start = is_active ? std::optional{std::min(start.value_or(time), time)} : std::nullopt;
}

/// Returns the shifts of the estimate that give a bound within `bound_ns`, or else the midpoint.
Interval compute_allowed_shifts(Interval error_ns, double bound_ns) {
  return Interval{}
      .shift(error_ns.get_midpoint())
      .widen(std::max(bound_ns - error_ns.get_width() / 2, 0.0));
}

}  // namespace

void IntervalCentering::record_state(OscillatorTime time, bool has_fresh_chain, bool is_locked) {
  update_start(lock_start_, time, is_locked);
  const bool is_stable = lock_start_ && time - *lock_start_ >= kStableLockDuration;
  update_start(wait_start_, time, has_fresh_chain && !is_stable);
  const bool is_due = wait_start_ && time - *wait_start_ >= kCenteringDelay;
  is_centering_ = has_fresh_chain && (is_centering_ || is_due);
}

TimeMap IntervalCentering::center_target(TimeMap target, double phase_budget_ns) {
  if (!is_centering_ || target.error_ns.get_width() / 2 > phase_budget_ns) return target;
  const double bound_ns = kCenteredBudgetRatio * phase_budget_ns;
  const Interval later_error_ns = target.extrapolate(target.anchor + kStableLockDuration).error_ns;
  const Duration shift =
      round_to_duration(compute_allowed_shifts(target.error_ns, bound_ns)
                            .clamp(compute_allowed_shifts(later_error_ns, bound_ns).clamp(0)));
  is_centering_ = shift != Duration{};
  target.estimate += shift;
  target.error_ns = target.error_ns.shift(-to_nanoseconds(shift));
  return target;
}

}  // namespace synctree
