#include "offer_centering.hpp"

#include <algorithm>

namespace synctree {
namespace {

/// A lock must begin within 30 s and last 10 s. One that began earlier than this and ends too
/// soon still leaves time for another.
constexpr Duration kCenteringDelay = 19s;
/// The 10 s of a stable lock, and the published clock's hysteresis before it.
constexpr Duration kStableDuration = 15s;
/// The centered bound as a share of the budget. The rest covers 10 s of growth.
constexpr double kCenteredBudgetRatio = 0.8;

}  // namespace

TimeMap OfferCentering::center_offer(MonotonicTime now, TimeMap offer, double phase_budget_ns) {
  const Interval error_ns = offer.error_ns;
  const double half_width_ns = error_ns.get_width() / 2;
  if (now > last_excess_time_ + kStableDuration) first_excess_time_.reset();
  if (error_ns.get_magnitude() > phase_budget_ns) {
    last_excess_time_ = now;
    first_excess_time_ = first_excess_time_.value_or(now);
    is_centering_ |= now >= *first_excess_time_ + kCenteringDelay;
  }
  const double bound_ns = std::max(kCenteredBudgetRatio * phase_budget_ns, half_width_ns);
  const double shift_ns =
      std::min(error_ns.low + bound_ns, 0.0) + std::max(error_ns.high - bound_ns, 0.0);
  is_centering_ &= shift_ns != 0;
  if (!is_centering_ || half_width_ns > phase_budget_ns) return offer;
  const Duration shift = round_to_duration(shift_ns);
  offer.estimate += shift;
  offer.error_ns = error_ns.shift(-to_nanoseconds(shift));
  return offer;
}

}  // namespace synctree
