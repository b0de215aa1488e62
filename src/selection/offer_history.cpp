#include "selection/offer_history.hpp"

namespace synctree {
namespace {

/// No end is cut below this share of the budget. A narrower bound does not help a lock, and it may
/// be slightly wrong while a fault or a route change is still undetected.
constexpr double kMinBudgetRatio = 0.2;
/// An offer that widens faster may cover a new doubt about the earlier ones, so it is taken whole.
constexpr double kMinKeptFraction = 0.75;
constexpr Duration kUpdatePeriod = 500ms;

}  // namespace

Interval OfferHistory::narrow_error(const TimeMap& offer, double phase_budget_ns) {
  const Interval least_ns = Interval{}.widen(kMinBudgetRatio * phase_budget_ns);
  const Interval trusted_ns = offer.error_ns.compute_hull(least_ns);
  if (!origin_ || offer.anchor < update_time_) {
    origin_ = {offer.anchor, offer.estimate};
    update_time_ = offer.anchor;
    polygon_ = {
        {.max_drift_ppb_per_s = offer.max_drift_ppb_per_s, .max_wander_ppb = offer.max_wander_ppb},
        {0, trusted_ns, offer.slow_rate_ppb.widen(offer.slow_rate_ppb.get_width())}};
  }
  const bool is_update_due = offer.anchor >= update_time_ + kUpdatePeriod;
  if (!is_update_due && trusted_ns == least_ns) return offer.error_ns;

  const Duration elapsed = offer.anchor - origin_->anchor;
  const double time_s = to_seconds(elapsed);
  const double phase_ns = to_nanoseconds(offer.estimate - origin_->estimate - elapsed);
  bool is_consistent = true;
  if (is_update_due) {
    update_time_ = offer.anchor;
    is_consistent =
        polygon_.apply_sample(estimation::kUpstream, {time_s, phase_ns + trusted_ns.high}, 0) &&
        polygon_.apply_sample(estimation::kDownstream, {time_s, -phase_ns - trusted_ns.low}, 0);
  }
  const Interval narrowed_ns =
      polygon_.compute_box(time_s).phase_ns.shift(-phase_ns).compute_hull(least_ns).intersect(
          offer.error_ns);
  if (is_consistent && narrowed_ns.contains(kMinKeptFraction * offer.error_ns.low) &&
      narrowed_ns.contains(kMinKeptFraction * offer.error_ns.high)) {
    return narrowed_ns;
  }
  clear();
  return offer.error_ns;
}

}  // namespace synctree
