#include "selection/link_maturity.hpp"

#include <algorithm>
#include <cmath>

#include "selection/map_arithmetic.hpp"

namespace synctree {
namespace {

/// An interval is narrow if half of its width is within this share of the budget.
constexpr double kNarrowBudgetRatio = 0.9;
/// Load and software timestamps move or blur a floor by up to this share of the budget.
constexpr double kNegligibleBudgetRatio = 0.2;
/// An offer that is further from the held clock, in one-sided margins, is a fault and no queue.
constexpr double kMaxQueueMarginRatio = 4;

/// Returns `offer` moved by `shift_ns`, if that ends a contradiction with `held`.
std::optional<TimeMap> reconcile_offer(const TimeMap& offer, const TimeMap& held, double shift_ns) {
  TimeMap shifted = offer;
  shifted.estimate += round_to_duration(shift_ns);
  if (are_consistent(offer, held) || !are_consistent(shifted, held)) return std::nullopt;
  return shifted;
}

}  // namespace

void LinkMaturity::record_round_trip(double round_trip_ns) {
  lowest_round_trip_ns_ = std::min(lowest_round_trip_ns_, round_trip_ns);
}

void LinkMaturity::record_offer(MonotonicTime now, const TimeMap& offer,
                                const LinkEstimator& estimator, double phase_budget_ns) {
  first_offer_time_ = std::min(first_offer_time_, now);
  if (offer.error_ns.get_width() / 2 > kNarrowBudgetRatio * phase_budget_ns) wide_offer_time_ = now;

  const std::optional<double> round_trip_ns = estimator.get_round_trip_floor_ns();
  if (!round_trip_ns || !relies_on_floor_) return;
  record_round_trip(*round_trip_ns);
  if (estimator.compute_asymmetry_ns() == 0) symmetric_round_trip_ns_ = *round_trip_ns;
  const double negligible_ns = kNegligibleBudgetRatio * phase_budget_ns;
  const double error_ns = (symmetric_round_trip_ns_ - lowest_round_trip_ns_) / 2;
  queue_error_ns_ = error_ns > negligible_ns ? error_ns : 0;
  one_sided_margin_ns_ =
      estimator.get_oscillator_fault_count() == 0 ? estimator.get_one_sided_margin_ns() : 0;
  is_queue_suspected_ = queue_error_ns_ > 0 || estimator.get_one_sided_margin_ns() > negligible_ns;
}

void LinkMaturity::cover_queue(const TimeMap& held, TimeMap& offer) {
  is_queue_confirmed_ = false;
  const double distance_ns = -compute_offset_ns(offer, held);
  if (std::abs(distance_ns) < kMaxQueueMarginRatio * one_sided_margin_ns_ &&
      are_distinct(offer, held))
    offer = compute_hull(held.extrapolate(offer.anchor), offer);
  if (queue_error_ns_ == 0) return;

  const auto shifted = reconcile_offer(offer, held, std::copysign(queue_error_ns_, distance_ns));
  if (!shifted) return;
  is_queue_confirmed_ = true;
  offer = compute_hull(*shifted, offer);
}

bool LinkMaturity::has_left_start_up_queue(const TimeMap& last_offer,
                                           const LinkEstimator& estimator,
                                           const std::optional<TimeMap>& held) const {
  const double asymmetry_ns = estimator.compute_asymmetry_ns();
  return relies_on_floor_ && asymmetry_ns != 0 &&
         estimator.get_round_trip_floor_ns() < symmetric_round_trip_ns_ - std::abs(asymmetry_ns) &&
         (!held || is_queue_confirmed_ ||
          (one_sided_margin_ns_ > 0 && estimator.get_one_sided_margin_ns() == 0) ||
          reconcile_offer(last_offer, *held, -asymmetry_ns));
}

}  // namespace synctree
