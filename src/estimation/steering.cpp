#include "estimation/steering.hpp"

#include <utility>

#include "estimation/delay_sample.hpp"

namespace synctree {
namespace {

using estimation::Measurement;

// In holdover, the deviations grow by these fractions of the set's range of rates, and of the drift
// limit.
constexpr double kTimeGrowthFraction = 0.03;
constexpr double kRateGrowthFraction = 0.5;
/// A source may have twice the present deviation, and this much more.
constexpr Deviations kTolerances{.time_ns = 50, .rate_ppb = 2};

constexpr double kOutlierSigmaCount = 3;
constexpr double kMaxOutlierDurationS = 2;
constexpr double kHandoverDurationS = 4;
/// Holdover uses a low-passed rate, which lags by this much at the drift limit.
constexpr double kRateLagPpb = 0.5;

bool is_comparable(double source_sigma, double held_sigma, double tolerance) {
  return source_sigma <= 2 * held_sigma + tolerance;
}

/// Returns the best of `held`, `source` and the midpoint of `range`.
Measurement choose_value(Measurement held, Measurement source, Interval range, double tolerance) {
  // A value outside the range is wrong by at least its distance.
  for (Measurement* candidate : {&held, &source}) {
    const double value = range.clamp(candidate->value);
    *candidate = {value, candidate->sigma + std::abs(value - candidate->value)};
  }
  const double radius = range.get_width() / 2;
  if (held.sigma >= radius) held = {range.get_midpoint(), radius};
  return is_comparable(source.sigma, held.sigma, tolerance) ? source : held;
}

}  // namespace

TimeEstimate Steering::update_estimate(const TimeSet& set,
                                       const std::optional<SourceEstimate>& source) {
  const TimeEstimate previous = estimate_.value_or(set.compute_midpoint());
  const double elapsed_s = std::abs(to_seconds(set.get_anchor() - previous.anchor));
  const TimeEstimate held = previous.extrapolate(set.get_anchor());
  const TimeEstimate target = source ? source->estimate : held;
  const Deviations deviations = source ? source->deviations : Deviations{};
  // A range that has only now been widened says nothing about the held rate during a pause.
  const double rate_width_ppb = set.get_rate_ppb().get_width();
  const double aged_width_ppb = std::exchange(rate_width_ppb_, rate_width_ppb) +
                                2 * set.get_limits().max_drift_ppb_per_s * elapsed_s;
  deviations_.time_ns += kTimeGrowthFraction * std::min(rate_width_ppb, aged_width_ppb) * elapsed_s;
  deviations_.rate_ppb += kRateGrowthFraction * set.get_limits().max_drift_ppb_per_s * elapsed_s;

  const Interval range_ns = set.compute_error_ns(held.time);
  Measurement source_offset{to_nanoseconds(target.extrapolate(held.anchor).time - held.time),
                            deviations.time_ns};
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
  const Measurement offset =
      choose_value({0, deviations_.time_ns}, source_offset, range_ns, kTolerances.time_ns);
  const Measurement rate = choose_value({holdover_rate_ppb_, deviations_.rate_ppb},
                                        {target.rate_ppb, deviations.rate_ppb}, set.get_rate_ppb(),
                                        kTolerances.rate_ppb);
  deviations_ = {offset.sigma, rate.sigma};
  const double max_change_ppb = set.get_limits().max_drift_ppb_per_s * elapsed_s;
  const double lag_ppb = (holdover_rate_ppb_ - rate.value) / (1 + max_change_ppb / kRateLagPpb);
  holdover_rate_ppb_ =
      rate.value + std::clamp(lag_ppb, -kTolerances.rate_ppb, kTolerances.rate_ppb);
  return estimate_.emplace(set.clamp(held.time + round_to_duration(offset.value), rate.value));
}

}  // namespace synctree
