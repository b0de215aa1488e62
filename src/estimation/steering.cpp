#include "estimation/steering.hpp"

#include <utility>

namespace synctree {
namespace {

using estimation::Measurement;

/// In holdover, the deviation of the time grows by this fraction of the set's range of rates.
constexpr double kTimeGrowthFraction = 0.03;
/// A source may have twice the present deviation, and this much more.
constexpr Deviations kTolerances{.time_ns = 50, .rate_ppb = 2};
/// Likewise for its radius. Any excess is taken as a standing queue or an unknown asymmetry.
constexpr double kRadiusToleranceNs = 500;
/// A standing queue can change by its size in this time.
constexpr double kQueueChangeDurationS = 100;
/// A filter that is this old will not become much better.
constexpr double kMaxPriorDurationS = 60;

constexpr double kOutlierSigmaCount = 3;
constexpr double kMaxOutlierDurationS = 2;
constexpr double kHandoverDurationS = 4;
/// Holdover uses a low-passed rate, which lags by this much at the drift limit.
constexpr double kRateLagPpb = 0.5;

bool is_comparable(double source_sigma, double held_sigma, double tolerance) {
  return source_sigma <= 2 * held_sigma + tolerance;
}

struct Choice {
  Measurement measurement;
  bool is_source = false;
};

/// Returns the best of `held`, `source` and the midpoint of `range`.
Choice choose_value(Measurement held, Measurement source, Interval range, double tolerance) {
  // A value outside the range is wrong by at least its distance.
  for (Measurement* candidate : {&held, &source}) {
    const double value = range.clamp(candidate->value);
    *candidate = {value, candidate->sigma + std::abs(value - candidate->value)};
  }
  const double radius = range.get_width() / 2;
  if (held.sigma >= radius) held = {range.get_midpoint(), radius};
  return is_comparable(source.sigma, held.sigma, tolerance) ? Choice{source, true} : Choice{held};
}

}  // namespace

SourceEstimate Steering::add_unseen_error(SourceEstimate source) const {
  const double excess_ns = std::fdim(source.radius_ns, 2 * source_radius_ns_ + kRadiusToleranceNs);
  source.deviations.time_ns += excess_ns;
  // At the end of a queue, the filter is confident long before its set is as narrow as before.
  if (held_share_ > 0)
    source.deviations.time_ns += std::fdim(source.radius_ns - excess_ns, source_radius_ns_) / 2;
  if (source.has_asymmetry_limit) source.deviations.rate_ppb += excess_ns / kQueueChangeDurationS;
  return source;
}

Measurement Steering::damp_handover(Measurement source_offset, const TimeSet& set,
                                    Interval range_ns, double elapsed_s) {
  // A long interval between updates is no evidence about the source.
  const double step_s = std::min(elapsed_s, kMaxOutlierDurationS / 4);
  // An unlocked clock follows the estimate at once, and keeps its error when it locks. So a
  // handover begins with only the significant part of the source's offset.
  if (!is_comparable(source_offset.sigma, deviations_.time_ns, kTolerances.time_ns)) {
    held_share_ = 1;
  } else if (held_share_ > 0 && range_ns.contains(0) && deviations_.time_ns < set.get_radius_ns()) {
    const double margin_ns = kOutlierSigmaCount * source_offset.sigma * held_share_;
    source_offset.value -= std::clamp(source_offset.value, -margin_ns, margin_ns);
    held_share_ -= step_s / kHandoverDurationS;
  } else {
    held_share_ = 0;
  }
  // A filter's first samples can make it confident and wrong, so an outlier must persist.
  const double outlier_sigma_ns =
      (std::abs(source_offset.value) - kTolerances.time_ns) / kOutlierSigmaCount;
  if (outlier_sigma_ns > deviations_.time_ns && range_ns.contains(0) &&
      is_comparable(source_offset.sigma, deviations_.time_ns, kTolerances.time_ns)) {
    outlier_duration_s_ += step_s;
    if (outlier_duration_s_ < kMaxOutlierDurationS) source_offset.sigma = Deviations{}.time_ns;
  } else {
    outlier_duration_s_ = 0;
  }
  return source_offset;
}

TimeEstimate Steering::update_estimate(const TimeSet& set,
                                       const std::optional<SourceEstimate>& offered,
                                       double phase_budget_ns) {
  const TimeEstimate previous = estimate_.value_or(set.compute_midpoint());
  const double elapsed_s = std::abs(to_seconds(set.get_anchor() - previous.anchor));
  const TimeEstimate held = previous.extrapolate(set.get_anchor());
  const auto allows_lock = [&](const TimeEstimate& estimate) {
    return set.compute_error_ns(estimate.extrapolate(held.anchor).time).get_magnitude() <=
           phase_budget_ns;
  };
  // The held time can be near the edge of the set, where it would cost a lock that the source
  // gives.
  // A young link narrows by itself within a handover.
  const bool blocks_lock = offered && !allows_lock(held) && allows_lock(offered->estimate);
  blocked_duration_s_ = blocks_lock ? blocked_duration_s_ + elapsed_s : 0;
  if (blocks_lock && blocked_duration_s_ > kHandoverDurationS)
    source_radius_ns_ = offered->radius_ns;
  const SourceEstimate source = add_unseen_error(offered.value_or(SourceEstimate{held, set}));
  // A set that has lost its rate says nothing about the held one.
  deviations_.time_ns += std::min(kTimeGrowthFraction * set.get_rate_ppb().get_width(),
                                  deviations_.rate_ppb + kTolerances.rate_ppb) *
                         elapsed_s;
  deviations_.rate_ppb += kRateGrowthFraction * set.get_limits().max_drift_ppb_per_s * elapsed_s;

  const Interval range_ns = set.compute_error_ns(held.time);
  const Measurement source_offset =
      damp_handover({to_nanoseconds(source.estimate.extrapolate(held.anchor).time - held.time),
                     source.deviations.time_ns},
                    set, range_ns, elapsed_s);
  const auto [offset, follows_time] =
      choose_value({0, deviations_.time_ns}, source_offset, range_ns, kTolerances.time_ns);
  if (follows_time) source_radius_ns_ = source.radius_ns;

  Measurement source_rate{source.estimate.rate_ppb, source.deviations.rate_ppb};
  const bool needs_prior =
      !is_comparable(source_rate.sigma, rate_prior_.get_sigma_ppb(), kTolerances.rate_ppb);
  if (offered && needs_prior) source_rate = rate_prior_.combine_rates(source);
  const Measurement rate = choose_value({holdover_rate_ppb_, deviations_.rate_ppb}, source_rate,
                                        set.get_rate_ppb(), kTolerances.rate_ppb)
                               .measurement;
  deviations_ = {offset.sigma, rate.sigma};
  const double max_change_ppb = set.get_limits().max_drift_ppb_per_s * elapsed_s;
  const double lag_ppb = (holdover_rate_ppb_ - rate.value) / (1 + max_change_ppb / kRateLagPpb);
  holdover_rate_ppb_ =
      rate.value + std::clamp(lag_ppb, -kTolerances.rate_ppb, kTolerances.rate_ppb);
  TimeEstimate& estimate =
      estimate_.emplace(set.clamp(held.time + round_to_duration(offset.value), rate.value));
  if (!follows_time) estimate.fraction_ns = held.fraction_ns;

  prior_duration_s_ = follows_time ? prior_duration_s_ + elapsed_s : 0;
  if (offered && (!needs_prior || prior_duration_s_ > kMaxPriorDurationS)) {
    rate_prior_ = {{estimate.anchor, estimate.time, holdover_rate_ppb_}, rate.sigma};
    prior_duration_s_ = 0;
  }
  return estimate;
}

}  // namespace synctree
